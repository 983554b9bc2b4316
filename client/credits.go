package client

import (
	"context"
	"iter"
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
	// UsesIndex reads the statement of each account instead of whole blocks. That transfers only
	// the accounts' entries and suits a limited token, but a node can then omit a credit, so it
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
		err := c.followEntries(ctx, query, entryFilter{isSelected: isSelected}, options, func(entries []StatementEntry, next Position) bool {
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
