package statement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/internal/platform/periodic"
)

const maxRetryDelay = 30 * time.Second

// maintainTables makes the tables cover exactly the block log, up to flushedHeight.
func (x *Index) maintainTables(ctx context.Context) {
	var loggedMessage string
	for delay := retryDelay; ctx.Err() == nil; _ = periodic.Sleep(ctx, delay) {
		x.pruneTables()
		err := errors.Join(x.fillGaps(ctx), x.mergeTables(ctx))
		if err == nil || ctx.Err() != nil {
			delay, loggedMessage = retryDelay, ""
			continue
		}
		if delay = min(2*delay, maxRetryDelay); err.Error() != loggedMessage {
			loggedMessage = err.Error()
			x.logger.Error("the statement index cannot be updated", "error", err)
		}
	}
}

func (x *Index) pruneTables() {
	earliestHeight := x.source.GetEarliestHeight()
	for _, t := range x.catalog.listTables() {
		if t.last < earliestHeight {
			x.catalog.removeTable(t, x.deleteFile)
		}
	}
}

// fillGaps proceeds downward, because clients that poll need the latest heights first.
func (x *Index) fillGaps(ctx context.Context) (firstErr error) {
	for _, gap := range slices.Backward(x.catalog.listGaps(heightRange{max(x.source.GetEarliestHeight(), 1), x.flushedHeight.Load()})) {
		firstErr = cmp.Or(firstErr, x.fillGap(ctx, gap))
	}
	return firstErr
}

// fillGap leaves only the unreadable blocks of gap without a table.
func (x *Index) fillGap(ctx context.Context, gap heightRange) (readErr error) {
	if err := x.prepareWrite(0); err != nil {
		return err
	}
	var pending memtable
	for height := gap.last; height >= max(gap.first, x.source.GetEarliestHeight()); height-- {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		err := pending.addBlock(x.source, height)
		if err != nil && readErr == nil && height >= x.source.GetEarliestHeight() {
			readErr = fmt.Errorf("index height %d: %w", height, err)
		}
		if err != nil || x.isFull(&pending) {
			x.pruneTables() // A large gap takes hours.
			if err := x.flushMemtable(&pending); err != nil {
				return err
			}
		}
	}
	return errors.Join(readErr, x.flushMemtable(&pending))
}
