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
	// A pass over more than maxUnpacedSize bytes is spread over minPassDuration.
	maxUnpacedSize  = 32 << 20
	minPassDuration = 24 * time.Hour
)

// ScrubLog reads the whole log repeatedly until ctx ends. The log records the damage for a Repairer.
func ScrubLog(ctx context.Context, log *blocklog.Log, logger *slog.Logger) {
	periodic.RunTask(ctx, scrubPause, func() {
		extents := log.ListExtents()
		totalSize := sumSizes(extents)
		throttle := newScrubThrottle(ctx, totalSize)
		start := rand.IntN(len(extents) + 1)
		for _, extent := range slices.Concat(extents[start:], extents[:start]) {
			startedAt := time.Now()
			transitions, err := log.VerifyBlockFile(extent.FirstHeight, throttle)
			if ctx.Err() != nil {
				return
			} else if errors.Is(err, blocklog.ErrCorrupt) {
				err = nil
			}
			if err = errors.Join(err, restoreTransitions(log, logger, transitions)); err != nil {
				logger.Error("cannot scrub the block log", "error", err)
			}
			if paceScrub(ctx, startedAt, extent.Size, totalSize) != nil {
				return
			}
		}
	})
}

// newScrubThrottle returns the throttle of one pass over totalSize bytes of block files.
func newScrubThrottle(ctx context.Context, totalSize int64) func(size int64) error {
	return newThrottle(ctx, min(max(totalSize/int64(scrubPeriod/time.Second), minScrubBytesPerSecond), maxScrubBytesPerSecond))
}

// ScrubState reads the whole state repeatedly until ctx ends, and reports each failed read.
// It holds a view only for one chunk, so the page file does not grow.
func ScrubState(ctx context.Context, store *state.Store, reportDamage func(error)) {
	throttle := newThrottle(ctx, stateScrubBytesPerSecond)
	prefix := trie.NewPrefix(protocol.Hash{byte(rand.Uint32())}, 8)
	periodic.RunTask(ctx, scrubPause, func() {
		for {
			startedAt, view := time.Now(), store.AcquireView()
			chunk, err := view.ReadChunkFromDisk(prefix)
			view.Release()
			switch {
			case err == nil:
				prefix = findNextSubtree(chunk.Prefix)
				readSize := int64(len(chunk.Entries))
				if throttle(readSize) != nil || paceScrub(ctx, startedAt, readSize, store.GetStatistics().LiveSize) != nil || prefix.Depth == 0 {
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

// paceScrub waits until a read of readSize bytes, which began at startedAt, has taken its share of minPassDuration.
func paceScrub(ctx context.Context, startedAt time.Time, readSize, totalSize int64) error {
	if totalSize <= maxUnpacedSize {
		return nil
	}
	share := time.Duration(float64(minPassDuration) * float64(readSize) / float64(totalSize))
	return periodic.Sleep(ctx, share-time.Since(startedAt))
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
