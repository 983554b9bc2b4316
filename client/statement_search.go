package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

// The search of a statement reads backward, in growing ranges of heights. A page has the
// oldest entries of its range, so the rest of a full range is halved, and read newer half first.
// A page counts toward maxSearchEntryCount once all later heights are read. Each halving takes two pages.
const (
	searchPageSize           = 50
	maxSearchEntryCount      = 800
	maxSearchPageCount       = 96
	initialSearchHeightCount = 256
	searchGrowthFactor       = 16
)

// maxSearchedAccountCount bounds the statements that a client keeps.
const maxSearchedAccountCount = 64

// searchRetryInterval limits how often a search waits for a silent endpoint, or asks for heights that no index had.
const searchRetryInterval = 30 * time.Second

// searchCache lets all payments of an account share one reading of its statement.
type searchCache struct {
	mutex      sync.Mutex
	statements map[protocol.Address]*searchedStatement
	exclusions map[*endpoint]searchExclusion
}

// searchExclusion makes searchSkippedEndpoints omit an endpoint before endsAt.
type searchExclusion struct {
	endsAt time.Time
	// hasIndex means that the endpoint answered the probe before it failed.
	hasIndex bool
}

type searchedStatement struct {
	// semaphore guards the other fields, and is held during a read.
	semaphore chan struct{}
	// readHeight ends the last successful read, and attemptedHeight the last of any outcome.
	readHeight, attemptedHeight uint64
	// No index had the heights through missingHeight, which are requested again from retryAt on.
	missingHeight uint64
	retryAt       time.Time
	// payments succeeded with a key of index 0. Those of later heights come first.
	payments []payment.Payment
}

func (s *searchedStatement) addPayments(newer []payment.Payment) {
	s.payments = mergePayments(newer, s.payments)
}

// mergePayments omits duplicates, because the heights of a failed read are read again.
func mergePayments(newer, older []payment.Payment) []payment.Payment {
	older = slices.DeleteFunc(slices.Clone(older), func(stored payment.Payment) bool {
		return slices.ContainsFunc(newer, func(p payment.Payment) bool { return p.Key == stored.Key && p.Account == stored.Account })
	})
	merged := slices.Concat(newer, older)
	return merged[:min(len(merged), maxSearchEntryCount+searchPageSize)]
}

func (s *searchCache) excludeEndpoint(e *endpoint, hasIndex bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.exclusions == nil {
		s.exclusions = map[*endpoint]searchExclusion{}
	}
	s.exclusions[e] = searchExclusion{endsAt: time.Now().Add(searchRetryInterval), hasIndex: hasIndex}
}

func (s *searchCache) clearIndexExclusions() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.exclusions, func(_ *endpoint, exclusion searchExclusion) bool { return exclusion.hasIndex })
}

func (s *searchCache) isExcluded(e *endpoint) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Now().Before(s.exclusions[e].endsAt)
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

// listRecentPayments returns nil if ctx ends. The read continues until the client closes, so that a later call uses its result.
func (c *Client) listRecentPayments(ctx context.Context, address protocol.Address) []payment.Payment {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	statement, minHeight := c.searches.getStatement(address), c.GetVerifiedHeight()
	select {
	case statement.semaphore <- struct{}{}:
	case <-ctx.Done():
		return nil
	}
	result := make(chan []payment.Payment, 1)
	go func() {
		payments := c.updateStatement(c.ctx, statement, address, minHeight)
		if ctx.Err() != nil {
			// The repetition of an interrupted call must not skip an index that failed while no call waited.
			statement.attemptedHeight = statement.readHeight
			c.searches.clearIndexExclusions()
		}
		<-statement.semaphore
		result <- payments
	}()
	select {
	case payments := <-result:
		return payments
	case <-ctx.Done():
		return nil
	}
}

// updateStatement reads statement through at least minHeight, and returns its payments. The caller holds its semaphore.
func (c *Client) updateStatement(ctx context.Context, statement *searchedStatement, address protocol.Address, minHeight uint64) []payment.Payment {
	if statement.attemptedHeight >= minHeight {
		return statement.payments
	}
	toHeight := c.GetVerifiedHeight()
	readHeights := func(heights BlockRange) (isRead bool) {
		missingHeight, err := c.searchEndpoints(ctx, address, heights, func(entries []StatementEntry, searched BlockRange) {
			var payments []payment.Payment
			for _, entry := range entries {
				if entry.Payment.Key.Index == 0 {
					payments = append(payments, entry.Payment)
				}
			}
			if searched.To == toHeight {
				statement.addPayments(payments)
			} else {
				statement.payments = mergePayments(statement.payments, payments)
			}
		})
		if ctx.Err() != nil {
			return false
		} else if heights.To != toHeight || err == nil && missingHeight > 0 {
			statement.missingHeight, statement.retryAt = missingHeight, time.Now().Add(searchRetryInterval)
		}
		return err == nil
	}
	if readHeights(BlockRange{From: statement.readHeight + 1, To: toHeight}) {
		statement.readHeight = toHeight
	}
	if statement.missingHeight > 0 && !time.Now().Before(statement.retryAt) {
		readHeights(BlockRange{From: 1, To: statement.missingHeight})
	}
	if ctx.Err() == nil {
		statement.attemptedHeight = toHeight
	}
	return statement.payments
}

// searchEndpoints passes each result of searchStatement to visit, also a partial one, until the search is complete. Each
// endpoint gets the heights below the indexes that were searched. missingHeight is the highest of heights that
// is left, or 0. err is nil if any index was searched.
func (c *Client) searchEndpoints(
	ctx context.Context, address protocol.Address, heights BlockRange, visit func(entries []StatementEntry, searched BlockRange),
) (missingHeight uint64, err error) {
	toHeight := heights.To
	search := func(ctx context.Context, e *endpoint) error {
		entries, remainingHeight, err := c.searchStatement(ctx, e, address, heights)
		if visit(entries, heights); err == nil {
			heights.To = remainingHeight
		}
		return err
	}
	endpoints, skipped := c.listSearchEndpoints()
	err = errors.New("no endpoint is healthy")
	for index, e := range endpoints {
		switch err = c.dispatcher.callUnlessSilent(ctx, e, slices.Concat(endpoints[:index], endpoints[index+1:]), search); {
		case heights.To == 0:
			return 0, nil
		case errors.Is(err, errSilent):
			c.dispatcher.reportFailure(e, err)
			skipped = append(skipped, e)
		case GetRefusalCode(err) == protocol.RefusalNotIndexed:
			c.searches.excludeEndpoint(e, false)
		}
	}
	c.searchSkippedEndpoints(ctx, skipped, address, heights.To, func(e *endpoint) (isComplete bool, _ error) {
		err := search(ctx, e)
		return heights.To == 0, err
	})
	if heights.To < toHeight {
		err = nil
	}
	return heights.To, err
}

// searchSkippedEndpoints applies search to each of endpoints that has the statement at height, because an unhealthy
// or silent endpoint may have recovered or be distant. All share one timeout for their first response. A slow
// failure excludes its endpoint, which would otherwise delay every payment.
func (c *Client) searchSkippedEndpoints(
	ctx context.Context, endpoints []*endpoint, address protocol.Address, height uint64, search func(*endpoint) (isComplete bool, _ error),
) {
	recordFailure := func(e *endpoint, err error, startedAt time.Time, hasIndex bool) {
		if err != nil && ctx.Err() == nil && (time.Since(startedAt) >= c.config.computeSilenceTimeout() || GetRefusalCode(err) == protocol.RefusalNotIndexed) {
			c.searches.excludeEndpoint(e, hasIndex)
		}
	}
	endpoints = slices.DeleteFunc(endpoints, c.searches.isExcluded)
	probeContext, cancel := context.WithTimeout(ctx, c.config.HedgeDelay-c.config.computeSilenceTimeout())
	defer cancel()
	// Each probe sends its endpoint, or nil after a failure.
	indexed := make(chan *endpoint, len(endpoints))
	for _, e := range endpoints {
		go func() {
			startedAt := time.Now()
			_, err := e.service.GetStatement(probeContext, &nerovav1.GetStatementRequest{
				Address: address.String(), FromHeight: height, ToHeight: height, MinHeight: height, PageSize: 1,
			})
			if err == nil {
				indexed <- e
				return
			} else if !errors.Is(probeContext.Err(), context.Canceled) {
				recordFailure(e, err, startedAt, false)
			}
			indexed <- nil
		}()
	}
	for range endpoints {
		if e := <-indexed; e != nil {
			startedAt := time.Now()
			isComplete, err := search(e)
			if recordFailure(e, err, startedAt, true); isComplete {
				return
			}
		}
	}
}

func (c *Client) listSearchEndpoints() (healthy, unhealthy []*endpoint) {
	options, _ := c.config.resolveOptions(nil) // The defaults are valid.
	candidates := c.dispatcher.orderCandidates(options)
	c.dispatcher.mutex.Lock()
	defer c.dispatcher.unlock()
	for _, e := range candidates {
		if c.dispatcher.checkEndpoint(e, time.Now()) {
			healthy = append(healthy, e)
		} else {
			unhealthy = append(unhealthy, e)
		}
	}
	return healthy, unhealthy
}

type searchRange struct {
	StatementQuery
	// precedingCount entries directly before the range are read, but not counted yet.
	precedingCount int
}

// listSearchRanges returns the initial ranges of a search, with the newest last.
func listSearchRanges(account protocol.Address, heights BlockRange) (ranges []searchRange) {
	for toHeight, heightCount := heights.To, uint64(initialSearchHeightCount); toHeight >= heights.From; heightCount *= searchGrowthFactor {
		fromHeight := toHeight - min(heightCount, toHeight-heights.From+1) + 1
		query := StatementQuery{Address: account, From: Position{Height: fromHeight}, ToHeight: toHeight}
		ranges, toHeight = slices.Insert(ranges, 0, searchRange{StatementQuery: query}), fromHeight-1
	}
	return ranges
}

func compareNewestFirst(a, b StatementEntry) int {
	return cmp.Or(cmp.Compare(b.Receipt.Block.Header.Height, a.Receipt.Block.Header.Height), cmp.Compare(b.Receipt.Index, a.Receipt.Index))
}

// searchStatement returns the successful payments that have a key, newest first. With an error, it returns those of the earlier pages.
// missingHeight is 0 unless the search has reached the start of an index that lacks the heights through it.
func (c *Client) searchStatement(
	ctx context.Context, e *endpoint, account protocol.Address, heights BlockRange,
) (entries []StatementEntry, missingHeight uint64, _ error) {
	defer func() { slices.SortFunc(entries, compareNewestFirst) }()
	unread := listSearchRanges(account, heights)
	var earliest Position
	for pageCount, entryCount := 0, 0; len(unread) > 0; pageCount++ {
		if pageCount == maxSearchPageCount || entryCount >= maxSearchEntryCount {
			return entries, 0, nil
		}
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
			return entries, 0, err
		}
		page, err := c.verifyStatement(ctx, e, query.StatementQuery, response)
		if err != nil {
			return entries, 0, err
		}
		for _, entry := range page.Entries {
			if len(entry.MovedLegs) > 0 && !entry.Payment.Key.IsZero() {
				entries = append(entries, entry)
			}
		}
		if earliest.Height = page.EarliestHeight; !page.HasMore || page.Next.Height > query.ToHeight {
			entryCount += query.precedingCount + len(page.Entries)
			continue
		} else if query.From.Height == query.ToHeight {
			entryCount += len(page.Entries)
		} else {
			query.precedingCount += len(page.Entries)
		}
		middleHeight := page.Next.Height + (query.ToHeight-page.Next.Height)/2
		unread = append(unread, searchRange{StatementQuery{Address: account, From: page.Next, ToHeight: middleHeight}, query.precedingCount})
		if middleHeight < query.ToHeight {
			unread = append(unread, searchRange{StatementQuery{Address: account, From: Position{Height: middleHeight + 1}, ToHeight: query.ToHeight}, 0})
		}
	}
	if earliest.Height > heights.From {
		missingHeight = min(earliest.Height-1, heights.To)
	}
	return entries, missingHeight, nil
}
