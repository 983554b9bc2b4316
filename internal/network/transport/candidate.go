package transport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
)

const (
	// handshakeTicks limits the time until the other side is authenticated.
	handshakeTicks = 5 * ticksPerSecond
	// negotiationTicks limits the rest. It is long so that a machine that is
	// saturated with handshakes completes them instead of starting them again.
	negotiationTicks = 20 * ticksPerSecond
	// maxCandidateCount limits the candidates per peer and direction.
	maxCandidateCount = 3
)

var (
	errHandshakeTimeout = errors.New("handshake timed out")
	errSuperseded       = errors.New("superseded by another session")
)

// handshakeTimeout cancels a handshake after a number of ticks.
type handshakeTimeout struct {
	remainingTicks int64
	cancel         context.CancelCauseFunc
}

func (t *handshakeTimeout) advance() {
	if t.remainingTicks--; t.remainingTicks == 0 {
		t.cancel(errHandshakeTimeout)
	}
}

// candidate collects the connections of a prospective session. Transport.mutex
// guards its mutable fields. The session inherits its context.
type candidate struct {
	ctx        context.Context
	cancel     context.CancelCauseFunc
	peer       *peerState
	sessionID  randomID
	isOutbound bool
	// isAccepted means that the dialed host has accepted a TCP connection.
	isAccepted atomic.Bool

	timeout         handshakeTimeout
	isAuthenticated bool
	connections     [LaneCount]*connection
	complete        chan struct{} // closed once every lane has a connection
}

// startCandidate requires t.mutex.
func (t *Transport) startCandidate(p *peerState, sessionID randomID, isOutbound bool) *candidate {
	c := &candidate{peer: p, sessionID: sessionID, isOutbound: isOutbound, complete: make(chan struct{})}
	c.ctx, c.cancel = context.WithCancelCause(p.ctx)
	c.timeout = handshakeTimeout{remainingTicks: handshakeTicks, cancel: c.cancel}
	p.addCandidate(c)
	t.goroutines.Go(func() { t.runCandidate(c) })
	return c
}

func (t *Transport) runCandidate(c *candidate) {
	select {
	case <-c.ctx.Done():
	case <-c.complete:
		if err := t.negotiateSession(c.peer, newSession(c, &t.uplink, &t.counters, &t.queueBudget)); err != nil {
			c.cancel(err)
		}
	}
	t.mutex.Lock()
	c.peer.removeCandidate(c)
	isAuthenticated, mayRefuse := c.isAuthenticated, c.peer.mayRefuse
	if err := context.Cause(c.ctx); c.isOutbound {
		c.peer.isStopped = !isAuthenticated && (isClosedByPeer(err) || errors.Is(err, syscall.ECONNREFUSED))
		t.postponeDialIfStopped(c.peer)
	}
	t.mutex.Unlock()

	switch p, err := c.peer, context.Cause(c.ctx); {
	case err == nil || p.ctx.Err() != nil || errors.Is(err, errSuperseded) || errors.Is(err, errTransportClosed) || errors.Is(err, errPeerLacksParked):
	case isRemoteAlert(err) && mayRefuse:
		p.refusalLog.Do(func() { t.logger.Debug("a validator does not admit this follower", "peer", p.key) })
	case isKeyRefusal(err) || isAuthenticated && !isClosedByPeer(err):
		p.refusalLog.Do(func() { t.logger.Warn("peer handshake failed", "peer", p.key, "error", err) })
	default:
		p.unreachableLog.Do(func() { t.logger.Info("peer connection attempt failed", "peer", p.key, "error", err) })
	}
}

// markAuthenticated records that the peer is reachable, which makes further
// dials useless for now. It requires Transport.mutex.
func (c *candidate) markAuthenticated() {
	if c.isAuthenticated || c.ctx.Err() != nil {
		return
	}
	c.isAuthenticated = true
	c.timeout.remainingTicks = negotiationTicks
	c.peer.dialDelayTicks = slowRedialTicks
	for _, other := range c.peer.candidates {
		if !other.isAuthenticated {
			other.cancel(errSuperseded)
		}
	}
}

// addConnection requires Transport.mutex.
func (c *candidate) addConnection(lane Lane, added *connection) error {
	if c.connections[lane] != nil {
		return fmt.Errorf("session has two connections for the %s lane", lane)
	}
	for _, other := range c.connections {
		if other != nil && other.remotePreface.processID != added.remotePreface.processID {
			return errors.New("lanes of one session lead to different processes")
		}
	}
	for other := range Lane(LaneCount) {
		if other == lane || added.isMultiplexed {
			c.connections[other] = added
		}
	}
	if !slices.Contains(c.connections[:], nil) {
		close(c.complete)
	}
	return nil
}
