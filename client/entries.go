package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// EntryQuery selects the transactions that name any of Accounts or act for one, whatever their result.
// The statement index has only those that name an account in a leg or a hold, and so lacks cancels.
type EntryQuery CreditQuery

// EntryBatch holds the entries before position Next that no earlier batch held, possibly none.
type EntryBatch struct {
	Entries []StatementEntry
	// Next is the EntryQuery.From that resumes the stream.
	Next Position
}

// StreamEntries yields each entry once, in order, also across failover. An error ends the sequence.
func (c *Client) StreamEntries(ctx context.Context, query EntryQuery, options ...Option) iter.Seq2[EntryBatch, error] {
	isListed := func(account *protocol.Address) bool { return account != nil && query.Accounts[*account] }
	filter := entryFilter{includesFailures: true, isSelected: func(contents payment.Payment) bool {
		if contents.Hold != nil && slices.ContainsFunc(contents.Hold.ListParties(), func(party protocol.Address) bool { return query.Accounts[party] }) {
			return true
		}
		return query.Accounts[contents.Account] || slices.ContainsFunc(contents.Legs, func(leg payment.Leg) bool { return isListed(leg.From) || isListed(leg.To) })
	}}
	return func(yield func(EntryBatch, error) bool) {
		err := c.followEntries(ctx, CreditQuery(query), filter, options, func(entries []StatementEntry, next Position) bool {
			return yield(EntryBatch{entries, next}, nil)
		})
		if err != nil {
			yield(EntryBatch{}, err)
		}
	}
}

// entryFilter selects among transactions by their contents. Unless includesFailures, they must also have succeeded.
type entryFilter struct {
	isSelected       func(payment.Payment) bool
	includesFailures bool
}

func (f entryFilter) acceptsResult(result protocol.Result) bool {
	return f.includesFailures || result.Code == protocol.ResultSucceeded
}

// visitBatchFunc takes the entries before position next, and reports whether to continue.
type visitBatchFunc func(entries []StatementEntry, next Position) bool

// followEntries visits the transactions of query that filter selects, which must involve its accounts.
func (c *Client) followEntries(ctx context.Context, query CreditQuery, filter entryFilter, options []Option, visit visitBatchFunc) error {
	query.From.Height = max(query.From.Height, 1)
	if query.UsesIndex {
		return c.pollEntries(ctx, query, filter, options, visit)
	}
	for block, err := range c.StreamBlocks(ctx, BlockRange{From: query.From.Height, To: query.ToHeight}, options...) {
		if err != nil {
			return err
		}
		firstIndex := 0
		if block.Header.Height == query.From.Height {
			firstIndex = int(query.From.Index)
		}
		entries, err := block.selectEntries(firstIndex, filter)
		if err != nil || !visit(entries, Position{Height: block.Header.Height + 1}) {
			return err
		}
	}
	return nil
}

// pollEntries merges the statements of the accounts. A batch ends where the shortest of their pages ends.
func (c *Client) pollEntries(ctx context.Context, query CreditQuery, filter entryFilter, options []Option, visit visitBatchFunc) error {
	if len(query.Accounts) == 0 {
		return errors.New("query has no accounts, expected at least 1 with the statement index")
	}
	unvisited := map[protocol.Address]*StatementPage{}
	for account := range query.Accounts {
		unvisited[account] = &StatementPage{Next: query.From}
	}
	for from, lastHeight := query.From, cmp.Or(query.ToHeight, math.MaxUint64); from.Height <= lastHeight; {
		// Unlike a statement, a block stream waits for a height even while the network is halted.
		for _, err := range c.StreamBlocks(ctx, BlockRange{From: from.Height, To: from.Height, HeadersOnly: true}, options...) {
			if err != nil {
				return err
			}
		}
		pageQuery := StatementQuery{From: from, ToHeight: min(lastHeight, c.GetVerifiedHeight()), adaptsPageSize: true}
		if err := c.refillPages(ctx, unvisited, pageQuery, append(slices.Clip(options), WithHaltTolerance())); err != nil {
			return err
		}
		var entries []StatementEntry
		entries, from = takeMergedEntries(unvisited)
		entries = slices.DeleteFunc(entries, func(entry StatementEntry) bool {
			return !filter.acceptsResult(entry.Receipt.Result) || !filter.isSelected(entry.Payment)
		})
		if !visit(entries, from) {
			break
		}
	}
	return nil
}

// maxConcurrentPages bounds the requests of refillPages.
const maxConcurrentPages = 8

// refillPages replaces each page that ends at query.From.
func (c *Client) refillPages(ctx context.Context, pages map[protocol.Address]*StatementPage, query StatementQuery, options []Option) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentPages)
	for account, page := range pages {
		if page.Next == query.From {
			group.Go(func() error {
				query := query
				query.Address = account
				fetched, err := c.GetStatement(ctx, query, options...)
				if err == nil {
					*page = *fetched
				}
				return err
			})
		}
	}
	return group.Wait()
}

// takeMergedEntries removes the entries before next, which every page covers, and returns each of them once, in order.
func takeMergedEntries(pages map[protocol.Address]*StatementPage) (entries []StatementEntry, next Position) {
	next.Height = math.MaxUint64
	for _, page := range pages {
		if page.Next.isBefore(next) {
			next = page.Next
		}
	}
	for _, page := range pages {
		count, _ := slices.BinarySearchFunc(page.Entries, next, func(entry StatementEntry, end Position) int { return getPosition(entry.Receipt).compare(end) })
		entries, page.Entries = append(entries, page.Entries[:count]...), page.Entries[count:]
	}
	slices.SortFunc(entries, func(a, b StatementEntry) int { return getPosition(a.Receipt).compare(getPosition(b.Receipt)) })
	return slices.CompactFunc(entries, func(a, b StatementEntry) bool { return getPosition(a.Receipt) == getPosition(b.Receipt) }), next
}
