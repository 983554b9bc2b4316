package snapshot

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/synchronization/download"
	"nerova.example/ledger/protocol"
)

const (
	// minRequestTimeout is the least time that a peer gets to answer.
	minRequestTimeout = 3 * time.Second
	// initialLatency is assumed until a peer has answered.
	initialLatency = 100 * time.Millisecond
	// maxOpenCalls bounds the memory for a peer that never answers. It is far above what a Client has in flight.
	maxOpenCalls = 1024
)

var (
	// ErrNoSource means that every connected peer lacks the data or failed to send it.
	ErrNoSource     = download.ErrNoSource
	errInvalidReply = errors.New("invalid reply")
	errUnanswered   = errors.New("request was not answered")
	errRefused      = fmt.Errorf("%w: the peer refused it", errUnanswered)
)

type peer struct {
	// hasCheckpointBlock is used only by the running query.
	hasCheckpointBlock bool

	key protocol.PublicKey
	// session ends when the peer disconnects.
	session    context.Context
	endSession context.CancelFunc
	// hasSentInvalidData excludes the peer for the rest of its session.
	hasSentInvalidData atomic.Bool
	// calls holds the unanswered requests, oldest first. The mutex of peerSet guards it.
	calls []*call
	// replyDelays holds the latency of the last reply of each type to callPeer, even if it was late. That mutex guards it too.
	replyDelays map[reflect.Type]time.Duration
}

// peerSet matches replies to requests, and serializes the use of the scheduler.
type peerSet struct {
	sender    Sender
	logger    *slog.Logger
	createdAt time.Time
	mutex     sync.Mutex
	peers     map[protocol.PublicKey]*peer
	scheduler download.Scheduler
	// schedulerChanged is closed and replaced to wake the fetches that wait for the request window.
	schedulerChanged chan struct{}
}

func (s *peerSet) readClock() time.Duration { return time.Since(s.createdAt) }

// HandlePeerChange records the start or the end of a session.
func (s *peerSet) HandlePeerChange(key protocol.PublicKey, isConnected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.peers[key]; previous != nil {
		previous.endSession()
		delete(s.peers, key)
		s.scheduler.RemovePeer(key)
	}
	if isConnected {
		added := &peer{key: key, replyDelays: map[reflect.Type]time.Duration{}}
		added.session, added.endSession = context.WithCancel(context.Background())
		s.peers[key] = added
		s.scheduler.AddPeer(key, initialLatency)
	}
}

// HandleMessage delivers a reply without blocking, and ignores any other message.
func (s *peerSet) HandleMessage(from protocol.PublicKey, message wire.SnapshotMessage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sender := s.peers[from]
	if sender == nil {
		return
	}
	if index := slices.IndexFunc(sender.calls, func(c *call) bool { return c.id == message.GetRequestID() }); index >= 0 {
		answered := sender.calls[index]
		sender.calls = slices.Delete(sender.calls, index, index+1)
		if _, isRefusal := message.(wire.SnapshotRefusal); answered.scheduled != nil && !isRefusal {
			s.scheduler.RecordReply(s.readClock(), answered.scheduled)
		} else if answered.scheduled == nil {
			sender.replyDelays[reflect.TypeOf(message)] = time.Since(answered.openedAt)
		}
		answered.reply <- message
	}
}

// ListConnected returns the keys of the connected peers.
func (s *peerSet) ListConnected() (keys []protocol.PublicKey) {
	for _, connected := range s.listPeers() {
		keys = append(keys, connected.key)
	}
	return keys
}

func (s *peerSet) listPeers() (peers []*peer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, connected := range s.peers {
		peers = append(peers, connected)
	}
	return peers
}

// call is a request that awaits its reply.
type call struct {
	id    wire.RequestID
	peer  *peer
	reply chan wire.SnapshotMessage
	// scheduled is nil unless the scheduler has selected the peer.
	scheduled *download.Request
	openedAt  time.Time
}

// openCall requires the mutex. A canceled call stays open, because its late reply shows that the link is not idle.
func (p *peer) openCall(scheduled *download.Request) *call {
	opened := &call{id: wire.RequestID(rand.Uint64()), peer: p, reply: make(chan wire.SnapshotMessage, 1), scheduled: scheduled, openedAt: time.Now()}
	p.calls = append(p.calls[max(0, len(p.calls)+1-maxOpenCalls):], opened)
	return opened
}

// completeCall sends request and waits for a reply of the expected type.
func completeCall[Reply wire.SnapshotMessage](ctx context.Context, sender Sender, opened *call, request wire.Message) (reply Reply, err error) {
	sender.Send(request, opened.peer.key)
	select {
	case message := <-opened.reply:
		if reply, isAnswered := message.(Reply); isAnswered {
			return reply, nil
		}
		return reply, errRefused
	case <-opened.peer.session.Done():
		return reply, errUnanswered
	case <-ctx.Done():
		return reply, context.Cause(ctx)
	}
}

// estimateReplyDelay returns the lower median over the peers that have sent replyType. This node's own
// link delays all of them, whereas neither a stalled peer nor a slow minority affects the result.
func (s *peerSet) estimateReplyDelay(replyType reflect.Type) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var delays []time.Duration
	for _, connected := range s.peers {
		if delay, hasReplied := connected.replyDelays[replyType]; hasReplied {
			delays = append(delays, delay)
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// callPeer is completeCall for a request that only target can answer.
func callPeer[Reply wire.SnapshotMessage](
	ctx context.Context, s *peerSet, target *peer, minTimeout time.Duration, buildRequest func(wire.RequestID) wire.Message,
) (Reply, error) {
	timeout := min(max(minTimeout, 2*s.estimateReplyDelay(reflect.TypeFor[Reply]())), idleTimeout)
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errUnanswered)
	defer cancel()
	s.mutex.Lock()
	opened := target.openCall(nil)
	s.mutex.Unlock()
	reply, err := completeCall[Reply](ctx, s.sender, opened, buildRequest(opened.id))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scheduler.RaiseLatency(target.key, time.Since(opened.openedAt))
	return reply, err
}

func (s *peerSet) excludePeer(excluded *peer, cause error) {
	if !excluded.hasSentInvalidData.Swap(true) {
		s.logger.Warn("rejected snapshot data", "peer", excluded.key, "error", cause)
	}
}
