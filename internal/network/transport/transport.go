// Package transport connects nodes over mutual TLS 1.3, identified by their
// Ed25519 keys, and carries opaque messages on three independent lanes.
//
// Delivery is at most once and in order per lane and priority. Messages may be lost when a
// session ends, and the handler is told of every such end. All connections share one
// sendqueue.Scheduler (uplink.go), whose rate follows the kernel's measurements (sampler.go).
//
// A dial (dial.go) or an accepted connection (accept.go) creates a candidate,
// which collects one connection per lane. Both sides then agree on whether it
// becomes the peer's session (negotiation.go). A single ticker drives failure
// detection (liveness.go) and redialing. standby.go covers two nodes with one key.
// docs/specification/peer-protocol.md has the wire format.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/platform/memorybudget"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
)

var errTransportClosed = errors.New("transport is closed")

// Handler receives a Transport's events. Its methods are called concurrently.
// They may call every method of the Transport except Close.
type Handler interface {
	// HandleMessage runs on the goroutine that reads the peer's lane, and owns
	// payload. Blocking applies backpressure to that lane.
	HandleMessage(from protocol.PublicKey, lane Lane, kind uint8, payload []byte)
	// HandlePeerChange alternates between true and false for each peer. All of
	// a session's messages are handled between its two calls.
	HandlePeerChange(peer protocol.PublicKey, isConnected bool)
	// HandleDuplicateKey reports a peer's claim that it has a responsive session
	// with another process that holds the local key. It repeats at each redial.
	HandleDuplicateKey(reportedBy protocol.PublicKey)
}

// Config holds the arguments of New.
type Config struct {
	Key     votingkey.Key
	Genesis protocol.Hash
	// Capabilities are offered to every peer.
	Capabilities Capabilities
	// Listener must accept TCP connections. Transport.Close closes it.
	Listener net.Listener
	// Logger defaults to slog.Default().
	Logger  *slog.Logger
	Handler Handler
	// Transitions may be nil, which disables offers of transitions in both directions.
	Transitions TransitionExchange
	// Role applies until SetRole.
	Role Role
	// PartnerAddress, unless it is empty, is that of the other node with Key. The Handler knows that node by Key.
	PartnerAddress string
	// FindDelegatedCertificate, unless it or its result is nil, replaces Key in the handshake of a session. It must not block.
	FindDelegatedCertificate func() *tls.Certificate

	// lookUpHost defaults to the system's resolver.
	lookUpHost lookUpFunc
	// computeHeapSize defaults to memorybudget.ComputeHeapSize.
	computeHeapSize func() int64
	// flushTimeout defaults to the constant of that name.
	flushTimeout time.Duration
}

// Transport maintains a session with each admitted peer. It is safe for concurrent use.
type Transport struct {
	publicKey    protocol.PublicKey
	certificate  tls.Certificate
	genesis      protocol.Hash
	processID    randomID
	capabilities Capabilities
	listener     net.Listener
	logger       *slog.Logger
	handler      Handler
	lookUpHost   lookUpFunc
	transitions  TransitionExchange
	offerLimiter *rate.Limiter
	// partnerAddress is Config.PartnerAddress.
	partnerAddress           string
	findDelegatedCertificate func() *tls.Certificate

	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	acceptOnce sync.Once
	handshakes handshakeList
	refusalLog rate.Sometimes
	counters   [LaneCount]laneCounters

	computeHeapSize func() int64
	queueBudget     queueBudget
	uplink          uplink
	flushTimeout    time.Duration

	// mutex is never held during I/O or a call to the handler.
	mutex sync.RWMutex
	peers map[protocol.PublicKey]*peerState
	// sessions holds each session until its end has been reported to the
	// handler, even if its peer was removed. The next one waits for that.
	sessions map[protocol.PublicKey]*session
	// parked holds the sessions that await their activation, oldest first.
	parked   map[protocol.PublicKey][]*session
	role     Role
	isClosed bool
	// timeScale is the length of a tick in units of tickInterval.
	timeScale int
}

// New returns a Transport without peers. Call SetPeers to start connecting.
func New(config Config) (*Transport, error) {
	if config.Key == nil || config.Listener == nil || config.Handler == nil {
		return nil, errors.New("transport configuration requires Key, Listener and Handler")
	}
	certificate, err := CreateCertificate(config.Key)
	if err != nil {
		return nil, err
	}
	t := &Transport{
		publicKey:      config.Key.PublicKey(),
		certificate:    certificate,
		genesis:        config.Genesis,
		processID:      generateID(),
		capabilities:   config.Capabilities,
		listener:       config.Listener,
		logger:         cmp.Or(config.Logger, slog.Default()),
		handler:        config.Handler,
		lookUpHost:     config.lookUpHost,
		transitions:    config.Transitions,
		offerLimiter:   rate.NewLimiter(maxOffersPerSecond, 1),
		refusalLog:     rate.Sometimes{Interval: failureLogInterval},
		peers:          make(map[protocol.PublicKey]*peerState),
		sessions:       make(map[protocol.PublicKey]*session),
		parked:         make(map[protocol.PublicKey][]*session),
		role:           config.Role,
		partnerAddress: config.PartnerAddress,
		timeScale:      1,
		flushTimeout:   cmp.Or(config.flushTimeout, flushTimeout),
	}
	t.findDelegatedCertificate = config.FindDelegatedCertificate
	if t.lookUpHost == nil {
		t.lookUpHost = net.DefaultResolver.LookupHost
	}
	if t.computeHeapSize = config.computeHeapSize; t.computeHeapSize == nil {
		t.computeHeapSize = memorybudget.ComputeHeapSize
	}
	t.queueBudget.setLimits(t.computeHeapSize(), 0)
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	t.uplink.startedAt, t.uplink.samplingRequests = time.Now(), make(chan struct{}, 1)
	t.goroutines.Go(t.runTicker)
	t.goroutines.Go(t.runSampler)
	return t, nil
}

// Send is SendMessage with the lane's default priority.
func (t *Transport) Send(to protocol.PublicKey, lane Lane, kind uint8, payload []byte) bool {
	return t.SendMessage(to, Message{Lane: lane, Kind: kind, Payload: payload, Priority: lane.DefaultPriority()})
}

// SendMessage queues a message without blocking. It returns false, and drops the message, if the peer is
// disconnected, the lane's queue or the budget of all queues is full, or the payload exceeds Lane.MaxPayloadBytes.
func (t *Transport) SendMessage(to protocol.PublicKey, message Message) bool {
	s := t.findOpenSession(to)
	if s != nil && len(message.Payload) <= message.Lane.MaxPayloadBytes() && s.queues[message.Lane].pushMessage(message) {
		return true
	}
	t.counters[message.Lane].dropped.addMessage(message.Payload)
	return false
}

// GetPeerInfo describes the session with a peer, or returns false if it is disconnected.
func (t *Transport) GetPeerInfo(peer protocol.PublicKey) (PeerInfo, bool) {
	s := t.findOpenSession(peer)
	if s == nil {
		return PeerInfo{}, false
	}
	info := s.path.getEstimate()
	info.Capabilities = t.capabilities & s.connections[LaneConsensus].remotePreface.capabilities
	return info, true
}

// Close sends queued messages for at most flushTimeout, closes every connection
// and waits for all calls to the handler to return. The handler must therefore
// not block indefinitely. Further calls do nothing.
func (t *Transport) Close() error {
	t.mutex.Lock()
	wasClosed := t.isClosed
	t.isClosed = true
	t.mutex.Unlock()
	if wasClosed {
		return nil
	}
	err := t.listener.Close()
	var flushes sync.WaitGroup
	for _, s := range t.listSessions() {
		flushes.Go(func() { s.closeGracefully(t.flushTimeout) })
	}
	flushes.Wait()
	t.cancel(errTransportClosed)
	t.goroutines.Wait()
	return err
}

func (t *Transport) findOpenSession(key protocol.PublicKey) *session {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if s := t.sessions[key]; s != nil && s.ctx.Err() == nil {
		return s
	}
	return nil
}

func (t *Transport) listSessions() []*session {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.listSessionsLocked()
}

// listSessionsLocked includes the parked sessions. It requires t.mutex.
func (t *Transport) listSessionsLocked() []*session {
	sessions := slices.Collect(maps.Values(t.sessions))
	for _, parked := range t.parked {
		sessions = append(sessions, parked...)
	}
	return sessions
}

func (t *Transport) runTicker() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for intervalCount := 1; ; intervalCount++ {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
			// A timer wakes its goroutine ahead of the run queue. Yielding makes
			// ticks, and so all timeouts, slow down when the process is overloaded.
			runtime.Gosched()
			t.handleInterval(intervalCount)
		}
	}
}

// handleInterval spreads the work of a tick over its timeScale intervals.
func (t *Transport) handleInterval(intervalCount int) {
	timeScale, sessions := t.getTimeScale(), t.listSessions()
	t.queueBudget.setLimits(t.computeHeapSize(), len(sessions))
	if intervalCount%timeScale == 0 {
		t.queueBudget.closeBlockedSessions(sessions)
	}
	for _, s := range sessions {
		if (intervalCount+int(s.peerKey[0]^t.publicKey[0]))%timeScale == 0 {
			s.checkLiveness()
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if intervalCount%timeScale == 0 {
		t.handshakes.expireEntries()
		t.handshakes.countPeerSources(t.peers)
		for _, p := range t.peers {
			p.dialDelayTicks = max(p.dialDelayTicks-1, 0)
			for _, c := range p.candidates {
				c.timeout.advance()
			}
		}
	}
	if !t.isClosed {
		t.startDueDials()
	}
}
