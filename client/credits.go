package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// CreditQuery selects the successful transactions that credit any of Accounts.
type CreditQuery struct {
	Accounts map[protocol.Address]bool
	// From is the first position. The zero value selects the start of the chain.
	From Position
	// ToHeight is the last height. With 0 the stream follows the chain.
	ToHeight uint64
	// UsesIndex reads the statement of a single account instead of whole blocks. That transfers only
	// the account's entries and suits a limited token, but a node can then omit a credit, so it
	// is off by default. See journal/reconciliation.md.
	UsesIndex bool
}

// CreditBatch holds the credits before position Next that no earlier batch held, possibly none.
type CreditBatch struct {
	// The MovedLegs of Credits are only those that credit one of the accounts.
	Credits []StatementEntry
	// Next is the CreditQuery.From that resumes the stream. Store it atomically with the credits.
	Next Position
}

// StreamCredits yields each credit once, in order, also across failover. An error ends the sequence.
func (c *Client) StreamCredits(ctx context.Context, query CreditQuery, options ...Option) iter.Seq2[CreditBatch, error] {
	query.From.Height = max(query.From.Height, 1)
	return func(yield func(CreditBatch, error) bool) {
		if query.UsesIndex {
			if err := c.pollCredits(ctx, query, options, yield); err != nil {
				yield(CreditBatch{}, err)
			}
			return
		}
		for block, err := range c.StreamBlocks(ctx, BlockRange{From: query.From.Height, To: query.ToHeight}, options...) {
			var batch CreditBatch
			if err == nil {
				batch, err = query.filterBlock(block)
			}
			if !yield(batch, err) || err != nil {
				return
			}
		}
	}
}

func (q CreditQuery) selectLegs(legs []payment.Leg) (credits []payment.Leg) {
	for _, leg := range legs {
		if leg.To != nil && q.Accounts[*leg.To] {
			credits = append(credits, leg)
		}
	}
	return credits
}

// filterBlock fails on a format of a later release, which might be a credit.
func (q CreditQuery) filterBlock(block *Block) (CreditBatch, error) {
	height := block.Header.Height
	batch := CreditBatch{Next: Position{Height: height + 1}}
	for index, transaction := range block.Transactions {
		if block.Results[index].Code != protocol.ResultSucceeded || (Position{height, uint32(index)}).isBefore(q.From) {
			continue
		}
		decoded, err := payment.Decode(transaction.Body())
		if err != nil {
			return CreditBatch{}, fmt.Errorf("transaction %d of height %d: %w", index, height, err)
		}
		if legs := q.selectLegs(decoded.Legs); legs != nil {
			batch.Credits = append(batch.Credits, StatementEntry{*block.copyTransaction(index), decoded, legs})
		}
	}
	return batch, nil
}

func (c *Client) pollCredits(ctx context.Context, query CreditQuery, options []Option, yield func(CreditBatch, error) bool) error {
	if len(query.Accounts) != 1 {
		return fmt.Errorf("query has %d accounts, expected 1 with the statement index", len(query.Accounts))
	}
	pages := StatementQuery{Address: slices.Collect(maps.Keys(query.Accounts))[0], From: query.From, PageSize: maxStatementPageSize}
	for lastHeight := cmp.Or(query.ToHeight, math.MaxUint64); pages.From.Height <= lastHeight; {
		// Unlike a statement, a block stream waits for a height even while the network is halted.
		for _, err := range c.StreamBlocks(ctx, BlockRange{From: pages.From.Height, To: pages.From.Height, HeadersOnly: true}, options...) {
			if err != nil {
				return err
			}
		}
		pages.ToHeight = min(lastHeight, c.GetVerifiedHeight())
		page, err := c.GetStatement(ctx, pages, options...)
		if err != nil {
			return err
		}
		batch := CreditBatch{Next: page.Next}
		for _, entry := range page.Entries {
			if entry.MovedLegs = query.selectLegs(entry.MovedLegs); entry.MovedLegs != nil {
				batch.Credits = append(batch.Credits, entry)
			}
		}
		if pages.From = page.Next; !yield(batch, nil) {
			break
		}
	}
	return nil
}
