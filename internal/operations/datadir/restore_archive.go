package datadir

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/privilege"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/synchronization/snapshot"
)

// selectBlockLog sets keepsBlocks if home is an archive whose blocks start before those of the backup.
func (p *restorePlan) selectBlockLog() error {
	settings, err := config.Load(p.home)
	if err != nil || !settings.IsArchive() || !pathExists(config.BlocksDirectory(p.home)) {
		return err
	}
	own, ownErr := readBlockRange(config.BlocksDirectory(p.home))
	backup, backupErr := privilege.LoadAsCaller(readBlockRange, config.BlocksDirectory(p.backupDirectory))
	if err := errors.Join(ownErr, backupErr); err != nil {
		return err
	}
	p.keepsBlocks = own.LastHeight > 0 && (backup.LastHeight == 0 || own.FirstHeight < backup.FirstHeight || own.EarliestHeight < backup.EarliestHeight)
	if p.keepsBlocks && own.LastHeight+1 < backup.EarliestHeight {
		return fmt.Errorf("the archive's blocks end at height %d, and those of the backup start at height %d", own.LastHeight, backup.EarliestHeight)
	}
	return nil
}

// explainFailure adds to err that the restore depended on the archive's own blocks, if it did.
func (p *restorePlan) explainFailure(err error) error {
	if err == nil || !p.keepsBlocks {
		return err
	}
	return fmt.Errorf("keep the archive's blocks in %s, the oldest of which the backup lacks: %w; if they are damaged or end too early, "+
		"start the node, which fetches blocks from its peers, or restore the backup of an archive", config.BlocksDirectory(p.home), err)
}

// verifyKeptBlocks checks the archive's own blocks before its state is deleted.
func (p *restorePlan) verifyKeptBlocks(ctx context.Context) error {
	if !p.keepsBlocks {
		return nil
	}
	verifier := logVerifier{progress: p.Progress}
	if err := verifier.openLog(config.GenesisPath(p.home), p.home); err != nil {
		return err
	}
	return errors.Join(verifier.verifyLog(ctx), verifier.log.Close())
}

// extendStagedLog repairs the newest files of the archive's staged log from the backup, and appends the backup's later blocks.
func (p *restorePlan) extendStagedLog(ctx context.Context) error {
	var backup logVerifier
	if err := privilege.RunAsCaller(func() (err error) {
		if err = backup.openLog(config.GenesisPath(p.backupDirectory), p.backupDirectory); err == nil {
			backup.history, err = snapshot.LoadTransitions(snapshot.NewGenesisChain(backup.genesis), backup.log)
		}
		return err
	}); err != nil {
		return err
	}
	defer backup.log.Close()
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(getStagingHome(p.home)), blocklog.Options{ForRepair: true})
	if err != nil {
		return err
	}
	source := newBackupSource(ctx, &backup)
	if err = log.RepairTail(log.Height(), source, func(blocklog.Damage, blocklog.Rewritten) {}); err == nil {
		err = log.Recover()
	}
	for startHeight := log.Height(); err == nil && log.Height() < backup.log.Height(); {
		var record *blocklog.Record
		if record, err = source.FetchRecord(log.Height()+1, true); err == nil {
			err = errors.Join(log.Append(record), ctx.Err())
		}
		p.Progress.report("appending blocks", float64(log.Height()-startHeight)/float64(backup.log.Height()-startHeight))
	}
	return errors.Join(err, log.Close())
}

func newBackupSource(ctx context.Context, backup *logVerifier) blocklog.Source {
	// The effective user belongs to the whole process, so only one read at a time may change it.
	var userMutex sync.Mutex
	return blocklog.Source{
		FetchRecord: func(height uint64, includesTransactions bool) (record *blocklog.Record, err error) {
			readRecord := backup.log.ReadRecordWithoutTransactions
			if includesTransactions {
				readRecord = backup.log.ReadRecord
			}
			userMutex.Lock()
			defer userMutex.Unlock()
			err = privilege.RunAsCaller(func() (err error) {
				record, err = readRecord(height)
				return err
			})
			return record, err
		},
		VerifyRecord: func(record *blocklog.Record, includesTransactions bool) error {
			return snapshot.VerifyRecord(backup.history, record, includesTransactions)
		},
		Throttle: func(int64) error { return ctx.Err() },
	}
}
