package client

import (
	"context"
	"iter"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// HoldQuery selects the holds whose payer, payee or resolver is one of Accounts.
type HoldQuery CreditQuery

// HoldBatch holds the changes of holds before position Next that no earlier batch held, possibly none.
type HoldBatch struct {
	// Entries are successful reservations, settlements, rejections and expiries. Each has a Payment.Hold.
	Entries []StatementEntry
	// Next is the HoldQuery.From that resumes the stream.
	Next Position
}

// StreamHolds yields each beginning and end of a hold once, in order, also across failover, as soon as its block is committed. An error ends the sequence.
func (c *Client) StreamHolds(ctx context.Context, query HoldQuery, options ...Option) iter.Seq2[HoldBatch, error] {
	isSelected := func(contents payment.Payment) bool {
		return contents.Hold != nil && slices.ContainsFunc(contents.Hold.ListParties(), func(party protocol.Address) bool { return query.Accounts[party] })
	}
	return func(yield func(HoldBatch, error) bool) {
		err := c.followEntries(ctx, CreditQuery(query), entryFilter{isSelected: isSelected}, options, func(entries []StatementEntry, next Position) bool {
			return yield(HoldBatch{entries, next}, nil)
		})
		if err != nil {
			yield(HoldBatch{}, err)
		}
	}
}
