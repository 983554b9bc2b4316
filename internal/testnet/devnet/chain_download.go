package devnet

import (
	"context"
	"fmt"
	"time"
)

const (
	// downloadStallTimeout ends the download of the chain if no further block arrives.
	downloadStallTimeout = 90 * time.Second
	// backlogQuietDuration without a client transaction shows that the validators hold no backlog.
	// If one commits later, the checker reports an incomplete check.
	backlogQuietDuration = 3 * time.Second
)

// chainDownload brings a client machine's checker to the end of the chain, after the trace.
type chainDownload struct {
	// chain is the part of *checker.Checker that shows progress.
	chain interface {
		Height() uint64
		LastClientHeight() uint64
	}
	findHighestHeight func(ctx context.Context) uint64
	// addBlocks reads up to lastHeight. failureCount lets it choose another source.
	addBlocks func(ctx context.Context, lastHeight uint64, failureCount int) error
}

// readToEnd retries every error while blocks keep arriving, because an overloaded network
// serves them slowly. It also follows the transactions that commit after their clients gave up.
func (d chainDownload) readToEnd(ctx context.Context) error {
	lastBlockTime, lastClientTime, failureCount := time.Now(), time.Now(), 0
	for {
		pollTime, height, clientHeight := time.Now(), d.chain.Height(), d.chain.LastClientHeight()
		lastHeight := d.findHighestHeight(ctx)
		attemptContext, cancel := context.WithDeadline(ctx, lastBlockTime.Add(downloadStallTimeout))
		err := d.addBlocks(attemptContext, lastHeight, failureCount)
		cancel()
		if d.chain.Height() > height {
			lastBlockTime = time.Now()
		}
		if d.chain.LastClientHeight() > clientHeight {
			lastClientTime = time.Now()
		}
		if err == nil && pollTime.Sub(lastClientTime) >= backlogQuietDuration {
			return nil
		}
		if err != nil {
			failureCount++
			if ctx.Err() != nil || time.Since(lastBlockTime) >= downloadStallTimeout {
				return fmt.Errorf("read blocks %d to %d: %w", d.chain.Height()+1, lastHeight, err)
			}
		}
		if err := sleepUntil(ctx, time.Now().Add(monitorInterval)); err != nil {
			return fmt.Errorf("follow the chain after height %d: %w", d.chain.Height(), err)
		}
	}
}
