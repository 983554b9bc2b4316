package snapshot

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/synchronization/download"
	"nerova.example/ledger/protocol"
)

const (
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
		*call
		message Reply
		err     error
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	var item download.Item
	defer s.updateScheduler(item.CancelRequests)
	for ctx.Err() == nil {
		opened, schedulerChanged, err := s.openNextCall(&item, f.isSource)
		if err != nil {
			return err
		}
		if opened != nil {
			request := f.buildRequest(opened.id)
			calls.Go(func() {
				reply, err := completeCall[Reply](ctx, s.sender, opened, request)
				select {
				case outcomes <- outcome{opened, reply, err}:
				case <-ctx.Done():
				}
			})
		}
		select {
		case <-ctx.Done():
		case <-schedulerChanged:
		case <-time.After(hedgeCheckInterval):
		case received := <-outcomes:
			if received.err != nil {
				s.updateScheduler(func(now time.Duration) { received.scheduled.RecordFailure(now) })
				continue
			}
			s.updateScheduler(func(now time.Duration) { received.scheduled.Close(now) })
			if err := f.accept(received.message); errors.Is(err, errInvalidReply) {
				s.excludePeer(received.peer, err)
			} else {
				s.updateScheduler(received.scheduled.RecordValidReply)
				return err
			}
		}
	}
	return context.Cause(ctx)
}

func (s *peerSet) updateScheduler(update func(now time.Duration)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(s.readClock())
	close(s.schedulerChanged)
	s.schedulerChanged = make(chan struct{})
}

// openNextCall returns no call if item must wait, and the channel that the next updateScheduler closes.
func (s *peerSet) openNextCall(item *download.Item, isSource func(protocol.PublicKey) bool) (*call, <-chan struct{}, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request, err := s.scheduler.PlanRequest(s.readClock(), item, download.Policy{
		IsSource: func(key protocol.PublicKey) bool {
			return s.peers[key] != nil && !s.peers[key].hasSentInvalidData.Load() && isSource(key)
		},
		HedgeDelay: minRequestTimeout, IdleTimeout: idleTimeout, MaxRequestsPerPeer: math.MaxInt, MaxAttemptsPerPeer: maxAttemptsPerPeer,
		UsesWindow: true,
	})
	if request == nil {
		return nil, s.schedulerChanged, err
	}
	return s.peers[request.Peer].openCall(request), s.schedulerChanged, nil
}
