package snapshot

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// A request times out after minRequestTimeout plus timeoutLatencyFactor times
	// the peer's recent latency, so a slow link is not mistaken for a stall.
	minRequestTimeout    = 3 * time.Second
	maxRequestTimeout    = time.Minute
	timeoutLatencyFactor = 4
	// initialLatency is assumed until a peer has answered.
	initialLatency = 100 * time.Millisecond
	// maxAttemptsPerPeer bounds how often one peer is asked for the same data.
	maxAttemptsPerPeer = 3
	// suspensionDuration is how long after a failure a peer is used only if there is no other.
	suspensionDuration = 30 * time.Second
)

var (
	// ErrNoSource means that every connected peer lacks the data or failed to send it.
	ErrNoSource     = errors.New("no peer supplied the data")
	errInvalidReply = errors.New("invalid reply")
	errUnanswered   = errors.New("request was not answered")
	errRefused      = fmt.Errorf("%w: the peer refused it", errUnanswered)
)

type peer struct {
	// hasCheckpointBlock is used only by the running survey.
	hasCheckpointBlock bool

	key protocol.PublicKey
	// session ends when the peer disconnects.
	session    context.Context
	endSession context.CancelFunc
	// The mutex of peerSet guards the remaining fields.
	replies        map[wire.RequestID]chan wire.SnapshotMessage
	latency        time.Duration
	suspendedUntil time.Time
	// hasSentInvalidData excludes the peer for the rest of its session.
	hasSentInvalidData bool
}

// peerSet matches replies to requests and selects the peer for each request.
type peerSet struct {
	sender Sender
	logger *slog.Logger
	mutex  sync.Mutex
	peers  map[protocol.PublicKey]*peer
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
		added := &peer{key: key, replies: map[wire.RequestID]chan wire.SnapshotMessage{}, latency: initialLatency}
		added.session, added.endSession = context.WithCancel(context.Background())
		s.peers[key] = added
	}
}

// HandleMessage delivers a reply without blocking, and ignores any other message.
func (s *peerSet) HandleMessage(from protocol.PublicKey, message wire.SnapshotMessage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if sender := s.peers[from]; sender != nil {
		select {
		case sender.replies[message.GetRequestID()] <- message:
		default:
		}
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
	id      wire.RequestID
	peer    *peer
	reply   chan wire.SnapshotMessage
	timeout time.Duration
}

// openCall returns a call to the peer that selectPeer returns under the mutex, or nil.
func (s *peerSet) openCall(selectPeer func() *peer) *call {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := selectPeer()
	if target == nil {
		return nil
	}
	opened := &call{
		id: wire.RequestID(rand.Uint64()), peer: target, reply: make(chan wire.SnapshotMessage, 1),
		timeout: min(minRequestTimeout+timeoutLatencyFactor*target.latency, maxRequestTimeout),
	}
	target.replies[opened.id] = opened.reply
	return opened
}

// completeCall sends request and waits for a reply of the expected type.
func completeCall[Reply wire.SnapshotMessage](ctx context.Context, s *peerSet, opened *call, request wire.Message) (reply Reply, err error) {
	startedAt, isAnswered, failure := time.Now(), false, errUnanswered
	s.sender.Send(request, opened.peer.key)
	select {
	case message := <-opened.reply:
		reply, isAnswered = message.(Reply)
		failure = errRefused
	case <-time.After(opened.timeout):
	case <-opened.peer.session.Done():
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(opened.peer.replies, opened.id)
	opened.peer.latency += (time.Since(startedAt) - opened.peer.latency) / 4
	if ctx.Err() != nil || isAnswered {
		return reply, context.Cause(ctx)
	}
	opened.peer.suspendedUntil = time.Now().Add(suspensionDuration)
	return reply, failure
}

// fetch describes one piece of data that any of several peers can supply.
type fetch[Reply wire.SnapshotMessage] struct {
	isSource     func(protocol.PublicKey) bool
	buildRequest func(wire.RequestID) wire.Message
	// accept returns an error that matches errInvalidReply if the peer is at fault.
	accept func(Reply) error
}

// run asks one source after another. It returns ErrNoSource once all have failed.
func (f fetch[Reply]) run(ctx context.Context, s *peerSet) error {
	attemptCounts := map[protocol.PublicKey]int{}
	for {
		opened := s.openCall(func() *peer {
			return s.selectPeer(func(key protocol.PublicKey) bool { return attemptCounts[key] < maxAttemptsPerPeer && f.isSource(key) })
		})
		if opened == nil {
			return ErrNoSource
		}
		attemptCounts[opened.peer.key]++
		reply, err := completeCall[Reply](ctx, s, opened, f.buildRequest(opened.id))
		if err == nil {
			err = f.accept(reply)
		}
		if errors.Is(err, errInvalidReply) {
			s.excludePeer(opened.peer, err)
		} else if !errors.Is(err, errUnanswered) {
			return err
		}
	}
}

// selectPeer returns the source that should answer soonest, or nil. The caller holds the mutex.
func (s *peerSet) selectPeer(isSource func(protocol.PublicKey) bool) (best *peer) {
	var bestDelay time.Duration
	for _, candidate := range s.peers {
		if candidate.hasSentInvalidData || !isSource(candidate.key) {
			continue
		}
		delay := candidate.latency * time.Duration(len(candidate.replies)+1)
		if time.Now().Before(candidate.suspendedUntil) {
			delay += maxRequestTimeout * maxChunksInFlight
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
