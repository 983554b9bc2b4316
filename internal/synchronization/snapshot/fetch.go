package snapshot

import (
	"context"
	"errors"
	"sync"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// A request is hedged to another source after minRequestTimeout plus hedgeLatencyFactor
	// times that source's latency. On a slow local link every source is slow, so none gets it.
	hedgeLatencyFactor = 4
	hedgeCheckInterval = 200 * time.Millisecond
	// idleTimeout is how long no peer may deliver anything before the open requests count as lost.
	idleTimeout = time.Minute
	// maxAttemptsPerPeer bounds how often one peer is asked for the same data.
	maxAttemptsPerPeer = 3
)

// fetch describes one piece of data that any of several peers can supply.
type fetch[Reply wire.SnapshotMessage] struct {
	isSource     func(protocol.PublicKey) bool
	buildRequest func(wire.RequestID) wire.Message
	// accept returns an error that matches errInvalidReply if the peer is at fault.
	accept func(Reply) error
}

// run accepts the first valid reply to any of its requests, however late.
// It returns ErrNoSource once every source has failed.
func (f fetch[Reply]) run(ctx context.Context, s *peerSet) error {
	type outcome struct {
		peer  *peer
		reply Reply
		err   error
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	sent := attempts{isSource: f.isSource, counts: map[protocol.PublicKey]int{}}
	for {
		opened, err := sent.openNextCall(s)
		if err != nil {
			return err
		}
		if opened != nil {
			request := f.buildRequest(opened.id)
			calls.Go(func() {
				reply, err := completeCall[Reply](ctx, s, opened, request)
				select {
				case outcomes <- outcome{opened.peer, reply, err}:
				case <-ctx.Done():
				}
			})
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(hedgeCheckInterval):
		case received := <-outcomes:
			sent.openCount--
			if err = received.err; err == nil {
				err = f.accept(received.reply)
			}
			if errors.Is(err, errInvalidReply) {
				s.excludePeer(received.peer, err)
			} else if !errors.Is(err, errUnanswered) {
				s.recordDelivery()
				return err
			}
		}
	}
}

// attempts holds the requests of one fetch.
type attempts struct {
	isSource   func(protocol.PublicKey) bool
	counts     map[protocol.PublicKey]int
	openCount  int
	lastSentAt time.Time
}

// openNextCall returns a call without a timeout, or nil if the open ones suffice for now.
func (a *attempts) openNextCall(s *peerSet) (*call, error) {
	var isRequired bool
	opened := s.openCall(func() *peer {
		elapsed := time.Since(a.lastSentAt)
		isRequired = a.openCount == 0 || min(elapsed, time.Since(s.deliveredAt)) >= idleTimeout
		return s.selectPeer(func(candidate *peer) bool {
			return a.counts[candidate.key] < maxAttemptsPerPeer && a.isSource(candidate.key) &&
				(isRequired || elapsed >= time.Duration(a.openCount)*(minRequestTimeout+hedgeLatencyFactor*candidate.estimateLatency()))
		})
	})
	switch {
	case opened != nil:
		a.counts[opened.peer.key]++
		a.openCount, a.lastSentAt = a.openCount+1, time.Now()
	case isRequired:
		return nil, ErrNoSource
	}
	return opened, nil
}
