// Package download selects the peer for each request of a block, a chunk or a record,
// and decides when to repeat it. It performs no I/O and reads no clock.
// journal/download-scheduler.md gives the reasons for its policy.
package download

import (
	"errors"
	"slices"
	"time"

	"nerova.example/ledger/protocol"
)

const (
	// A request is hedged to another peer after Policy.HedgeDelay plus hedgeLatencyFactor times
	// that peer's latency. On a slow local link every peer is slow, so none gets it.
	hedgeLatencyFactor = 4
	// One failure of a peer is forgotten with each valid reply, and after each failureLifetime.
	failureLifetime = 30 * time.Second
	maxFailureCount = 16
)

// ErrNoSource means that an item needs another request, and no peer can take one.
var ErrNoSource = errors.New("no peer supplied the data")

// Policy holds the limits for one item.
type Policy struct {
	// IsSource reports whether a peer claims to hold the item.
	IsSource func(protocol.PublicKey) bool
	// HedgeDelay is the least time for which each open request postpones the next.
	HedgeDelay time.Duration
	// IdleTimeout is how long no peer may deliver anything before the open requests count as lost.
	IdleTimeout time.Duration
	// MaxRequestsPerPeer bounds a peer's requests for all items, without the overdue ones.
	MaxRequestsPerPeer int
	// MaxAttemptsPerPeer bounds how often one peer is asked for the item.
	MaxAttemptsPerPeer int
	// UsesWindow makes an item without an open request wait until the link has capacity for its reply.
	UsesWindow bool
}

// Request asks the caller to send a request to Peer. Its reply is accepted however late it arrives.
type Request struct {
	Peer   protocol.PublicKey
	source *source
	sentAt time.Duration
	// sequence counts the requests to the peer, and attemptCount those for the item.
	sequence, attemptCount int
	// isOverdue means that a later request for the item exists.
	isOverdue bool
}

// Item holds the last request to each peer for one piece of data. The zero value has none.
type Item struct{ requests []*Request }

// FindRequest returns the last request to peer, or nil.
func (i *Item) FindRequest(peer protocol.PublicKey) *Request {
	if index := slices.IndexFunc(i.requests, func(r *Request) bool { return r.Peer == peer }); index >= 0 {
		return i.requests[index]
	}
	return nil
}

type source struct {
	key protocol.PublicKey
	// open holds the unanswered requests, oldest first.
	open                           []*Request
	lastSequence, answeredSequence int
	// latency rises at once, and falls as a moving average.
	latency time.Duration
	// failuresExpireAt is when the failure count reaches zero.
	failuresExpireAt time.Duration
}

// Scheduler scores the peers. The zero value has none. It is not safe for concurrent use.
type Scheduler struct {
	sources     []*source
	deliveredAt time.Duration
	window      requestWindow
}

// AddPeer adds a peer that the Scheduler lacks. latency is the first estimate of its response time.
func (s *Scheduler) AddPeer(key protocol.PublicKey, latency time.Duration) {
	s.sources = append(s.sources, &source{key: key, latency: latency})
}

// RemovePeer forgets a peer. The caller still reports the failure of its open requests.
func (s *Scheduler) RemovePeer(key protocol.PublicKey) {
	s.sources = slices.DeleteFunc(s.sources, func(peer *source) bool { return peer.key == key })
}

// RaiseLatency records the response time of a message that is smaller than an item.
func (s *Scheduler) RaiseLatency(key protocol.PublicKey, latency time.Duration) {
	for _, peer := range s.sources {
		if peer.key == key {
			peer.latency = max(peer.latency, latency)
		}
	}
}

// PlanRequest returns the next request for item, or nil if the open ones suffice for now or the window is full.
func (s *Scheduler) PlanRequest(now time.Duration, item *Item, policy Policy) (*Request, error) {
	var open []*Request
	for _, request := range item.requests {
		if !policy.IsSource(request.Peer) {
			request.RecordFailure(now)
		} else if slices.Contains(request.source.open, request) {
			open = append(open, request)
		}
	}
	var age time.Duration
	if len(open) > 0 {
		age = now - open[len(open)-1].sentAt
	}
	isIdle := now-s.deliveredAt >= policy.IdleTimeout
	if isIdle {
		s.expireRequests(now, policy.IdleTimeout)
	}
	isRequired := len(open) == 0 || (isIdle && age >= policy.IdleTimeout)
	if !isRequired && age < policy.HedgeDelay {
		return nil, nil
	}
	peer := s.selectSource(now, policy.MaxRequestsPerPeer, func(peer *source) bool {
		if !isRequired && age < time.Duration(len(open))*(policy.HedgeDelay+hedgeLatencyFactor*peer.estimateLatency(now)) {
			return false
		}
		previous := item.FindRequest(peer.key)
		return policy.IsSource(peer.key) && (previous == nil || previous.attemptCount < policy.MaxAttemptsPerPeer)
	})
	if peer == nil && isRequired {
		return nil, ErrNoSource
	} else if peer == nil || (policy.UsesWindow && len(open) == 0 && s.isWindowFull(now)) {
		return nil, nil
	}
	for _, request := range open {
		request.markOverdue(now)
	}
	return item.addRequest(now, peer), nil
}

func (s *Scheduler) isWindowFull(now time.Duration) bool {
	awaitedCount := 0
	for _, peer := range s.sources {
		awaitedCount += peer.countAwaited()
	}
	return awaitedCount >= s.window.computeSize(now)
}

// expireRequests covers all items, because lost requests for later ones would keep their peers busy.
func (s *Scheduler) expireRequests(now, timeout time.Duration) {
	for _, peer := range s.sources {
		for _, request := range peer.open {
			if now-request.sentAt >= timeout {
				request.markOverdue(now)
			}
		}
	}
}

// selectSource returns the peer that should deliver soonest among the eligible
// ones with the fewest failures, or nil if there is none or all of those are busy.
func (s *Scheduler) selectSource(now time.Duration, maxRequestCount int, isEligible func(*source) bool) (best *source) {
	minFailureCount, bestDelay := maxFailureCount, time.Duration(0)
	for _, peer := range s.sources {
		failureCount := int((max(peer.failuresExpireAt-now, 0) + failureLifetime - 1) / failureLifetime)
		if failureCount > minFailureCount || !isEligible(peer) {
			continue
		}
		if failureCount < minFailureCount {
			best, minFailureCount = nil, failureCount
		}
		delay := (peer.estimateLatency(now) + time.Millisecond) * time.Duration(len(peer.open)+1)
		if peer.countAwaited() < maxRequestCount && (best == nil || delay < bestDelay) {
			best, bestDelay = peer, delay
		}
	}
	return best
}

func (p *source) estimateLatency(now time.Duration) time.Duration {
	latency := p.latency
	for _, request := range p.open {
		latency = max(latency, request.computeMinLatency(now))
	}
	return latency
}

// computeMinLatency is zero if the peer has answered a later request, because this one is then lost and not slow.
func (r *Request) computeMinLatency(now time.Duration) time.Duration {
	if r.sequence <= r.source.answeredSequence {
		return 0
	}
	return now - r.sentAt
}

func (p *source) countAwaited() (count int) {
	for _, request := range p.open {
		if !request.isOverdue {
			count++
		}
	}
	return count
}

func (p *source) addFailures(now time.Duration, count int) {
	p.failuresExpireAt = min(max(p.failuresExpireAt, now)+time.Duration(count)*failureLifetime, now+maxFailureCount*failureLifetime)
}

func (i *Item) addRequest(now time.Duration, peer *source) *Request {
	peer.lastSequence++
	request := &Request{Peer: peer.key, source: peer, sentAt: now, sequence: peer.lastSequence, attemptCount: 1}
	if previous := i.FindRequest(peer.key); previous != nil {
		previous.Close(now)
		request.attemptCount += previous.attemptCount
		i.requests = slices.DeleteFunc(i.requests, func(r *Request) bool { return r == previous })
	}
	i.requests, peer.open = append(i.requests, request), append(peer.open, request)
	return request
}

// CancelRequests closes the requests of an item that is no longer needed.
func (i *Item) CancelRequests(now time.Duration) {
	for _, request := range i.requests {
		request.Close(now)
	}
}

// RecordReply records the first reply to request, even a closed one: other replies may have been queued behind it.
func (s *Scheduler) RecordReply(now time.Duration, request *Request) {
	peer, elapsed := request.source, now-request.sentAt
	peer.answeredSequence = max(peer.answeredSequence, request.sequence)
	peer.latency, s.deliveredAt = max(elapsed, peer.latency+(elapsed-peer.latency)/4), now
	s.window.recordReply(now)
}

// RecordFailure records that the peer refused the request or disconnected, unless the request is closed.
func (r *Request) RecordFailure(now time.Duration) (wasOpen bool) {
	if wasOpen = r.Close(now); wasOpen {
		r.markOverdue(now)
	}
	return wasOpen
}

// RecordValidReply records that the reply passed verification.
func (r *Request) RecordValidReply(now time.Duration) { r.source.addFailures(now, -1) }

// RecordInvalidReply makes the peer the last choice.
func (r *Request) RecordInvalidReply(now time.Duration) { r.source.addFailures(now, maxFailureCount) }

func (r *Request) markOverdue(now time.Duration) {
	if !r.isOverdue {
		r.isOverdue = true
		r.source.addFailures(now, 1)
	}
}

// Close ends the wait for the reply.
func (r *Request) Close(now time.Duration) (wasOpen bool) {
	index := slices.Index(r.source.open, r)
	if index >= 0 {
		r.source.open, r.source.latency = slices.Delete(r.source.open, index, index+1), max(r.source.latency, r.computeMinLatency(now))
	}
	return index >= 0
}
