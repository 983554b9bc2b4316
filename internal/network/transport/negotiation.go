package transport

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"nerova.example/ledger/protocol/codec"
)

// decision is one side's answer to a complete candidate.
type decision uint8

// Values are part of the wire format.
const (
	decisionAccept decision = 0
	// decisionRedundant: the sender has a responsive session with the same process.
	decisionRedundant decision = 1
	// decisionDuplicateKey: the sender has a responsive session with another
	// process that holds the receiver's key.
	decisionDuplicateKey decision = 2
)

var (
	errDuplicateLocalKey  = errors.New("peer is connected to another process that holds this node's key")
	errDuplicateRemoteKey = errors.New("a second process presented the peer's key")
)

// verdict ends the handshake. It answers the preface's timestamp, which gives
// each side its first path measurement.
type verdict struct {
	decision decision
	pong     pong
}

func (v verdict) EncodeTo(w *codec.Writer) {
	w.Uint8(uint8(v.decision))
	v.pong.EncodeTo(w)
}

func readVerdict(r *codec.Reader) verdict {
	v := verdict{decision: decision(r.Uint8()), pong: readPong(r)}
	if v.decision > decisionDuplicateKey {
		r.Failf("decision is %d, maximum is %d", v.decision, decisionDuplicateKey)
	}
	return v
}

// negotiateSession installs s if both sides accept it. The side with the lower
// key, or between partners the lower process ID, decides last, whoever dialed, so both select the same one of any
// concurrent candidates, and neither reports a session that is then discarded.
func (t *Transport) negotiateSession(p *peerState, s *session) error {
	remoteID := s.getRemoteProcessID()
	if cmp.Or(bytes.Compare(t.publicKey[:], p.key[:]), bytes.Compare(t.processID[:], remoteID[:])) < 0 {
		return t.decideLast(p, s)
	}
	return t.decideFirst(p, s)
}

func (t *Transport) decideFirst(p *peerState, s *session) error {
	local, err := t.resolveConflict(s, func() {})
	if err != nil {
		return err
	}
	if local != decisionAccept {
		return s.refuse(local)
	}
	s.sendVerdict(decisionAccept)
	if err := t.receiveVerdict(s); err != nil {
		return err
	}
	// Another candidate may have been installed in the meantime.
	local, err = t.resolveConflict(s, func() { t.installSession(p, s) })
	if err == nil && local != decisionAccept {
		return errSuperseded
	}
	return err
}

func (t *Transport) decideLast(p *peerState, s *session) error {
	if err := t.receiveVerdict(s); err != nil {
		return err
	}
	local, err := t.resolveConflict(s, func() {
		s.sendVerdict(decisionAccept)
		t.installSession(p, s)
	})
	if err == nil && local != decisionAccept {
		return s.refuse(local)
	}
	return err
}

// resolveConflict decides between s and the peer's existing session, which it
// closes unless that answers a ping. If it accepts s, it calls onAccept while
// it holds t.mutex and the peer has no session.
func (t *Transport) resolveConflict(s *session, onAccept func()) (decision, error) {
	for s.ctx.Err() == nil {
		t.mutex.Lock()
		existing, isClosed := t.findRival(s), t.isClosed
		if existing == nil && !isClosed {
			onAccept()
		}
		t.mutex.Unlock()
		if isClosed {
			return 0, errTransportClosed
		}
		if existing == nil {
			return decisionAccept, nil
		}
		refusal, timeoutTicks := decisionDuplicateKey, probeTicks
		if existing.getRemoteProcessID() == s.getRemoteProcessID() {
			// A process that needed long for a handshake may need as long for a pong.
			handshakeDuration := s.connections[LaneConsensus].socket.createdAt.getElapsed()
			refusal, timeoutTicks = decisionRedundant, probeTicks+int64(handshakeDuration/tickInterval)
		}
		if !existing.yieldsTo(s) {
			if isResponsive, err := existing.probePeer(s.ctx, timeoutTicks); isResponsive || err != nil {
				return refusal, err
			}
		}
		existing.cancel(errSuperseded)
		select {
		case <-existing.done:
		case <-s.ctx.Done():
		}
	}
	return 0, context.Cause(s.ctx)
}

func (s *session) sendVerdict(local decision) {
	c := s.connections[LaneConsensus]
	answer := newPong(c.remotePreface.sentAt, c.prefaceReceivedAt)
	s.writers[LaneConsensus].pushControl(newControlFrame(frameVerdict, verdict{decision: local, pong: answer}))
}

// refuse sends a negative verdict and returns the reason. It waits for the peer
// to close, because closing first could discard the verdict.
func (s *session) refuse(local decision) error {
	reason := errSuperseded
	if local == decisionDuplicateKey {
		reason = errDuplicateRemoteKey
	}
	s.sendVerdict(local)
	_, _ = io.CopyN(io.Discard, s.connections[LaneConsensus].tls, 1)
	return reason
}

// receiveVerdict returns nil if the peer accepts s.
func (t *Transport) receiveVerdict(s *session) error {
	payload, err := s.connections[LaneConsensus].readHandshakeFrame(frameVerdict)
	if err != nil {
		return fmt.Errorf("read verdict: %w", err)
	}
	remote, err := codec.Decode(payload, readVerdict)
	switch {
	case err != nil:
		return fmt.Errorf("decode verdict: %w", err)
	case remote.decision == decisionRedundant:
		return errSuperseded
	case remote.decision == decisionDuplicateKey:
		t.handler.HandleDuplicateKey(s.peerKey)
		return errDuplicateLocalKey
	default:
		s.recordPong(remote.pong)
		return nil
	}
}

// installSession requires t.mutex.
func (t *Transport) installSession(p *peerState, s *session) {
	isParked := s.isParked()
	if isParked {
		t.parkSession(s)
		t.sendPadding(s)
	} else {
		t.sessions[p.key] = s
	}
	if t.partnerAddress != "" && p.key != t.publicKey {
		s.writers[LaneConsensus].pushControl(frame{frameType: framePartner, payload: []byte(t.partnerAddress)})
	}
	// The role may have changed since the preface.
	t.applyRole(s)
	p.dialDelayTicks, p.hasDialed, p.isStopped = 0, false, false
	t.goroutines.Go(func() { t.serveSession(p, s, isParked) })
}

func (t *Transport) serveSession(p *peerState, s *session, isParked bool) {
	var delivery sync.WaitGroup
	delivery.Go(func() { s.deliverMessages(t) })
	if isParked && !t.awaitActivation(s) {
		delivery.Wait()
		t.mutex.Lock()
		t.removeParked(s)
		t.mutex.Unlock()
		close(s.done)
		return
	}
	t.logger.Debug("peer connected", "peer", s.peerKey)
	t.handler.HandlePeerChange(s.peerKey, true)
	close(s.ready)
	delivery.Wait()
	t.handler.HandlePeerChange(s.peerKey, false)

	t.mutex.Lock()
	delete(t.sessions, s.peerKey)
	if cause := context.Cause(s.ctx); t.timeScale > 1 && (errors.Is(cause, errClosedByPeer) || isClosedByPeer(cause)) {
		// When hundreds of processes end together, dialing them all would delay the remaining quorum.
		p.hasDialed, p.isStopped = true, true
	}
	isClosed := t.isClosed
	t.mutex.Unlock()
	close(s.done)
	if !isClosed && !errors.Is(context.Cause(s.ctx), errRoleChanged) {
		t.logger.Info("peer disconnected", "peer", s.peerKey, "reason", context.Cause(s.ctx))
	}
}
