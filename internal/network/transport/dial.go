package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// redialTicks separates dials to an unreachable peer. They overlap, because
	// the kernel retransmits a lost SYN only after a second or more.
	redialTicks = 2
	// slowRedialTicks applies after the peer has responded, so also after a refusal.
	slowRedialTicks = 2 * ticksPerSecond
	// maxDialsPerInterval, less the negotiations in progress, limits new dials. The
	// remaining peers wait for a later tickInterval. A network of 150 is dialed at once.
	maxDialsPerInterval = 160
	// A large network takes seconds to dial anyway, and a lower limit leaves CPU time for catching up.
	maxLargeDialsPerInterval = 64
	// connectDuration exceeds the round trip to any reachable host.
	connectDuration = time.Second
	// Peers that never finish negotiating must not stop all dials to the others.
	minDialsPerInterval = 8
	// maxStoppedDialsPerInterval limits the dials to stopped peers, which dial this node when they
	// start. Behind a proxy each costs half a TLS handshake, just when the quorum needs every core.
	maxStoppedDialsPerInterval = 4
	// With fewer than minPostponingPeerCount peers, duplicate handshakes cost too little to delay a dial for.
	minPostponingPeerCount = 32
	maxPostponedDialAge    = 3 * time.Second
)

// startDueDials requires t.mutex. The peers that were dialed least recently go first.
func (t *Transport) startDueDials() {
	maxCount := maxDialsPerInterval
	if t.timeScale > 1 {
		maxCount = maxLargeDialsPerInterval
	}
	remainingCount := max(1, minDialsPerInterval/t.timeScale, maxCount-t.countNegotiations())
	var due, stopped []*peerState
	stoppedCount := 0
	for _, p := range t.peers {
		if p.isStopped {
			stoppedCount++
		}
		switch {
		case !t.isDialDue(p):
		case p.isStopped:
			stopped = append(stopped, p)
		default:
			due = append(due, p)
		}
	}
	for _, peers := range [...][]*peerState{due, stopped} {
		slices.SortFunc(peers, func(a, b *peerState) int { return cmp.Compare(a.dialedAt, b.dialedAt) })
	}
	// After a firewall has reset the sessions of a large network, both ends seem stopped. No quorum then needs the CPU time.
	if t.timeScale == 1 || 3*stoppedCount <= len(t.peers) {
		stopped = stopped[:min(len(stopped), max(1, maxStoppedDialsPerInterval/t.timeScale))]
	}
	due = append(due, stopped...)
	for _, p := range due[:min(len(due), remainingCount)] {
		c, address, isRetry := t.startCandidate(p, generateID(), true), p.selectNode(), p.hasDialed
		p.dialDelayTicks, p.hasDialed, p.dialedAt = redialTicks, true, getTimestamp()
		t.goroutines.Go(func() {
			if err := t.dialLanes(c, address, isRetry); err != nil {
				c.cancel(err)
			}
		})
	}
}

// countNegotiations includes unauthenticated handshakes only in a large network, where bounding their
// work matters more than the fastest end of a partition. A dial that the host has not accepted
// within connectDuration costs no work, and must not keep the reachable peers waiting.
func (t *Transport) countNegotiations() (count int) {
	for _, p := range t.peers {
		for _, c := range p.candidates {
			if c.isAuthenticated || t.timeScale > 1 && (c.isAccepted.Load() || p.dialedAt.getElapsed() < connectDuration) {
				count++
				break
			}
		}
	}
	return count
}

// postponeDialIfStopped requires t.mutex. A starting peer dials every node, and their redials would double its
// handshakes while it catches up. An unauthenticated ClientHello may cause this call, so the total delay is bounded.
func (t *Transport) postponeDialIfStopped(p *peerState) {
	if p.isStopped && len(t.peers) >= minPostponingPeerCount && p.dialedAt.getElapsed() < maxPostponedDialAge {
		p.dialDelayTicks = slowRedialTicks
	}
}

func (t *Transport) isDialDue(p *peerState) bool {
	// A follower has one session with the key, which belongs to the active node unless the follower chooses otherwise.
	if p.address == "" || p.dialDelayTicks > 0 || (t.role == RoleStandby && !p.isValidator && p.key != t.publicKey) {
		return false
	}
	s := t.sessions[p.key]
	return (s == nil || s.liveness.stalledTicks.Load() > 0) && !slices.ContainsFunc(t.parked[p.key], (*session).leadsToActiveNode)
}

// dialLanes opens all lanes concurrently. A retry waits for the first TLS
// handshake before it opens the others, so an unreachable peer costs one connection.
// An offer of multiplexing waits for the answer, which usually makes them unnecessary.
func (t *Transport) dialLanes(c *candidate, address string, isRetry bool) error {
	address, err := t.selectAddress(c, address)
	if err != nil {
		return err
	}
	offered := t.getOfferedCapabilities()
	dialOtherLanes := sync.OnceFunc(func() {
		for _, lane := range [...]Lane{LaneBulk, LaneSync} {
			t.goroutines.Go(func() {
				dialed, err := t.dialConnection(c, address)
				if err == nil {
					err = t.assignLane(c, dialed, lane, offered)
				}
				if err != nil {
					c.cancel(err)
				}
			})
		}
	})
	needsOtherLanes := !offered.Contains(capabilityMultiplexing)
	if needsOtherLanes && !isRetry {
		dialOtherLanes()
	}
	first, err := t.dialConnection(c, address)
	if err != nil {
		return err
	}
	if needsOtherLanes {
		dialOtherLanes()
	}
	if err = t.assignLane(c, first, LaneConsensus, offered); err == nil && !first.isMultiplexed {
		dialOtherLanes()
	}
	return err
}

func (t *Transport) dialConnection(c *candidate, address string) (*connection, error) {
	dialer := net.Dialer{KeepAlive: -1} // newSocket configures it
	conn, err := dialer.DialContext(c.ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	closeOnCancel(c.ctx, conn)
	c.isAccepted.Store(true)
	buffered, err := newSocket(conn, t.getTimeScale())
	if err != nil {
		return nil, err
	}
	config := t.newSessionTLSConfig(c.peer)
	config.ServerName = ServerNameForDialer(t.publicKey)
	dialed := &connection{socket: buffered, tls: tls.Client(buffered, config)}
	if err := t.authenticateListener(c, dialed, address); err != nil {
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	return dialed, nil
}

func (t *Transport) assignLane(c *candidate, dialed *connection, lane Lane, offered Capabilities) error {
	if err := t.exchangePrefaces(c.peer, dialed, c.sessionID, lane, offered); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return c.addConnection(lane, dialed)
}

func (t *Transport) authenticateListener(c *candidate, dialed *connection, address string) error {
	err := dialed.tls.Handshake()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case err == nil:
		c.markAuthenticated()
		c.peer.rotation.preferAddress(address)
	case isKeyRefusal(err):
		c.peer.dialDelayTicks = slowRedialTicks
	}
	if isRemoteAlert(err) {
		t.goroutines.Go(func() { t.offerTransitions(c.peer, address) })
		return fmt.Errorf("peer does not admit key %s: %w", t.publicKey, err)
	}
	return err
}

func closeOnCancel(ctx context.Context, conn net.Conn) (stop func() bool) {
	return context.AfterFunc(ctx, func() { _ = conn.Close() })
}
