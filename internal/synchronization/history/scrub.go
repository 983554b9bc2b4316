package history

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

const (
	// scrubPause precedes each pass. A pass starts at a random position, so restarts leave no part unread.
	scrubPause = 15 * time.Second
	// The log is read at the rate that completes a pass in scrubPeriod, within these limits.
	scrubPeriod            = 14 * 24 * time.Hour
	minScrubBytesPerSecond = 4 << 20
	maxScrubBytesPerSecond = 64 << 20
	// stateScrubBytesPerSecond counts entries, and costs about 400 random reads a second.
	stateScrubBytesPerSecond = 1 << 20
)

// ScrubLog reads the whole log repeatedly until ctx ends. The log records the damage for a Repairer.
func ScrubLog(ctx context.Context, log *blocklog.Log, logger *slog.Logger) {
	periodic.RunTask(ctx, scrubPause, func() {
		extents := log.ListExtents()
		throttle := newThrottle(ctx, min(max(sumSizes(extents)/int64(scrubPeriod/time.Second), minScrubBytesPerSecond), maxScrubBytesPerSecond))
		start := rand.IntN(len(extents) + 1)
		for _, extent := range slices.Concat(extents[start:], extents[:start]) {
			transitions, err := log.VerifySegment(extent.FirstHeight, throttle)
			if ctx.Err() != nil {
				return
			} else if errors.Is(err, blocklog.ErrCorrupt) {
				err = nil
			}
			if err = errors.Join(err, restoreTransitions(log, logger, transitions)); err != nil {
				logger.Error("cannot scrub the block log", "error", err)
			}
		}
	})
}

// ScrubState reads the whole state repeatedly until ctx ends, and reports each failed read.
// It holds a view only for one chunk, so the page file does not grow.
func ScrubState(ctx context.Context, store *state.Store, reportDamage func(error)) {
	throttle := newThrottle(ctx, stateScrubBytesPerSecond)
	prefix := trie.NewPrefix(protocol.Hash{byte(rand.Uint32())}, 8)
	periodic.RunTask(ctx, scrubPause, func() {
		for {
			view := store.AcquireView()
			chunk, err := view.ReadChunkFromDisk(prefix)
			view.Release()
			switch {
			case err == nil:
				if prefix = findNextSubtree(chunk.Prefix); throttle(int64(len(chunk.Entries))) != nil || prefix.Depth == 0 {
					return
				}
			case errors.Is(err, state.ErrCorrupt) || prefix.Depth == 0:
				reportDamage(err)
				return
			default: // A leaf lies above prefix.
				prefix = trie.NewPrefix(prefix.Bits, prefix.Depth-1)
			}
		}
	})
}

// findNextSubtree returns the largest subtree that starts after prefix, or the whole trie after its last key.
func findNextSubtree(prefix trie.Prefix) trie.Prefix {
	for depth := prefix.Depth - 1; depth >= 0; depth-- {
		if trie.GetBit(&prefix.Bits, depth) == 0 {
			return trie.NewPrefix(prefix.Bits, depth).AppendBit(1)
		}
	}
	return trie.Prefix{}
}
