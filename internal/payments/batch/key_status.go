package batch

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

const (
	// sampledKeyCount is the number of open keys after which a file is taken to be new.
	sampledKeyCount    = 1024
	keysPerRead        = 128
	maxConcurrentReads = 8
	// maxBlockTimeCount bounds the headers that a run reads to date earlier payments.
	maxBlockTimeCount = 256
)

func (b *Batch) readKeys(ctx context.Context, count int, getKey func(index int) protocol.IdempotencyKey) ([]client.KeyStatus, error) {
	statuses := make([]client.KeyStatus, count)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for start := 0; start < count; start += keysPerRead {
		group.Go(func() error {
			keys := make([]protocol.IdempotencyKey, min(keysPerRead, count-start))
			for offset := range keys {
				keys[offset] = getKey(start + offset)
			}
			page, err := b.options.Ledger.GetKeyStatuses(ctx, b.options.Account, keys)
			copy(statuses[start:], page)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("read the rows' idempotency keys: %w", err)
	}
	return statuses, nil
}

// keyReader returns the statuses of count keys.
type keyReader func(ctx context.Context, count int, getKey func(index int) protocol.IdempotencyKey) ([]client.KeyStatus, error)

// selectKeyReader returns readKeys, or a function that assumes open keys if an evenly spaced
// sample is open. A wrong assumption costs only a transaction that changes nothing.
func (b *Batch) selectKeyReader(ctx context.Context, rows []*Row, getKey func(*Row) protocol.IdempotencyKey) (keyReader, error) {
	if len(rows) <= sampledKeyCount {
		return b.readKeys, nil
	}
	sample, err := b.readKeys(ctx, sampledKeyCount, func(index int) protocol.IdempotencyKey {
		return getKey(rows[index*(len(rows)-1)/(sampledKeyCount-1)])
	})
	if slices.ContainsFunc(sample, func(key client.KeyStatus) bool { return key.Status != keyed.StatusOpen }) {
		b.options.ReportProgress(fmt.Sprintf("Reading the idempotency keys of %d rows", len(rows)))
		return b.readKeys, nil
	}
	return assumeOpenKeys, err
}

func assumeOpenKeys(_ context.Context, count int, _ func(int) protocol.IdempotencyKey) ([]client.KeyStatus, error) {
	return make([]client.KeyStatus, count), nil
}

// selectOpenRows stores the status of each row's key. No row may have an unknown
// attempt, whose own success would then count as that of another batch.
func selectOpenRows(ctx context.Context, rows []*Row, readKeys keyReader) (open []*Row, err error) {
	statuses, err := readKeys(ctx, len(rows), func(index int) protocol.IdempotencyKey { return rows[index].key })
	if err != nil {
		return nil, err
	}
	for index, row := range rows {
		if row.keyStatus = statuses[index].Status; row.keyStatus == keyed.StatusOpen {
			open = append(open, row)
		} else {
			row.closedHeight = statuses[index].LastWriteHeight
		}
	}
	return open, nil
}

// readKeysOfRejectedRows finds when a key was closed, and whether another batch
// has paid a row since it failed.
func (b *Batch) readKeysOfRejectedRows(ctx context.Context) error {
	_, err := selectOpenRows(ctx, b.selectRows(func(row *Row) bool {
		return row.getStatus() > StatusUnknown && row.closedHeight == 0 && row.attempt != nil && !row.attempt.isFromRelease3
	}), b.readKeys)
	return err
}

// readBlockTimes dates the latest closed keys. It stops at the first header that
// no node serves, because the height alone is a correct answer.
func (b *Batch) readBlockTimes(ctx context.Context) {
	heights := map[uint64]bool{}
	for index := range b.rows {
		heights[b.rows[index].closedHeight] = true
	}
	for _, height := range slices.Backward(slices.Sorted(maps.Keys(heights))) {
		if height == 0 || len(b.blockTimes) == maxBlockTimeCount {
			return
		}
		for block, err := range b.options.Ledger.StreamBlocks(ctx, client.BlockRange{From: height, To: height, HeadersOnly: true}) {
			if err != nil {
				return
			}
			b.blockTimes[height] = block.Header.TimeMs
		}
	}
}
