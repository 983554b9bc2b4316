package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/settlement"
)

// The search of a statement reads backward, in growing ranges of heights. A page has the
// oldest entries of its range, so the rest of a full range is halved, and read newer half first.
const (
	searchPageSize           = 50
	maxSearchEntryCount      = 800
	maxSearchPageCount       = 32
	initialSearchHeightCount = 256
	searchGrowthFactor       = 16
)

// maxSearchedAccountCount bounds the statements that a client keeps.
const maxSearchedAccountCount = 64

// searchCache lets all payments of an account share one reading of its statement.
type searchCache struct {
	mutex      sync.Mutex
	statements map[protocol.Address]*searchedStatement
}

type searchedStatement struct {
	// semaphore guards the other fields, and is held during a read.
	semaphore chan struct{}
	// readHeight ends the last successful read, and attemptedHeight the last of any outcome.
	readHeight, attemptedHeight uint64
	// payments succeeded with a key of index 0. Those of later reads come first.
	payments []payment.Payment
}

// addPayments omits duplicates, because the heights of a failed read are read again.
func (s *searchedStatement) addPayments(newer []payment.Payment) {
	older := slices.DeleteFunc(slices.Clone(s.payments), func(stored payment.Payment) bool {
		return slices.ContainsFunc(newer, func(p payment.Payment) bool { return p.Key == stored.Key && p.Account == stored.Account })
	})
	merged := slices.Concat(newer, older)
	s.payments = merged[:min(len(merged), maxSearchEntryCount+searchPageSize)]
}

func (s *searchCache) getStatement(address protocol.Address) *searchedStatement {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.statements[address] == nil {
		if s.statements == nil || len(s.statements) == maxSearchedAccountCount {
			s.statements = map[protocol.Address]*searchedStatement{}
		}
		s.statements[address] = &searchedStatement{semaphore: make(chan struct{}, 1)}
	}
	return s.statements[address]
}

// FindRelease4Payment returns a recent payment that release 4 made under the ID of p, with any
// contents. Its absence proves nothing: the key hashes the contents, so only a statement
// shows it, and nodes need not keep one. Unless p is a settlement, p.From must be set.
func (c *Client) FindRelease4Payment(ctx context.Context, p Payment) (_ payment.Payment, isFound bool) {
	// Release 4 gave the key of a settlement to the payer of whichever leg was first.
	// A limited token finds it in the statement of another payer.
	accounts := payment.ListAuthorizingAccounts(p.Operation, p.From)
	owner := payment.ListAuthorizingAccounts(payment.OrderLegs(p.Operation), p.From)[0]
	for _, address := range accounts {
		if mint, isMint := p.Operation.(protocol.Mint); isMint {
			// A mint is not in its issuer's statement.
			address = mint.To
		}
		for _, earlier := range c.listRecentPayments(ctx, address) {
			if earlier.HasRelease4ID(p.ID) && p.mayCorrect(earlier, owner) {
				return earlier, true
			}
		}
	}
	return payment.Payment{}, false
}

// mayCorrect reports whether p, whose ID belongs to owner, may be a correction of earlier.
// Otherwise a counterparty has used the same ID for an unrelated payment.
func (p Payment) mayCorrect(earlier payment.Payment, owner protocol.Address) bool {
	current, isSettlement := p.Operation.(settlement.Settlement)
	return earlier.Account == owner || isSettlement && earlier.Kind == "settlement" && slices.ContainsFunc(earlier.Legs, func(old payment.Leg) bool {
		return old.Debits(owner) || slices.ContainsFunc(current.Legs, func(leg settlement.Leg) bool { return old.Debits(leg.From) && old.Credits(leg.To) })
	})
}

// FindRelease4Payments returns, by payment ID, the recent payments that release 4 made from account under
// ids, with any contents. A missing ID proves nothing: the search needs a statement index, and covers at
// most 800 entries. For over 1,000 ids it covers fewer, because each pair takes up to three hashes.
func (c *Client) FindRelease4Payments(ctx context.Context, account protocol.Address, ids []string) map[string]payment.Payment {
	const maxPairCount = 1000 * (maxSearchEntryCount + searchPageSize)
	if len(ids) == 0 {
		return nil
	}
	found, pairCount := map[string]payment.Payment{}, 0
	for _, earlier := range c.listRecentPayments(ctx, account) {
		if earlier.Account != account {
			continue
		}
		for _, id := range ids {
			if earlier.HasRelease4ID(id) {
				found[id] = earlier
			}
		}
		if pairCount += len(ids); pairCount >= maxPairCount {
			break
		}
	}
	return found
}

func (c *Client) listRecentPayments(ctx context.Context, address protocol.Address) []payment.Payment {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	statement, minHeight := c.searches.getStatement(address), c.GetVerifiedHeight()
	select {
	case statement.semaphore <- struct{}{}:
		defer func() { <-statement.semaphore }()
	case <-ctx.Done():
		return nil
	}
	if statement.attemptedHeight >= minHeight {
		return statement.payments
	}
	heights := BlockRange{From: statement.readHeight + 1, To: c.GetVerifiedHeight()}
	err := c.searchEndpoints(ctx, address, heights, func(entries []StatementEntry) {
		var payments []payment.Payment
		for _, entry := range entries {
			if entry.Payment.Key.Index == 0 {
				payments = append(payments, entry.Payment)
			}
		}
		statement.addPayments(payments)
	})
	if err == nil {
		statement.readHeight = heights.To
	}
	if ctx.Err() == nil {
		statement.attemptedHeight = heights.To
	}
	return statement.payments
}

// searchEndpoints passes each result of searchStatement to visit, also a partial one, until an endpoint completes the search.
func (c *Client) searchEndpoints(ctx context.Context, address protocol.Address, heights BlockRange, visit func([]StatementEntry)) error {
	endpoints, err := c.listSearchEndpoints(), errors.New("no endpoint is healthy")
	for index, e := range endpoints {
		err = c.dispatcher.callUnlessSilent(ctx, e, slices.Concat(endpoints[:index], endpoints[index+1:]), func(ctx context.Context, e *endpoint) error {
			entries, err := c.searchStatement(ctx, e, address, heights)
			visit(entries)
			return err
		})
		if err == nil {
			break
		} else if errors.Is(err, errSilent) {
			c.dispatcher.reportFailure(e, err)
		}
	}
	return err
}

// listSearchEndpoints omits unhealthy endpoints, which would delay every payment.
func (c *Client) listSearchEndpoints() []*endpoint {
	options, _ := c.config.resolveOptions(nil) // The defaults are valid.
	candidates := c.dispatcher.orderCandidates(options)
	c.dispatcher.mutex.Lock()
	defer c.dispatcher.unlock()
	return slices.DeleteFunc(candidates, func(e *endpoint) bool { return !c.dispatcher.checkEndpoint(e, time.Now()) })
}

// searchStatement returns the successful payments that have a key. With an error, it returns those of the earlier pages.
func (c *Client) searchStatement(ctx context.Context, e *endpoint, account protocol.Address, heights BlockRange) (entries []StatementEntry, _ error) {
	// The last element of unread is the newest range.
	var unread []StatementQuery
	for toHeight, heightCount := heights.To, uint64(initialSearchHeightCount); toHeight >= heights.From; heightCount *= searchGrowthFactor {
		fromHeight := toHeight - min(heightCount, toHeight-heights.From+1) + 1
		unread, toHeight = slices.Insert(unread, 0, StatementQuery{Address: account, From: Position{Height: fromHeight}, ToHeight: toHeight}), fromHeight-1
	}
	var earliest Position
	for pageCount, entryCount := 0, 0; len(unread) > 0 && pageCount < maxSearchPageCount && entryCount < maxSearchEntryCount; pageCount++ {
		query := unread[len(unread)-1]
		if unread = unread[:len(unread)-1]; query.ToHeight < earliest.Height {
			break
		} else if query.From.isBefore(earliest) {
			query.From = earliest
		}
		response, err := callWithTimeout(ctx, &c.config, e.service.GetStatement, &nerovav1.GetStatementRequest{
			Address: account.String(), FromHeight: query.From.Height, FromIndex: query.From.Index,
			ToHeight: query.ToHeight, MinHeight: query.ToHeight, PageSize: searchPageSize,
		})
		if err != nil {
			return entries, err
		}
		page, err := c.verifyStatement(ctx, e, query, response)
		if err != nil {
			return entries, err
		}
		for _, entry := range page.Entries {
			if len(entry.MovedLegs) > 0 && !entry.Payment.Key.IsZero() {
				entries = append(entries, entry)
			}
		}
		if earliest.Height, entryCount = page.EarliestHeight, entryCount+len(page.Entries); !page.HasMore || page.Next.Height > query.ToHeight {
			continue
		}
		middleHeight := page.Next.Height + (query.ToHeight-page.Next.Height)/2
		if unread = append(unread, StatementQuery{Address: account, From: page.Next, ToHeight: middleHeight}); middleHeight < query.ToHeight {
			unread = append(unread, StatementQuery{Address: account, From: Position{Height: middleHeight + 1}, ToHeight: query.ToHeight})
		}
	}
	return entries, nil
}
