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
// detaches the block files from that block on, and the node needs a snapshot.
func (r *Repairer) Recover(ctx context.Context, stateHeight uint64, canSkipBlocks bool) error {
	errorLog := rate.Sometimes{Interval: sourceTimeout}
	for aheadAt := time.Now(); ; {
		_ = r.transitions.repairIfDue(ctx) // A node starts without them, and Run tries again.
		err := r.log.RepairTail(stateHeight, r.newSource(ctx, math.MaxInt64), r.logRepair)
		if err == nil {
			err = r.log.Recover()
		}
		// Peers that are absent or behind could not replace the intact blocks of a detached block file.
		if _, networkHeight := r.fetcher.GetHistory(); networkHeight < r.log.Height() {
			aheadAt = time.Now()
		}
		isUnavailable := errors.Is(err, snapshot.ErrNoSource)
		switch {
		case isUnavailable && canSkipBlocks && time.Since(aheadAt) > sourceTimeout, errors.Is(err, blocklog.ErrCorrupt):
			path, detachErr := r.log.DetachNewestBlockFile()
			if detachErr != nil {
				return errors.Join(err, detachErr)
			}
			r.logger.Error("removed a block file that cannot be repaired from the block log", "new_path", path, "error", err)
		case isUnavailable:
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
