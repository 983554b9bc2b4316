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
	isSelected := func(contents payment.Payment) bool { return slices.ContainsFunc(contents.Legs, query.isCredit) }
	return func(yield func(CreditBatch, error) bool) {
		err := c.followEntries(ctx, query, isSelected, options, func(entries []StatementEntry, next Position) bool {
			for index, entry := range entries {
				entries[index].MovedLegs = slices.DeleteFunc(slices.Clone(entry.MovedLegs), func(leg payment.Leg) bool { return !query.isCredit(leg) })
			}
			return yield(CreditBatch{entries, next}, nil)
		})
		if err != nil {
			yield(CreditBatch{}, err)
		}
	}
}

func (q CreditQuery) isCredit(leg payment.Leg) bool { return leg.To != nil && q.Accounts[*leg.To] }

// visitBatchFunc takes the entries before position next, and reports whether to continue.
type visitBatchFunc func(entries []StatementEntry, next Position) bool

// followEntries visits the successful transactions of query that are selected, which must involve its accounts.
func (c *Client) followEntries(ctx context.Context, query CreditQuery, isSelected func(payment.Payment) bool, options []Option, visit visitBatchFunc) error {
	query.From.Height = max(query.From.Height, 1)
	if query.UsesIndex {
		return c.pollEntries(ctx, query, isSelected, options, visit)
	}
	for block, err := range c.StreamBlocks(ctx, BlockRange{From: query.From.Height, To: query.ToHeight}, options...) {
		if err != nil {
			return err
		}
		firstIndex := 0
		if block.Header.Height == query.From.Height {
			firstIndex = int(query.From.Index)
		}
		entries, err := block.selectEntries(firstIndex, isSelected)
		if err != nil || !visit(entries, Position{Height: block.Header.Height + 1}) {
			return err
		}
	}
	return nil
}

func (c *Client) pollEntries(ctx context.Context, query CreditQuery, isSelected func(payment.Payment) bool, options []Option, visit visitBatchFunc) error {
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
		entries := slices.DeleteFunc(page.Entries, func(entry StatementEntry) bool {
			return entry.Receipt.Result.Code != protocol.ResultSucceeded || !isSelected(entry.Payment)
		})
		if pages.From = page.Next; !visit(entries, page.Next) {
			break
		}
	}
	return nil
}
