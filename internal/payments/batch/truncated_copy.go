package batch

import (
	"context"
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

// checkTruncatedCopy stops a file of which another batch may have paid a copy that was cut off
// inside a reference. That row has another key here, and would be a second payment.
func (b *Batch) checkTruncatedCopy(ctx context.Context) error {
	consumedCount := 0
	for consumedCount < len(b.rows) && b.rows[consumedCount].getStatus() == StatusConsumed {
		consumedCount++
	}
	if consumedCount == 0 || consumedCount == len(b.rows) || b.rows[consumedCount].getStatus() != StatusNotSent {
		return nil
	}
	row := &b.rows[consumedCount]
	// Both hold the series of each prefix of the reference. A key that a row of this file uses is no evidence.
	series, rowCounts := make([]protocol.Series, len(row.reference)), map[protocol.Series]uint64{}
	for length := range series {
		series[length] = instruction{row.transfer, row.reference[:length]}.deriveSeries(b.options.Label)
		rowCounts[series[length]] = 0
	}
	for index := range b.rows {
		if count, isPrefix := rowCounts[b.rows[index].key.Series]; isPrefix {
			rowCounts[b.rows[index].key.Series] = count + 1
		}
	}
	statuses, err := b.readKeys(ctx, len(series), func(length int) protocol.IdempotencyKey {
		return protocol.IdempotencyKey{Series: series[length], Index: rowCounts[series[length]]}
	})
	for length, key := range statuses {
		if key.Status == keyed.StatusConsumed {
			return fmt.Errorf("the remaining rows were not sent, because a truncated copy of this file may have paid line %d: "+
				"every row above it is paid, and so is the same payment with the reference %q instead of %q; "+
				"remove the rows above that line, and the line too unless it is a further debt", row.line, row.reference[:length], row.reference)
		}
	}
	return err
}
