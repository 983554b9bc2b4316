package datadir

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/platform/privilege"
	"nerova.example/ledger/internal/platform/vfs"
)

// A restore leaves restoreReservePercent of each volume free, or maxRestoreReserve
// if that is less, so that the node can start.
const (
	restoreReservePercent = 5
	maxRestoreReserve     = 1 << 30
)

// Restoration describes a completed restore.
type Restoration struct {
	Summary
	// PreviousDirectories hold the replaced state and blocks.
	PreviousDirectories []string
}

// Restore copies a backup into the home directory of a stopped node, verifies the
// copy and then activates it. It moves the previous state and blocks aside, and keeps
// the signing record. Every file stays on the volume of its directory.
func Restore(ctx context.Context, backupDirectory, home string) (result Restoration, err error) {
	keySigner, key, err := openSigner(home)
	if err != nil {
		return result, err
	}
	defer keySigner.Close()
	if _, err := finishRestore(home); err != nil {
		return result, err
	}
	if err := checkBackup(backupDirectory, home); err != nil {
		return result, err
	}
	missingStores := slices.DeleteFunc(listRestoredStores(home), pathExists)
	var verifier logVerifier
	if err = stageBackup(ctx, backupDirectory, home); err == nil {
		if result.Summary, err = verifier.verifyHome(ctx, getStagingHome(home)); err != nil {
			err = fmt.Errorf("verify backup %s: %w", backupDirectory, err)
		}
	}
	if err == nil {
		// An intact record can end at the backup's last height, so that certificate is compared with it.
		err = errors.Join(verifier.history.CheckOwnVote(keySigner, key, verifier.head),
			verifier.history.RecordSkippedCertificates(keySigner, key, 1, max(result.Height, 1)-1))
	}
	if err == nil {
		err = commitRestore(home)
	}
	if err != nil {
		return Restoration{}, errors.Join(err, removeStaging(home, missingStores...))
	}
	result.PreviousDirectories, err = finishRestore(home)
	return result, err
}

// checkBackup checks that the backup belongs to the network of home and fits its volumes.
func checkBackup(backupDirectory, home string) error {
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
	sizeByDevice, sources := map[uint64]int64{}, listRestoredStores(backupDirectory)
	for index, store := range listRestoredStores(home) {
		size, sizeErr := privilege.LoadAsCaller(measureStore, sources[index])
		volume, volumeErr := vfs.GetVolume(store)
		if err := errors.Join(sizeErr, volumeErr); err != nil {
			return err
		}
		sizeByDevice[volume.Device] += size
		if err := checkSpace(store, sizeByDevice[volume.Device], min(volume.TotalSize/100*restoreReservePercent, maxRestoreReserve)); err != nil {
			return fmt.Errorf("%w; the previous files stay until the copy is verified, so move or delete them first", err)
		}
	}
	return nil
}

// stageBackup copies each store into a subdirectory of its destination. Symbolic links
// join those into the staging home.
func stageBackup(ctx context.Context, backupDirectory, home string) error {
	home, err := filepath.Abs(home)
	if err != nil {
		return err
	}
	staging := getStagingHome(home)
	if err := vfs.OS.MkdirAll(config.DataDirectory(staging)); err != nil {
		return err
	}
	sources, links := listRestoredStores(backupDirectory), listRestoredStores(staging)
	for index, store := range listRestoredStores(home) {
		staged := filepath.Join(store, stagedName)
		if err := errors.Join(os.Symlink(staged, links[index]), copyStore(ctx, sources[index], staged)); err != nil {
			return err
		}
	}
	return os.Symlink(config.GenesisPath(home), config.GenesisPath(staging))
}

func copyStore(ctx context.Context, source, destination string) error {
	names, err := privilege.LoadAsCaller(listStoreFiles, source)
	if err := errors.Join(err, vfs.OS.MkdirAll(destination)); err != nil {
		return err
	}
	for _, name := range names {
		if err := copyFile(ctx, filepath.Join(source, name), filepath.Join(destination, name)); err != nil {
			return fmt.Errorf("copy %s: %w", filepath.Join(source, name), err)
		}
	}
	return vfs.OS.SyncDirectory(destination)
}

func copyFile(ctx context.Context, sourcePath, destinationPath string) error {
	source, err := privilege.LoadAsCaller(func(path string) (vfs.File, error) { return vfs.OS.Open(path, vfs.ReadOnly) }, sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	size, err := source.Size()
	if err != nil {
		return err
	}
	destination, err := vfs.OS.Open(destinationPath, vfs.CreateOrTruncate)
	if err != nil {
		return err
	}
	return errors.Join(readInSteps(source, size, func(data []byte, offset int64) error {
		return errors.Join(ctx.Err(), vfs.WriteDurably(destination, data, offset))
	}), destination.Close())
}
