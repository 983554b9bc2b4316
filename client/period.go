package client

import (
	"context"
	"fmt"
	"math/big"
	"time"

	"nerova.example/ledger/protocol"
)

// PeriodQuery selects one balance, and the block times from Since up to, and excluding, Until. A zero Until includes the latest block.
type PeriodQuery struct {
	Address      protocol.Address
	Asset        protocol.AssetID
	Since, Until time.Time
	// UsesIndex is as in ReconciliationQuery, but an omission in every endpoint's index then shows only as
	// an opening balance that differs from the closing balance of the period before.
	UsesIndex bool
}

// Period sums up the movements of a PeriodQuery. Its balances include what is held.
type Period struct {
	// Until is the Since of the next period.
	Until            time.Time
	Opening, Closing protocol.Amount
	Credits, Debits  *big.Int
}

// ReadPeriod passes to visit each entry of the period that debits or credits the balance, in order. Use them only if
// the error is nil. Unlike Reconcile, it needs no stored proof: it proves the current balance, and subtracts every
// movement since query.Since. It thus reads all blocks from then until now.
func (c *Client) ReadPeriod(ctx context.Context, query PeriodQuery, visit func(*StatementEntry) error) (Period, error) {
	current, err := c.GetBalance(ctx, query.Address, query.Asset)
	if err != nil {
		return Period{}, err
	}
	// Block times increase strictly, so no later block belongs to a period that ends by then.
	period, latestEnd := Period{Until: query.Until, Credits: new(big.Int), Debits: new(big.Int)}, time.UnixMilli(int64(current.Block.Header.TimeMs)+1)
	if period.Until.IsZero() {
		period.Until = latestEnd
	}
	if period.Until.After(latestEnd) || query.Since.After(period.Until) {
		return Period{}, fmt.Errorf("the period from %s until %s is reversed or has not ended: the chain ends at %s", query.Since, period.Until, latestEnd)
	}
	sinceMs := max(0, query.Since.Add(time.Millisecond-1).UnixMilli())
	firstHeight, err := c.findFirstHeight(ctx, uint64(sinceMs), 1, current.Block.Header.Height+1)
	if err != nil {
		return Period{}, err
	}
	// change and lowestChange are relative to the opening balance.
	change, lowestChange := new(big.Int), new(big.Int)
	var visited *protocol.Receipt
	span := ReconciliationQuery{Address: query.Address, Asset: query.Asset, Closing: *current, UsesIndex: query.UsesIndex, unprovenFromHeight: firstHeight}
	_, err = c.Reconcile(ctx, span, func(movement Movement) error {
		if change = movement.Balance; change.Cmp(lowestChange) < 0 {
			lowestChange = change
		}
		receipt := movement.Entry.Receipt
		if !time.UnixMilli(int64(receipt.Block.Header.TimeMs)).Before(period.Until) {
			return nil
		}
		if movement.Amount.Sign() > 0 {
			period.Credits.Add(period.Credits, movement.Amount)
		} else {
			period.Debits.Sub(period.Debits, movement.Amount)
		}
		if receipt == visited {
			return nil
		}
		visited = receipt
		return visit(movement.Entry)
	})
	if err != nil {
		return Period{}, err
	}
	opening := new(big.Int).Sub(current.ComputeTotal().BigInt(), change)
	closing := new(big.Int).Add(opening, new(big.Int).Sub(period.Credits, period.Debits))
	if lowest := new(big.Int).Add(opening, lowestChange); lowest.Sign() < 0 || max(opening.BitLen(), closing.BitLen()) > 8*protocol.AmountSize {
		return Period{}, fmt.Errorf("%w: the entries from height %d imply an opening balance of %s units, and a lowest one of %s", ErrIncompleteStatement, firstHeight, opening, lowest)
	}
	period.Opening, period.Closing = convertUnits(opening), convertUnits(closing)
	return period, nil
}

func convertUnits(units *big.Int) protocol.Amount {
	return protocol.NewAmountFromBytes([protocol.AmountSize]byte(units.FillBytes(make([]byte, protocol.AmountSize))))
}
