package batch

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
)

// deriveUnlabeledKey returns the key that the row has in a batch without a label.
func (r *Row) deriveUnlabeledKey() protocol.IdempotencyKey {
	return protocol.IdempotencyKey{Series: r.deriveSeries(""), Index: r.key.Index}
}

// closeUnlabeledKeys yields chunks of rows that no run without a label can pay again.
// A batch with a label first cancels those keys, ahead of the payments by up to
// maxInFlight. It omits a row whose cancel expired, which leaves it to the next pass.
func (b *Batch) closeUnlabeledKeys(ctx context.Context, rows []*Row) iter.Seq2[[]*Row, error] {
	if b.options.Label == "" {
		return splitIntoChunks(rows)
	}
	return func(yield func([]*Row, error) bool) {
		readKeys, err := b.selectKeyReader(ctx, rows, (*Row).deriveUnlabeledKey)
		var queue []*cancellation
		for start := 0; err == nil && (start < len(rows) || len(queue) > 0); {
			switch {
			case start < len(rows) && len(queue) < maxInFlight/chunkSize:
				end := min(start+chunkSize, len(rows))
				var submitted *cancellation
				submitted, err = b.submitCancels(ctx, rows[start:end], readKeys, b.computeExpiry(ctx))
				queue, start = append(queue, submitted), end
			case yield(queue[0].waitForClosedRows()):
				queue = queue[1:]
			default:
				return
			}
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

// cancellation is a chunk of rows whose cancels are in flight.
type cancellation struct {
	answered sync.WaitGroup
	rows     []*Row
	// errs has an element for each row, which is nil if its key is closed.
	errs []error
}

func (b *Batch) submitCancels(ctx context.Context, rows []*Row, readKeys keyReader, expiryMs uint64) (*cancellation, error) {
	statuses, err := readKeys(ctx, len(rows), func(index int) protocol.IdempotencyKey { return rows[index].deriveUnlabeledKey() })
	if err != nil {
		return nil, err
	}
	c := &cancellation{rows: rows, errs: make([]error, len(rows))}
	var openIndexes []int
	for index := range rows {
		if statuses[index].Status == keyed.StatusOpen {
			openIndexes = append(openIndexes, index)
		}
	}
	cancels, err := b.signBodies(len(openIndexes), func(position int) (protocol.Body, error) {
		row := rows[openIndexes[position]]
		cancel := payment.AttachAccount(keyed.Cancel{Key: row.deriveUnlabeledKey(), Asset: row.transfer.Asset}, b.options.Account, b.options.Signers)
		return protocol.NewBody(b.journal.genesis, expiryMs, rand.Uint64(), cancel, b.options.Signers...), nil
	})
	if err != nil {
		return nil, err
	}
	c.answered.Add(len(cancels))
	for position, cancel := range cancels {
		b.options.Ledger.SubmitAsync(ctx, cancel, func(receipt *protocol.Receipt, err error) {
			if err == nil && !slices.Contains([]protocol.ResultCode{protocol.ResultSucceeded, protocol.ResultKeyConsumed}, receipt.Result.Code) {
				err = fmt.Errorf("result is %s", receipt.Result.Code)
			}
			c.errs[openIndexes[position]] = err
			c.answered.Done()
		})
	}
	return c, nil
}

func (c *cancellation) waitForClosedRows() (closed []*Row, err error) {
	c.answered.Wait()
	for index, err := range c.errs {
		if err == nil {
			closed = append(closed, c.rows[index])
		} else if !isExpiryClaim(err) {
			return nil, fmt.Errorf("cancel the key that line %d has without a label: %w", c.rows[index].line, err)
		}
	}
	return closed, nil
}
