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

// selectBlockLog joins the two logs if home is an archive with blocks that the backup lacks.
// The log that starts earlier is staged, and the other one repairs and extends it.
func (p *restorePlan) selectBlockLog() error {
	settings, err := config.Load(p.home)
	if err != nil || !settings.IsArchive() || !pathExists(config.BlocksDirectory(p.home)) {
		return err
	}
	own, ownErr := readBlockRange(config.BlocksDirectory(p.home))
	backup, backupErr := privilege.LoadAsCaller(readBlockRange, config.BlocksDirectory(p.backupDirectory))
	if err := errors.Join(ownErr, backupErr); err != nil || own.LastHeight == 0 {
		return err
	}
	hasOlderBlocks := backup.LastHeight == 0 || own.FirstHeight < backup.FirstHeight || own.EarliestHeight < backup.EarliestHeight
	p.lastKeptHeight = computeLastKeptHeight(p.home, own.LastHeight, settings.Sync)
	// A longer backup decides whether the blocks are abandoned, because it must continue them.
	if hasOlderBlocks && p.lastKeptHeight < own.LastHeight && backup.LastHeight <= own.LastHeight {
		return fmt.Errorf("the checkpoint does not confirm the archive's blocks after height %d, and the backup lacks its oldest blocks; "+
			"restore a backup that starts at height %d, or move %s away", p.lastKeptHeight, own.FirstHeight, config.BlocksDirectory(p.home))
	}
	if p.joinsLogs = hasOlderBlocks || p.lastKeptHeight > backup.LastHeight; !p.joinsLogs {
		return nil
	}
	p.keepsBlocks, p.backupRange = hasOlderBlocks || own == BlockRange{backup.FirstHeight, backup.EarliestHeight, p.lastKeptHeight}, backup
	staged, appended := backup, own
	if p.keepsBlocks {
		staged, appended = own, backup
	}
	if staged.LastHeight+1 < appended.EarliestHeight {
		return fmt.Errorf("the archive holds blocks %d to %d and the backup blocks %d to %d, which leaves a gap",
			own.EarliestHeight, own.LastHeight, backup.EarliestHeight, backup.LastHeight)
	}
	p.stagedRange = staged
	return p.measureAppendedBlocks(staged.LastHeight)
}

// measureAppendedBlocks sets appendedSize to the size of the other log's blocks after stagedHeight.
// The file that holds stagedHeight counts in proportion to its later blocks.
func (p *restorePlan) measureAppendedBlocks(stagedHeight uint64) error {
	extents, err := privilege.LoadAsCaller(func(directory string) ([]blocklog.Extent, error) {
		log, err := blocklog.Open(vfs.OS, directory, blocklog.Options{ReadOnly: true, ForRepair: true})
		if err != nil {
			return nil, err
		}
		defer log.Close()
		return log.ListExtents(), nil
	}, config.BlocksDirectory(p.getAppendedHome()))
	for _, extent := range extents {
		if firstHeight := max(extent.FirstHeight, stagedHeight+1); firstHeight <= extent.LastHeight {
			p.appendedSize += extent.Size * int64(extent.LastHeight-firstHeight+1) / int64(extent.LastHeight-extent.FirstHeight+1)
		}
	}
	return err
}

// getAppendedHome returns the directory whose log extends the staged one.
func (p *restorePlan) getAppendedHome() string {
	if p.keepsBlocks {
		return p.backupDirectory
	}
	return p.home
}

// explainFailure adds to err that the restore depended on the archive's own blocks, if it did.
func (p *restorePlan) explainFailure(err error) error {
	if err == nil || !p.joinsLogs {
		return err
	}
	return fmt.Errorf("keep the archive's blocks in %s, some of which the backup lacks: %w; if they are damaged or leave a gap, "+
		"start the node, which fetches blocks from its peers, or restore a backup that has all of them", config.BlocksDirectory(p.home), err)
}

// verifyKeptBlocks checks those blocks of the archive that the backup cannot repair, before its state is deleted.
// The staged log must also continue the backup's state, which is at stateHeight.
func (p *restorePlan) verifyKeptBlocks(ctx context.Context, stateHeight uint64) error {
	if !p.joinsLogs {
		return nil
	}
	if err := checkLogContinuesState(stateHeight, p.stagedRange.EarliestHeight); err != nil {
		return err
	}
	own, err := p.openSourceLog(p.home)
	if err != nil {
		return err
	}
	defer own.log.Close()
	own.progress = p.Progress
	return errors.Join(own.verifyHeights(ctx, 1, min(max(p.backupRange.EarliestHeight, 1)-1, own.log.Height())), own.verifyHeights(ctx, p.backupRange.LastHeight+1, own.log.Height()))
}

// openSourceLog opens a log of which only some blocks need to be intact.
func (p *restorePlan) openSourceLog(home string) (*logVerifier, error) {
	source := &logVerifier{toleratesDamage: true, history: p.history}
	return source, source.openLog(config.GenesisPath(home), home)
}

// extendStagedLog repairs the staged log from the other one, and appends that log's later blocks.
func (p *restorePlan) extendStagedLog(ctx context.Context) error {
	other, err := privilege.LoadAsCaller(p.openSourceLog, p.getAppendedHome())
	if err != nil {
		return err
	}
	defer other.log.Close()
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(getStagingHome(p.home)), blocklog.Options{ForRepair: true})
	if err != nil {
		return err
	}
	source := newBackupSource(ctx, other)
	if err = log.RepairTail(log.Height(), source, func(blocklog.Damage, blocklog.Rewritten) {}); err == nil {
		err = log.Recover()
	}
	for _, transition := range p.history.ListTransitions() {
		if err == nil {
			_, err = log.RestoreTransition(transition)
		}
	}
	if err == nil {
		err = repairAllDamage(log, source)
	}
	lastHeight := max(p.lastKeptHeight, p.backupRange.LastHeight)
	for startHeight := log.Height(); err == nil && log.Height() < lastHeight; {
		var record *blocklog.Record
		if record, err = source.FetchRecord(log.Height()+1, true); err == nil {
			err = errors.Join(log.Append(record), ctx.Err())
		}
		p.Progress.report("appending blocks", float64(log.Height()-startHeight)/float64(lastHeight-startHeight))
	}
	return errors.Join(err, log.Close())
}

// repairAllDamage verifies again after the repairs, because one can reveal a gap. It leaves any other error to Verify.
func repairAllDamage(log *blocklog.Log, source blocklog.Source) error {
	for log.VerifyChecksums() != nil && len(log.ListDamage()) > 0 {
		for found := log.ListDamage(); len(found) > 0; found = log.ListDamage() {
			if _, err := log.Repair(found[0], source); err != nil {
				return err
			}
		}
	}
	return nil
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
