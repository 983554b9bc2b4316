package history

import (
	"context"
	"errors"
	"math"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/synchronization/snapshot"
)

// sourceTimeout is how long the peers must have reached the end of the log and lack a block before it is given up.
const sourceTimeout = 15 * time.Second

// Recover makes a log that is open for repair usable by a node whose state is at stateHeight. It
// waits for peers indefinitely. If canSkipBlocks is set and they have pruned a damaged block, it
// detaches the block files from that block on, and the node needs a snapshot. It gives up unreadable
// blocks only once peers have reached committedHeight, a height that the log is known to have held.
func (r *Repairer) Recover(ctx context.Context, stateHeight, committedHeight uint64, canSkipBlocks bool) error {
	errorLog := rate.Sometimes{Interval: sourceTimeout}
	for aheadAt, arePeersAhead := time.Now(), false; ; {
		_ = r.transitions.repairIfDue(ctx) // A node starts without them, and Run tries again.
		source := r.newSource(ctx, math.MaxInt64)
		source.HoldsNewestBlocks = arePeersAhead
		err := r.log.RepairTail(stateHeight, source, r.logRepair)
		if err == nil {
			err = r.log.Recover()
		}
		isUnavailable, isUnreadable := errors.Is(err, snapshot.ErrNoSource), blocklog.IsReadError(err)
		if isUnreadable {
			if _, err := r.fetcher.FetchHistory(ctx, r.transitions.verified); err != nil && !errors.Is(err, snapshot.ErrNoAnswer) {
				return err
			}
		}
		// Peers that are absent or behind could not replace the intact blocks of a detached block file.
		if _, networkHeight := r.fetcher.GetHistory(); networkHeight < max(r.log.Height(), committedHeight) {
			aheadAt = time.Now()
		}
		switch arePeersAhead = time.Since(aheadAt) > sourceTimeout; {
		case isUnavailable && canSkipBlocks && arePeersAhead, errors.Is(err, blocklog.ErrCorrupt) && !isUnreadable:
			path, detachErr := r.log.DetachNewestBlockFile()
			if detachErr != nil {
				return errors.Join(err, detachErr)
			}
			r.logger.Error("removed a block file that cannot be repaired from the block log", "new_path", path, "error", err)
		case isUnavailable, isUnreadable:
			r.logDamage()
			errorLog.Do(func() { r.logger.Warn("waiting for a peer that holds the damaged blocks", "error", err) })
			if err := periodic.Sleep(ctx, tickInterval/4); err != nil {
				return err
			}
		default:
			return err
		}
	}
}
