package history

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/synchronization/snapshot"
	"nerova.example/ledger/protocol"
)

// The interval between two checks grows with the number of files that each reads.
const (
	minTransitionInterval = 5 * time.Second
	intervalPerTransition = 500 * time.Millisecond
)

// transitionChecker keeps the stored transitions a verifiable chain from genesis to the last block.
type transitionChecker struct {
	log     *blocklog.Log
	fetcher *snapshot.Fetcher
	logger  *slog.Logger
	// verified holds the transitions before the first defect.
	verified protocol.TransitionChain
	dueAt    time.Time
}

func (c *transitionChecker) repairIfDue(ctx context.Context) error {
	if time.Now().Before(c.dueAt) {
		return nil
	}
	var defect error
	if c.verified, defect = snapshot.LoadTransitions(c.verified, c.log); defect != nil {
		fetched, err := c.fetcher.FetchHistory(ctx, c.verified)
		if err == nil {
			err = restoreTransitions(c.log, c.logger, fetched.ListTransitions())
		}
		if err != nil {
			return fmt.Errorf("%w; %w", defect, err)
		}
		if c.verified, err = snapshot.LoadTransitions(fetched, c.log); err != nil {
			return err
		}
	}
	c.dueAt = time.Now().Add(minTransitionInterval + intervalPerTransition*time.Duration(len(c.verified.ListTransitions())))
	return nil
}

// restoreTransitions stores those of the verified transitions whose files are missing or damaged.
func restoreTransitions(log *blocklog.Log, logger *slog.Logger, transitions []protocol.Checkpoint) (err error) {
	for _, transition := range transitions {
		height := transition.Header.Height
		if local, readErr := log.ReadHeader(height); readErr == nil && local.Header.ComputeHash() != transition.Header.ComputeHash() {
			return fmt.Errorf("peers have a transition at height %d that is not the local block", height)
		}
		isRestored, restoreErr := log.RestoreTransition(transition)
		if err = errors.Join(err, restoreErr); isRestored {
			logger.Warn("restored a missing or damaged transition file", "height", height)
		}
	}
	return err
}
