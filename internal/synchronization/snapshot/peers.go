package snapshot

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// minRequestTimeout is the least time that a peer gets to answer.
	minRequestTimeout = 3 * time.Second
	// initialLatency is assumed until a peer has answered.
	initialLatency = 100 * time.Millisecond
	// suspensionDuration is how long after a failure a peer is used only if there is no other.
	suspensionDuration = 30 * time.Second
	// suspensionPenalty exceeds the expected delay of any peer that is not suspended.
	suspensionPenalty = 24 * time.Hour
)

var (
	// ErrNoSource means that every connected peer lacks the data or failed to send it.
	ErrNoSource     = errors.New("no peer supplied the data")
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
	// The mutex of peerSet guards the remaining fields.
	calls          map[wire.RequestID]*call
	latency        time.Duration
	suspendedUntil time.Time
	// canceledCalls are the last requests whose replies may still arrive but are no longer needed.
	canceledCalls []*call
	// hasSentInvalidData excludes the peer for the rest of its session.
	hasSentInvalidData bool
}

// estimateLatency also counts the age of the open calls. The caller holds the mutex of peerSet.
func (p *peer) estimateLatency() time.Duration {
	latency := p.latency
	for _, opened := range p.calls {
		latency = max(latency, time.Since(opened.startedAt))
	}
	return latency
}

func (p *peer) recordCancellation(canceled *call) {
	if p.canceledCalls = append(p.canceledCalls, canceled); len(p.canceledCalls) > maxChunksInFlight {
		p.canceledCalls = p.canceledCalls[1:]
	}
}

// peerSet matches replies to requests and selects the peer for each request.
type peerSet struct {
	sender Sender
	logger *slog.Logger
	mutex  sync.Mutex
	peers  map[protocol.PublicKey]*peer
	// deliveredAt is when a fetch last completed or the reply to a canceled request arrived.
	deliveredAt time.Time
}

// HandlePeerChange records the start or the end of a session.
func (s *peerSet) HandlePeerChange(key protocol.PublicKey, isConnected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.peers[key]; previous != nil {
		previous.endSession()
		delete(s.peers, key)
	}
	if isConnected {
		added := &peer{key: key, calls: map[wire.RequestID]*call{}, latency: initialLatency}
		added.session, added.endSession = context.WithCancel(context.Background())
		s.peers[key] = added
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
	if opened := sender.calls[message.GetRequestID()]; opened != nil {
		select {
		case opened.reply <- message:
		default:
		}
	} else if index := slices.IndexFunc(sender.canceledCalls, func(c *call) bool { return c.id == message.GetRequestID() }); index >= 0 {
		sender.latency = max(sender.latency, time.Since(sender.canceledCalls[index].startedAt))
		// The link is not idle: the replies to the open requests may be queued behind this one.
		sender.canceledCalls, s.deliveredAt = slices.Delete(sender.canceledCalls, index, index+1), time.Now()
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
	id        wire.RequestID
	peer      *peer
	reply     chan wire.SnapshotMessage
	startedAt time.Time
	// timeout is nil if the call stays open until its context ends.
	timeout <-chan time.Time
}

// openCall returns a call to the peer that selectPeer returns under the mutex, or nil.
func (s *peerSet) openCall(selectPeer func() *peer) *call {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := selectPeer()
	if target == nil {
		return nil
	}
	opened := &call{id: wire.RequestID(rand.Uint64()), peer: target, reply: make(chan wire.SnapshotMessage, 1), startedAt: time.Now()}
	target.calls[opened.id] = opened
	return opened
}

// completeCall sends request and waits for a reply of the expected type.
func completeCall[Reply wire.SnapshotMessage](ctx context.Context, s *peerSet, opened *call, request wire.Message) (reply Reply, err error) {
	isAnswered, failure := false, errUnanswered
	s.sender.Send(request, opened.peer.key)
	select {
	case message := <-opened.reply:
		reply, isAnswered = message.(Reply)
		failure = errRefused
	case <-opened.timeout:
	case <-opened.peer.session.Done():
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(opened.peer.calls, opened.id)
	if !isAnswered && ctx.Err() != nil {
		opened.peer.recordCancellation(opened)
	}
	// The estimate rises at once, and falls only with replies that are as large as the next ones.
	elapsed := time.Since(opened.startedAt)
	if _, isQuery := request.(wire.SnapshotQuery); isAnswered && !isQuery {
		opened.peer.latency += (elapsed - opened.peer.latency) / 4
	}
	opened.peer.latency = max(opened.peer.latency, elapsed)
	if !isAnswered && (ctx.Err() == nil || elapsed >= minRequestTimeout) {
		opened.peer.suspendedUntil = time.Now().Add(suspensionDuration)
	}
	if ctx.Err() != nil || isAnswered {
		return reply, context.Cause(ctx)
	}
	return reply, failure
}

func (s *peerSet) recordDelivery() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deliveredAt = time.Now()
}

// selectPeer returns the source that should answer soonest, or nil. The caller holds the mutex.
func (s *peerSet) selectPeer(isSource func(*peer) bool) (best *peer) {
	var bestDelay time.Duration
	for _, candidate := range s.peers {
		if candidate.hasSentInvalidData || !isSource(candidate) {
			continue
		}
		delay := candidate.estimateLatency() * time.Duration(len(candidate.calls)+1)
		if time.Now().Before(candidate.suspendedUntil) {
			delay += suspensionPenalty
		}
		if best == nil || delay < bestDelay {
			best, bestDelay = candidate, delay
		}
	}
	return best
}

func (s *peerSet) excludePeer(excluded *peer, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !excluded.hasSentInvalidData {
		excluded.hasSentInvalidData = true
		s.logger.Warn("rejected snapshot data", "peer", excluded.key, "error", cause)
	}
}
