package datadir

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/operations/remotesigner"
	"nerova.example/ledger/internal/platform/privilege"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/synchronization/snapshot"
)

// Restoration describes a completed restore.
type Restoration struct {
	Summary
	// Previous lists the files that this restore and earlier ones have replaced, oldest first.
	Previous []PreviousFiles `json:"previous,omitempty"`
}

// RestoreOptions holds the optional arguments of Restore.
type RestoreOptions struct {
	// DeletesState deletes the previous state once the backup is verified, to make room for the copy.
	DeletesState bool
	Progress     ProgressFunc
}

// Restore copies a backup into the home directory of a stopped node, verifies the
// copy and then activates it. It moves the previous state and blocks aside, and keeps
// the signing record. Every file stays on the volume of its directory.
func Restore(ctx context.Context, backupDirectory, home string, options RestoreOptions) (result Restoration, err error) {
	keySigner, key, closer, err := openService(home)
	if err != nil {
		return result, err
	}
	defer closer.Close()
	if err := finishEarlierRestore(home); err != nil {
		return result, err
	}
	if err := checkNetwork(backupDirectory, home); err != nil {
		return result, err
	}
	if err := privilege.RunAsCaller(func() error { return checkBackupBlocks(backupDirectory) }); err != nil {
		return result, err
	}
	plan := restorePlan{RestoreOptions: options, backupDirectory: backupDirectory, home: home}
	if err := plan.compareBackupWithCheckpoint(); err != nil {
		return result, err
	}
	if err := plan.selectBlockLog(); err != nil {
		return result, plan.explainFailure(err)
	}
	if err := privilege.RunAsCaller(func() error { return plan.addFiles(ctx) }); err != nil {
		return result, err
	}
	if err := plan.loadJoinedHistory(ctx); err != nil {
		return result, plan.explainFailure(err)
	}
	if err := plan.ensureDiskSpace(ctx); err != nil {
		return result, plan.explainFailure(err)
	}
	missingStores := slices.DeleteFunc(listRestoredStores(home), pathExists)
	verifier := logVerifier{progress: options.Progress}
	if err = plan.stageFiles(ctx); err == nil {
		if result.Summary, err = verifier.verifyHome(ctx, config.GenesisPath(home), getStagingHome(home)); err != nil {
			err = fmt.Errorf("verify backup %s: %w", backupDirectory, err)
		}
	}
	if err == nil {
		keySigner = remotesigner.WaitingService{Context: ctx, Service: keySigner}
		// An intact record can end at the backup's last height, so that certificate is compared with it.
		err = errors.Join(snapshot.CheckOwnVote(verifier.history, keySigner, key, verifier.head),
			snapshot.RecordSkippedCertificates(verifier.history, keySigner, key, 1, max(result.Height, 1)-1))
	}
	if err == nil {
		// The activation of an earlier release could move the symbolic link into the block directory.
		staging := getStagingHome(home)
		err = errors.Join(mergeUnarchivedFiles(home), os.RemoveAll(config.UnarchivedDirectory(staging)), vfs.OS.SyncDirectory(config.BlocksDirectory(staging)))
	}
	if err == nil {
		err = commitRestore(home)
	}
	if err != nil {
		return Restoration{}, errors.Join(plan.explainFailure(err), removeStaging(home, missingStores...))
	}
	if err := finishRestore(home); err != nil {
		return result, err
	}
	if result.Previous, err = listPreviousFiles(home); err != nil {
		return result, fmt.Errorf("the restore is complete, but the previous files are unreadable: %w", err)
	}
	return result, nil
}

// checkNetwork checks that the backup is complete and belongs to the network of home.
func checkNetwork(backupDirectory, home string) error {
	expected, err := genesis.Load(config.GenesisPath(home))
	if err != nil {
		return err
	}
	actual, err := privilege.LoadAsCaller(genesis.Load, config.GenesisPath(backupDirectory))
	if err != nil {
		return fmt.Errorf("%s is not a complete backup: %w", backupDirectory, err)
	}
	if actual.Hash() != expected.Hash() {
		return fmt.Errorf("backup %s belongs to network %s, expected %s", backupDirectory, actual.Hash(), expected.Hash())
	}
	return nil
}
