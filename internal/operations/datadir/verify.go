package datadir

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/synchronization/snapshot"
	"nerova.example/ledger/protocol"
)

const minHeightsPerWorker = 64

// ProgressFunc, unless nil, receives the completed fraction of each stage, often and from any goroutine.
type ProgressFunc func(stage string, fraction float64)

func (p ProgressFunc) report(stage string, fraction float64) {
	if p != nil {
		p(stage, fraction)
	}
}

// Summary describes a verified data directory.
type Summary struct {
	Height    uint64        `json:"height"`
	BlockHash protocol.Hash `json:"block_hash"`
	// ValidatorsHash names the set of Height. The two make a checkpoint for another node.
	ValidatorsHash protocol.Hash `json:"validators_hash"`
	// EarliestHeight is the height from which every block is held with its transactions.
	EarliestHeight uint64 `json:"earliest_height"`
	// RecordCount includes the heights for which only the results are held.
	RecordCount uint64 `json:"record_count"`
	// StateHeight may be below Height; the node replays the difference at start.
	StateHeight uint64 `json:"state_height"`
	EntryCount  int64  `json:"entry_count"`
}

// Verify reads all blocks and state pages of a stopped node or of a backup, and
// checks them against the certificates from genesis on. It executes no
// transaction and writes nothing.
func Verify(ctx context.Context, home string) (Summary, error) {
	return VerifyWithProgress(ctx, home, nil)
}

// VerifyWithProgress is Verify that reports to progress.
func VerifyWithProgress(ctx context.Context, home string, progress ProgressFunc) (Summary, error) {
	if isBackup(home) && pathExists(config.GenesisPath(home)) {
		if err := checkBackupBlocks(home); err != nil {
			return Summary{}, err
		}
	}
	verifier := logVerifier{progress: progress}
	// A former archive may have pruned since, and a backup has no settings.
	if settings, err := config.Load(home); err == nil {
		verifier.isArchive = settings.IsArchive()
	}
	return verifier.verifyHome(ctx, config.GenesisPath(home), home)
}

func (v *logVerifier) openLog(genesisPath, home string) error {
	document, err := genesis.Load(genesisPath)
	if err != nil {
		return err
	}
	v.genesis = document.Checkpoint()
	v.log, err = blocklog.Open(vfs.OS, config.BlocksDirectory(home), blocklog.Options{ReadOnly: true, ForRepair: v.toleratesDamage})
	return err
}

func (v *logVerifier) verifyHome(ctx context.Context, genesisPath, home string) (Summary, error) {
	if err := v.openLog(genesisPath, home); err != nil {
		return Summary{}, err
	}
	log := v.log
	defer log.Close()
	if v.isArchive {
		if err := log.CheckArchiveMarker(); err != nil {
			return Summary{}, err
		}
	}
	stored, err := state.VerifyWithProgress(vfs.OS, config.StateDirectory(home), func(fraction float64) error {
		v.progress.report("verifying the state", fraction)
		return ctx.Err()
	})
	if err != nil {
		return Summary{}, explainLock(err)
	}
	if err := errors.Join(v.verifyLog(ctx), v.verifyStateRoot(stored)); err != nil {
		return Summary{}, err
	}
	if err := v.verifyUnarchivedFiles(ctx, home); err != nil {
		return Summary{}, err
	}
	last, err := v.readHeader(log.Height())
	return Summary{
		Height: last.Height, BlockHash: last.ComputeHash(), ValidatorsHash: last.ValidatorsHash, EarliestHeight: log.EarliestHeight(),
		RecordCount: v.recordCount.Load(), StateHeight: stored.Height, EntryCount: stored.EntryCount,
	}, err
}

type logVerifier struct {
	log         *blocklog.Log
	genesis     protocol.Checkpoint
	history     protocol.TransitionChain
	recordCount atomic.Uint64
	progress    ProgressFunc
	// toleratesDamage lets openLog succeed although the newest blocks are damaged.
	toleratesDamage bool
	// isArchive makes missing oldest blocks an error.
	isArchive bool
	// head is the last header of the log, once it is verified.
	head protocol.CertifiedHeader
}

func (v *logVerifier) readHeader(height uint64) (protocol.Header, error) {
	if height == 0 {
		return v.genesis.Header, nil
	}
	certified, err := v.log.ReadHeader(height)
	return certified.Header, err
}

func (v *logVerifier) verifyStateRoot(stored state.Summary) error {
	switch header, err := v.readHeader(stored.Height); {
	case err != nil:
		return fmt.Errorf("read the header of the state at height %d: %w", stored.Height, err)
	case header.StateRoot != stored.Root:
		return fmt.Errorf("%w: root at height %d is %s, expected %s", state.ErrCorrupt, stored.Height, stored.Root, header.StateRoot)
	}
	return checkLogContinuesState(stored.Height, v.log.EarliestHeight())
}

func checkLogContinuesState(stateHeight, earliestHeight uint64) error {
	if stateHeight+1 < earliestHeight {
		return fmt.Errorf("the state is at height %d, but the blocks start at height %d", stateHeight, earliestHeight)
	}
	return nil
}

func (v *logVerifier) verifyLog(ctx context.Context) error {
	var err error
	if v.history, err = snapshot.LoadTransitions(snapshot.NewGenesisChain(v.genesis), v.log); err != nil {
		return err
	}
	if err := v.verifyHeights(ctx, 1, v.log.Height()); err != nil {
		return err
	}
	v.progress.report("verifying the transaction index", 0)
	return v.log.VerifyChecksums()
}

// verifyHeights skips the heights that the log does not hold.
func (v *logVerifier) verifyHeights(ctx context.Context, firstHeight, lastHeight uint64) error {
	return parallel.ForEachRange(int(max(lastHeight+1, firstHeight)-firstHeight), minHeightsPerWorker, func(start, end int) error {
		for height := firstHeight + uint64(start); height < firstHeight+uint64(end) && ctx.Err() == nil; height++ {
			if err := v.verifyHeight(height); err != nil && !errors.Is(err, blocklog.ErrPruned) {
				return fmt.Errorf("verify height %d: %w", height, err)
			}
		}
		return ctx.Err()
	})
}

func (v *logVerifier) verifyHeight(height uint64) error {
	record, err := v.log.ReadRecord(height)
	hasTransactions := !errors.Is(err, blocklog.ErrPruned)
	if !hasTransactions {
		record, err = v.log.ReadRecordWithoutTransactions(height)
	}
	if err != nil {
		return err
	}
	if err := snapshot.VerifyRecord(v.history, record, hasTransactions); err != nil {
		return err
	}
	if _, isStored := v.history.FindCheckpoint(height); record.Header.IsTransition() && !isStored {
		return fmt.Errorf("%w: its transition file is missing", blocklog.ErrCorrupt)
	}
	v.progress.report("verifying blocks", min(float64(v.recordCount.Add(1))/float64(v.log.Height()+2-v.log.EarliestHeight()), 1))
	if height == v.log.Height() {
		v.head = record.CertifiedHeader
	}
	parent, err := v.readHeader(height - 1)
	if err == nil && parent.ComputeHash() != record.Header.ParentHash {
		return fmt.Errorf("parent is %s, expected %s", record.Header.ParentHash, parent.ComputeHash())
	}
	return err
}
