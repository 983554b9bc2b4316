package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
)

// Limits of an EventQuery.
const (
	DefaultEventCount = 1000
	MaxEventCount     = 50_000
	MaxEventWait      = time.Minute
)

const (
	// maxCachedEvents take about 60 MB.
	maxCachedEvents = 100_000
	maxFeedReaders  = 1024
	// feedIdleTimeout without a reader stops the download of blocks.
	feedIdleTimeout = 2 * MaxEventWait
	// maxCopyLead bounds the wait for the block of a cursor, beyond the current one.
	maxCopyLead = 2 * time.Second
	// historyPageTime ends a page of past blocks that has advanced, so that its reader can store the progress.
	historyPageTime = 2 * time.Second
)

// EventQuery selects a page of the feed.
type EventQuery struct {
	// From is the first position. The zero value selects the block after the latest one.
	From Cursor
	// Accounts defaults to every account that the caller may use.
	Accounts []protocol.Address
	// Types defaults to all.
	Types []EventType
	// MaxCount defaults to DefaultEventCount.
	MaxCount int
	// Wait is how long the call waits for a first event.
	Wait time.Duration
}

// eventFilter is the validated form of an EventQuery.
type eventFilter struct {
	accounts map[protocol.Address]bool
	types    []EventType
	maxCount int
}

// EventPage has every selected event from EventQuery.From up to Next, in the order of execution.
type EventPage struct {
	Events []Event `json:"events"`
	Next   Cursor  `json:"next_cursor"`
	// HasMore means that the page ends before the latest block.
	HasMore bool `json:"has_more"`
}

// addEvents appends those of events that are selected and not before p.Next, and then advances to next. It reports whether the page is full.
func (p *EventPage) addEvents(events []*Event, next Cursor, filter eventFilter) (isFull bool) {
	first, isFound := slices.BinarySearchFunc(events, p.Next, func(event *Event, cursor Cursor) int { return event.Cursor.Compare(cursor) })
	if isFound {
		first++ // The cursor of an event is the position after it.
	}
	for index := first; index < len(events); index++ {
		if !filter.accounts[events[index].Account] || len(filter.types) > 0 && !slices.Contains(filter.types, events[index].Type) {
			continue
		} else if len(p.Events) == filter.maxCount {
			return true
		}
		p.Events, p.Next = append(p.Events, *events[index]), events[index].Cursor
	}
	if next.Compare(p.Next) > 0 {
		p.Next = next
	}
	return false
}

// feed caches the latest events, so that the readers at the end of the chain share one stream of blocks.
type feed struct {
	mutex sync.RWMutex
	// run is nil while no stream is running.
	run *feedRun
}

// feedRun is the state of one stream. feed.mutex guards it.
type feedRun struct {
	// events has every event from start up to next. An element is never modified, so readers can keep a slice.
	events      []*Event
	start, next Cursor
	// reservedHolds has the holds that events has reserved and not ended.
	reservedHolds map[holdKey]*hold.Hold
	readAt        time.Time
	// changed is closed and replaced with each batch. After the last one, err is set.
	changed chan struct{}
	err     error
}

type holdKey struct {
	payer protocol.Address
	id    string
}

func newHoldKey(payer protocol.Address, id string) holdKey {
	return holdKey{payer, strings.ToLower(id)}
}

// findReservedHold may return a hold that has just ended. The ledger compares all its terms, and decides.
func (f *feed) findReservedHold(payer protocol.Address, id string) (_ hold.Hold, isFound bool) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.run != nil {
		if terms := f.run.reservedHolds[newHoldKey(payer, id)]; terms != nil && terms.ID == id {
			return *terms, true
		}
	}
	return hold.Hold{}, false
}

func (r *feedRun) addBatch(events []*Event, next Cursor) {
	for _, event := range events {
		if event.Type == EventHoldReserved {
			r.reservedHolds[newHoldKey(event.Payer, event.PaymentID)] = event.terms
		} else if event.terms != nil {
			delete(r.reservedHolds, newHoldKey(event.Payer, event.PaymentID))
		}
	}
	// The latest batch stays whole, or its readers would all download it again.
	excess := min(len(r.events), max(0, len(r.events)+len(events)-maxCachedEvents))
	for _, event := range r.events[:excess] {
		if r.start = event.Cursor; event.Type == EventHoldReserved {
			delete(r.reservedHolds, newHoldKey(event.Payer, event.PaymentID))
		}
	}
	r.events, r.next = append(r.events[excess:], events...), next
	close(r.changed)
	r.changed = make(chan struct{})
}

// joinFeed returns the running stream, or starts one after height.
func (s *Service) joinFeed(height uint64) *feedRun {
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	if s.feed.run == nil {
		start := Cursor{Height: height + 1}
		s.feed.run = &feedRun{start: start, next: start, reservedHolds: map[holdKey]*hold.Hold{}, changed: make(chan struct{})}
		go s.runFeed(s.feed.run, start)
	}
	s.feed.run.readAt = time.Now()
	return s.feed.run
}

func (s *Service) runFeed(run *feedRun, start Cursor) {
	err := s.streamEvents(s.ctx, start, 0, func(events []*Event, next Cursor) bool {
		s.feed.mutex.Lock()
		defer s.feed.mutex.Unlock()
		run.addBatch(events, next)
		if time.Since(run.readAt) > feedIdleTimeout {
			s.feed.run = nil
		}
		return s.feed.run == run
	})
	s.feed.mutex.Lock()
	defer s.feed.mutex.Unlock()
	if s.feed.run == run {
		s.feed.run = nil
	}
	run.err = cmp.Or(err, errors.New("the stream of blocks has stopped"))
	close(run.changed)
}

// streamEvents passes visit the events before each position next, until it returns false. With a toHeight of 0, it follows the chain.
func (s *Service) streamEvents(ctx context.Context, from Cursor, toHeight uint64, visit func(events []*Event, next Cursor) bool) error {
	query := client.EntryQuery{
		Accounts: map[protocol.Address]bool{}, From: client.Position{Height: from.Height, Index: from.Index}, ToHeight: toHeight, UsesIndex: s.config.UsesIndex,
	}
	for account := range s.config.Accounts {
		query.Accounts[account] = true
	}
	for batch, err := range s.ledger.StreamEntries(ctx, query) {
		var events []*Event
		if err == nil {
			events, err = s.convertEntries(ctx, batch.Entries)
		}
		if err != nil || !visit(events, Cursor{Height: batch.Next.Height, Index: batch.Next.Index}) {
			return err
		}
	}
	return nil
}

// convertEntries uses every core, because a payee cannot settle a hold before it has the event.
func (s *Service) convertEntries(ctx context.Context, entries []client.StatementEntry) (events []*Event, _ error) {
	const minChunkSize = 256
	eventsByEntry := make([][]Event, len(entries))
	err := parallel.ForEachRange(len(entries), minChunkSize, func(start, end int) (err error) {
		for index := start; index < end && err == nil; index++ {
			eventsByEntry[index], err = s.appendEvents(ctx, nil, &entries[index])
		}
		return err
	})
	for _, converted := range eventsByEntry {
		for index := range converted {
			events = append(events, &converted[index])
		}
	}
	return events, err
}

// ReadEvents returns the next page of the feed, which is the same at every copy. A page may be empty.
// If no listed node has the block of query.From any more, the error has CodePruned.
func (s *Service) ReadEvents(ctx context.Context, query EventQuery) (EventPage, error) {
	filter, err := s.buildFilter(ctx, query)
	if err != nil {
		return EventPage{}, err
	}
	if err := acquireSlot(&s.feedReaderCount, maxFeedReaders, "reads of events"); err != nil {
		return EventPage{}, err
	}
	defer s.feedReaderCount.Add(-1)
	head, err := runCall(ctx, s, func(ctx context.Context) (protocol.Header, error) { return s.waitForCursor(ctx, query.From) })
	if err != nil {
		return EventPage{}, err
	}
	page, run := EventPage{Events: []Event{}, Next: cmp.Or(query.From, Cursor{Height: head.Height + 1})}, s.joinFeed(head.Height)
	waitContext, cancel := context.WithTimeout(ctx, query.Wait)
	defer cancel()
	for {
		s.feed.mutex.RLock()
		cached := *run
		s.feed.mutex.RUnlock()
		if cached.err != nil && page.Next.Height > cached.next.Height {
			// The shared stream has failed before this reader's position, whose block need not be pruned.
			return EventPage{}, NewError(CodeUnavailable, "the stream of blocks has failed at height %d: %v", cached.next.Height, cached.err)
		}
		if cached.err != nil {
			return EventPage{}, ConvertError(cached.err)
		} else if page.Next.Compare(cached.start) < 0 {
			if page, err = s.readPastEvents(ctx, page, cached.start.Height, filter); err != nil || page.HasMore {
				return page, err
			}
			continue
		}
		isFull := page.addEvents(cached.events, cached.next, filter)
		if page.HasMore = isFull || page.Next.Height <= head.Height; len(page.Events) > 0 {
			return page, nil
		}
		select {
		case <-cached.changed:
		case <-waitContext.Done():
			return page, nil
		}
	}
}

func (s *Service) buildFilter(ctx context.Context, query EventQuery) (eventFilter, error) {
	if query.MaxCount = cmp.Or(query.MaxCount, DefaultEventCount); query.MaxCount < 1 || query.MaxCount > MaxEventCount {
		return eventFilter{}, NewError(CodeInvalidRequest, "limit is %d, expected 1 to %d", query.MaxCount, MaxEventCount)
	} else if query.Wait < 0 || query.Wait > MaxEventWait {
		return eventFilter{}, NewError(CodeInvalidRequest, "the wait is %s, expected at most %s", query.Wait, MaxEventWait)
	} else if len(query.Accounts) == 0 {
		query.Accounts = s.ListAccounts(ctx)
	}
	accounts := map[protocol.Address]bool{}
	for _, account := range query.Accounts {
		if err := s.checkAccount(ctx, "account", account); err != nil {
			return eventFilter{}, err
		}
		accounts[account] = true
	}
	for _, eventType := range query.Types {
		if !slices.Contains(eventTypes, eventType) {
			return eventFilter{}, NewError(CodeInvalidRequest, "types has %.40q, expected only %s", eventType, eventTypes)
		}
	}
	return eventFilter{accounts, query.Types, query.MaxCount}, nil
}

// waitForCursor returns the latest header. It refuses a cursor that no copy can have issued, whose reader would silently miss events.
func (s *Service) waitForCursor(ctx context.Context, cursor Cursor) (protocol.Header, error) {
	head, err := s.head.waitForHeader(ctx, func(protocol.Header) bool { return true })
	if err == nil && cursor.Height > head.Height+1 {
		if head, err = s.waitForCurrentBlock(ctx); err == nil && cursor.Height > head.Height+1 {
			// Another copy may be several short blocks ahead.
			graceContext, cancel := context.WithTimeout(ctx, maxCopyLead)
			defer cancel()
			if head, err = s.head.waitForHeader(graceContext, func(head protocol.Header) bool { return cursor.Height <= head.Height+1 }); err != nil {
				return head, NewError(CodeInvalidRequest, "cursor is at height %d, but the chain ends at height %d", cursor.Height, head.Height)
			}
		}
	}
	return head, err
}

// readPastEvents extends page from the nodes' blocks up to cacheHeight, at which the cache begins. It sets HasMore unless it gets there.
func (s *Service) readPastEvents(ctx context.Context, page EventPage, cacheHeight uint64, filter eventFilter) (EventPage, error) {
	if err := acquireSlot(&s.historyReadCount, maxHistoryReads, "reads of past blocks"); err != nil {
		return EventPage{}, err
	}
	defer s.historyReadCount.Add(-1)
	return runCall(ctx, s, func(ctx context.Context) (EventPage, error) {
		startedAt, toHeight := time.Now(), max(page.Next.Height, cacheHeight-1)
		err := s.streamEvents(ctx, page.Next, toHeight, func(events []*Event, next Cursor) bool {
			page.HasMore = page.addEvents(events, next, filter) || time.Since(startedAt) > historyPageTime
			return !page.HasMore
		})
		return page, err
	})
}
