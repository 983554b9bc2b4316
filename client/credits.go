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

func (q CreditQuery) isCredit(leg payment.Leg) bool { return leg.To != nil && q.Accounts[*leg.To] }

func (q CreditQuery) selectCredits(entries []StatementEntry) (credits []StatementEntry) {
	for _, entry := range entries {
		entry.MovedLegs = slices.DeleteFunc(slices.Clone(entry.MovedLegs), func(leg payment.Leg) bool { return !q.isCredit(leg) })
		if len(entry.MovedLegs) > 0 {
			credits = append(credits, entry)
		}
	}
	return credits
}

func (q CreditQuery) filterBlock(block *Block) (CreditBatch, error) {
	firstIndex := 0
	if block.Header.Height == q.From.Height {
		firstIndex = int(q.From.Index)
	}
	entries, err := block.selectEntries(firstIndex, q.isCredit)
	if err != nil {
		return CreditBatch{}, err
	}
	return CreditBatch{q.selectCredits(entries), Position{Height: block.Header.Height + 1}}, nil
}

func (c *Client) pollCredits(ctx context.Context, query CreditQuery, options []Option, yield func(CreditBatch, error) bool) error {
	if len(query.Accounts) != 1 {
		return fmt.Errorf("query has %d accounts, expected 1 with the statement index", len(query.Accounts))
	}
	pages := StatementQuery{Address: slices.Collect(maps.Keys(query.Accounts))[0], From: query.From, adaptsPageSize: true}
	for lastHeight := cmp.Or(query.ToHeight, math.MaxUint64); pages.From.Height <= lastHeight; {
		// Unlike a statement, a block stream waits for a height even while the network is halted.
		for _, err := range c.StreamBlocks(ctx, BlockRange{From: pages.From.Height, To: pages.From.Height, HeadersOnly: true}, options...) {
			if err != nil {
				return err
			}
		}
		pages.ToHeight = min(lastHeight, c.GetVerifiedHeight())
		page, err := c.GetStatement(ctx, pages, append(slices.Clip(options), WithHaltTolerance())...)
		if err != nil {
			return err
		}
		if pages.From = page.Next; !yield(CreditBatch{query.selectCredits(page.Entries), page.Next}, nil) {
			break
		}
	}
	return nil
}
