package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// ErrIncompleteStatement means that a statement's entries do not add up to its proven balances.
var ErrIncompleteStatement = errors.New("the statement is incomplete")

// Movement is one debit or credit of a balance. A settlement can have several.
type Movement struct {
	Entry *StatementEntry
	// Counterparty is nil in a mint or a burn.
	Counterparty *protocol.Address
	// Amount is negative in a debit. Balance is that after the whole transaction, whose legs execute atomically.
	// It includes what is held, so a hold is a movement only once it is settled.
	Amount, Balance *big.Int
}

// ReconciliationQuery names two verified values of one balance.
type ReconciliationQuery struct {
	Address protocol.Address
	Asset   protocol.AssetID
	// An Opening without a Block is the balance at genesis.
	Opening, Closing Balance
	// UsesIndex reads the account's statement from every endpoint that has the index, instead of
	// whole blocks. That transfers only the account's entries and suits a limited token. It is off by
	// default because it misses movements that sum to zero if all those endpoints omit them. See
	// journal/reconciliation.md.
	UsesIndex bool
	// unprovenFromHeight, unless 0, replaces Opening. Movement.Balance is then relative to the unknown
	// balance before that height, and the caller checks the sums.
	unprovenFromHeight uint64
}

// Reconcile passes to visit every movement between two balances, in order. It returns
// ErrIncompleteStatement if they do not add up to the difference, or if two statements differ.
// Use the movements only if the error is nil. statementCount is 0 without query.UsesIndex.
func (c *Client) Reconcile(ctx context.Context, query ReconciliationQuery, visit func(Movement) error) (statementCount int, _ error) {
	switch heights := query.getHeights(); {
	case heights.From > heights.To+1:
		return 0, fmt.Errorf("opening balance has height %d, expected at most the closing height %d", heights.From-1, heights.To)
	case query.UsesIndex:
		return c.reconcileStatements(ctx, query, visit)
	}
	_, err := query.checkEntries(visit, func(addEntry func(*StatementEntry) error) error {
		return c.visitBlockEntries(ctx, query.Address, query.getHeights(), addEntry)
	})
	return 0, err
}

func (q ReconciliationQuery) getHeights() BlockRange {
	heights := BlockRange{From: max(1, q.unprovenFromHeight), To: q.Closing.Block.Header.Height}
	if q.Opening.Block != nil {
		heights.From += q.Opening.Block.Header.Height
	}
	return heights
}

// reconcileStatements skips only the endpoints without an index: any other might be the one that is correct.
func (c *Client) reconcileStatements(ctx context.Context, query ReconciliationQuery, visit func(Movement) error) (statementCount int, _ error) {
	var previous statementSummary
	var previousEndpoint string
	for index, endpoint := range c.config.Endpoints {
		summary, err := query.checkEntries(visit, func(addEntry func(*StatementEntry) error) error {
			return c.visitStatement(ctx, query.Address, query.getHeights(), addEntry, WithOnlyEndpoint(index))
		})
		switch {
		case hasRefusalCode(err, protocol.RefusalNotIndexed) && summary.entryCount == 0:
			continue
		case err != nil:
			return 0, fmt.Errorf("statement of %s: %w", endpoint, err)
		case statementCount > 0 && summary != previous:
			return 0, fmt.Errorf("%w: the %d entries of %s differ from the %d entries of %s",
				ErrIncompleteStatement, previous.entryCount, previousEndpoint, summary.entryCount, endpoint)
		}
		previous, previousEndpoint, visit = summary, endpoint, func(Movement) error { return nil }
		statementCount++
	}
	if statementCount == 0 {
		return 0, protocol.NewRefusal(protocol.RefusalNotIndexed, "no endpoint keeps a statement index")
	}
	return statementCount, nil
}

// statementSummary identifies a sequence of entries.
type statementSummary struct {
	entryCount int
	digest     [sha256.Size]byte
}

// checkEntries checks that the entries of listEntries lead from the opening to the closing balance.
func (q ReconciliationQuery) checkEntries(visit func(Movement) error, listEntries func(addEntry func(*StatementEntry) error) error) (summary statementSummary, err error) {
	heights, sum, held := q.getHeights(), q.Opening.ComputeTotal().BigInt(), q.Opening.Held.BigInt()
	if heights.From <= heights.To {
		err = listEntries(func(entry *StatementEntry) error {
			summary = statementSummary{summary.entryCount + 1, sha256.Sum256(append(summary.digest[:], entry.Receipt.Result.ID[:]...))}
			q.addHeldChange(entry, held)
			return q.visitEntry(entry, sum, visit)
		})
	}
	if err != nil || q.unprovenFromHeight != 0 {
		return summary, err
	}
	if sum.Cmp(q.Closing.ComputeTotal().BigInt()) != 0 {
		err = fmt.Errorf("%w: the entries of heights %d to %d lead from %s to %s units, but the closing balance is %s",
			ErrIncompleteStatement, heights.From, heights.To, q.Opening.ComputeTotal(), sum, q.Closing.ComputeTotal())
	} else if held.Cmp(q.Closing.Held.BigInt()) != 0 {
		err = fmt.Errorf("%w: the holds of heights %d to %d lead from %s to %s held units, but the closing balance has %s",
			ErrIncompleteStatement, heights.From, heights.To, q.Opening.Held, held, q.Closing.Held)
	}
	return summary, err
}

// addHeldChange adds to held what entry reserves, or subtracts the hold that it ends.
func (q ReconciliationQuery) addHeldChange(entry *StatementEntry, held *big.Int) {
	switch changed := entry.Payment.Hold; {
	case changed == nil || changed.Payer != q.Address || changed.Asset != q.Asset || entry.Receipt.Result.Code != protocol.ResultSucceeded:
	case entry.Payment.EndsHold():
		held.Sub(held, changed.Amount.BigInt())
	default:
		held.Add(held, changed.Amount.BigInt())
	}
}

// visitBlockEntries is visitStatement for the successful entries, from whole blocks, which no node can shorten.
func (c *Client) visitBlockEntries(ctx context.Context, address protocol.Address, heights BlockRange, visit func(*StatementEntry) error) error {
	for block, err := range c.StreamBlocks(ctx, heights) {
		if err != nil {
			return err
		}
		entries, err := block.selectEntries(0, entryFilter{isSelected: func(contents payment.Payment) bool { return contents.Involves(address) }})
		for index := 0; index < len(entries) && err == nil; index++ {
			err = visit(&entries[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// visitEntry adds the movements of entry to balance.
func (q ReconciliationQuery) visitEntry(entry *StatementEntry, balance *big.Int, visit func(Movement) error) error {
	movements := q.listMovements(entry)
	for _, movement := range movements {
		balance.Add(balance, movement.Amount)
	}
	if balance.Sign() < 0 && q.unprovenFromHeight == 0 {
		return fmt.Errorf("%w: the entries through height %d lead to a balance of %s units", ErrIncompleteStatement, entry.Receipt.Block.Header.Height, balance)
	}
	for _, movement := range movements {
		movement.Balance = new(big.Int).Set(balance)
		if err := visit(movement); err != nil {
			return err
		}
	}
	return nil
}

func (q ReconciliationQuery) listMovements(entry *StatementEntry) (movements []Movement) {
	for _, leg := range entry.MovedLegs {
		if leg.Asset == q.Asset && leg.Debits(q.Address) {
			movements = append(movements, Movement{Entry: entry, Counterparty: leg.To, Amount: new(big.Int).Neg(leg.Amount.BigInt())})
		}
		if leg.Asset == q.Asset && leg.Credits(q.Address) {
			movements = append(movements, Movement{Entry: entry, Counterparty: leg.From, Amount: leg.Amount.BigInt()})
		}
	}
	return movements
}
