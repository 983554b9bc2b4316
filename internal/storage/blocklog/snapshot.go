package blocklog

import (
	"fmt"
	"iter"
	"math"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// InstallSnapshot continues the log at the height of a state snapshot. The caller has verified
// both arguments. transitions holds the transitions between Height and the window; others are
// ignored. window yields consecutive records without transactions that end at the snapshot's
// height. It starts either at or below Height()+1, or at a block that is at least
// protocol.MaxValidityMs older than its last one (see FindWindowStart).
//
// Existing blocks stay readable, and heights that the log already has are skipped. After an error
// or a crash the log holds either all of the window or none of it. window may read the log, but
// must not modify it.
func (l *Log) InstallSnapshot(transitions []protocol.Checkpoint, window iter.Seq2[*Record, error]) error {
	l.pruneMutex.Lock()
	defer l.pruneMutex.Unlock()
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.writeErr != nil {
		return l.writeErr
	}
	active := l.view.Load().active
	next := l.newBlockFile(active)
	if err := l.writeTemporaryBlockFile(next, func(file vfs.File) error {
		if err := l.writeWindow(file, active.getLastSummary(), next, window); err != nil || len(next.summaries) == 0 {
			return err
		}
		return l.completeSnapshot(next, transitions)
	}); err != nil {
		return fmt.Errorf("install snapshot: %w", err)
	}
	if len(next.summaries) == 0 {
		return l.fs.Remove(next.path)
	}
	err := l.activateBlockFile(active, next)
	if err == nil {
		_, err = l.loadDirectory(nil)
	}
	if err != nil {
		l.writeErr = fmt.Errorf("install snapshot: %w", err)
	}
	return l.writeErr
}

// writeWindow stores no index runs: the buckets stay pending, and later appends write them.
func (l *Log) writeWindow(file vfs.File, previous summary, next *blockFile, window iter.Seq2[*Record, error]) error {
	next.firstBodyHeight = math.MaxUint64
	for record, err := range window {
		if err != nil {
			return err
		}
		if len(next.summaries) == 0 {
			if record.Header.Height <= previous.height {
				continue
			}
			previous.height = record.Header.Height - 1
		}
		if err := record.validate(previous); err != nil {
			return err
		}
		if err := l.writeTransitionOf(record); err != nil {
			return err
		}
		if err := l.writeUnsyncedRecord(file, next, record, indexFlush{firstPendingBucket: previous.firstPendingBucket}); err != nil {
			return err
		}
		previous = next.getLastSummary()
	}
	return nil
}

// completeSnapshot sets the header of next, and stores the transitions of the gap before it.
func (l *Log) completeSnapshot(next *blockFile, transitions []protocol.Checkpoint) error {
	first, last := next.summaries[0], next.getLastSummary()
	next.firstBodyHeight = last.height + 1
	if first.height == next.previousHeight+1 {
		return nil
	}
	if requiredMs := computeWindowStart(last.timeMs); first.timeMs > requiredMs {
		return fmt.Errorf("window starts at height %d and time %d ms, but replay protection at height %d needs the blocks from %d ms",
			first.height, first.timeMs, last.height, requiredMs)
	}
	next.firstContiguousHeight = first.height
	for _, checkpoint := range transitions {
		if height := checkpoint.Header.Height; height <= next.previousHeight || height >= first.height {
			continue
		}
		if err := checkpoint.Validate(); err != nil {
			return err
		}
		if err := l.writeTransition(checkpoint); err != nil {
			return err
		}
	}
	return nil
}

// FindWindowStart returns the first height of the window that another node's InstallSnapshot needs
// for a snapshot at height, or a *PrunedError if this log lacks a part of it.
func (l *Log) FindWindowStart(height uint64) (uint64, error) {
	return readConsistently(l, func() (uint64, error) {
		v := l.view.Load()
		var requiredMs uint64
		for start := height; ; start-- {
			at, err := l.findHeight(v, start)
			if err != nil {
				return 0, err
			}
			timeMs := at.getSummary().timeMs
			if start == height {
				requiredMs = computeWindowStart(timeMs)
			}
			if start == 1 || timeMs <= requiredMs {
				return start, nil
			}
		}
	})
}
