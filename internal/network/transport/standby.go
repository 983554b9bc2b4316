package transport

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/netaddress"
	"nerova.example/ledger/protocol"
)

// Two nodes may share a key, and only the active one may speak for it. A session that a standby opens with a validator is
// parked: it is authenticated and measured, but the handlers of both ends do not know of it. The standby activates it with one
// frame, and the peer then ends its session with the predecessor.
//
// No counter orders the nodes, so no restored disk can make a peer refuse the right one for good. Instead, a session can be
// activated only once, and only if it was opened as a standby. A displaced node that still counts as active opens an ordinary
// session, which the peer refuses as a duplicate key while the other node responds. See journal/standby.md.

// CapabilityStandby means that a node parks the sessions of a standby.
const CapabilityStandby Capabilities = 1 << 61

// maxParkedCount limits the parked sessions with one key: one for each of its nodes.
const maxParkedCount = 2

// Role says whether this node speaks for its key.
type Role uint8

const (
	// RoleSole opens ordinary sessions, and displaces no other process.
	RoleSole Role = iota
	// RoleStandby parks its sessions with validators. It serves its partner, and any follower that dials it.
	RoleStandby
	// RoleActive is RoleSole, and activates the sessions that it has parked.
	RoleActive
)

var (
	errRoleChanged     = errors.New("this node's role has changed")
	errPeerLacksParked = errors.New("the peer's release accepts no session from a standby")
	errDisplaced       = errors.New("the peer's standby has become its active node")
)

// parking is the state of a session that one end, or both, opened as a standby. Transport.mutex guards the flags.
type parking struct {
	isLocalStandby, isRemoteStandby bool
	// activated is closed once neither end is a standby, and ready once the handler knows of the session.
	activated, ready chan struct{}
}

func (p *parking) isParked() bool { return p.isLocalStandby || p.isRemoteStandby }

// clearFlag takes one of the two flags.
func (p *parking) clearFlag(isStandby *bool) {
	if !*isStandby {
		return
	}
	if *isStandby = false; !p.isParked() {
		close(p.activated)
	}
}

// SetRole ends or activates the sessions with validators, as role requires. It never blocks.
func (t *Transport) SetRole(role Role) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.role = role
	for _, s := range t.listSessionsLocked() {
		t.applyRole(s)
	}
	for _, p := range t.peers {
		p.dialDelayTicks, p.isStopped = 0, false
	}
	if role != RoleStandby && !t.isClosed {
		t.startDueDials()
	}
}

// isStandbyFor requires t.mutex.
func (t *Transport) isStandbyFor(p *peerState) bool { return t.role == RoleStandby && p.isValidator }

// applyRole requires t.mutex.
func (t *Transport) applyRole(s *session) {
	switch isStandby := t.isStandbyFor(s.peer); {
	case isStandby == s.isLocalStandby:
	case s.isLocalStandby && t.role == RoleActive:
		s.writers[LaneConsensus].pushControl(frame{frameType: frameActivation})
		s.clearFlag(&s.isLocalStandby)
	default:
		s.cancel(errRoleChanged)
	}
}

// ListParkedPeers returns the validators whose active node has a responsive session that this standby could activate.
func (t *Transport) ListParkedPeers() (keys []protocol.PublicKey) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for key, parked := range t.parked {
		if slices.ContainsFunc(parked, (*session).leadsToActiveNode) {
			keys = append(keys, key)
		}
	}
	return keys
}

// leadsToActiveNode requires Transport.mutex.
func (s *session) leadsToActiveNode() bool {
	return !s.isRemoteStandby && s.ctx.Err() == nil && s.liveness.stalledTicks.Load() == 0
}

// findRival returns the session that s conflicts with, or nil. It requires t.mutex.
func (t *Transport) findRival(s *session) *session {
	// An activated session is still among the parked ones while its predecessor ends, and then takes precedence.
	for _, other := range append(slices.Clone(t.parked[s.peerKey]), t.sessions[s.peerKey]) {
		if other != nil && (other.getRemoteProcessID() == s.getRemoteProcessID() || (!other.isParked() && !s.isParked())) {
			return other
		}
	}
	return nil
}

// parkSession requires t.mutex.
func (t *Transport) parkSession(s *session) {
	parked := t.parked[s.peerKey]
	for _, oldest := range parked[:max(0, len(parked)+1-maxParkedCount)] {
		oldest.cancel(errSuperseded)
	}
	t.parked[s.peerKey] = append(parked, s)
}

// removeParked requires t.mutex.
func (t *Transport) removeParked(s *session) {
	if t.parked[s.peerKey] = slices.DeleteFunc(t.parked[s.peerKey], func(other *session) bool { return other == s }); len(t.parked[s.peerKey]) == 0 {
		delete(t.parked, s.peerKey)
	}
}

// awaitActivation reports whether s has become the peer's session. Otherwise it has ended.
func (t *Transport) awaitActivation(s *session) bool {
	for event := s.activated; ; {
		select {
		case <-event:
		case <-s.ctx.Done():
			return false
		}
		t.mutex.Lock()
		existing := t.sessions[s.peerKey]
		if existing == nil {
			t.removeParked(s)
			t.sessions[s.peerKey] = s
		}
		t.mutex.Unlock()
		if existing == nil {
			return true
		}
		// The local node may have been the standby, and the remote one a delegate.
		if s.yieldsTo(existing) {
			s.cancel(errSuperseded)
			return false
		}
		existing.cancel(errDisplaced)
		event = existing.done
	}
}

// awaitHandler reports whether the handler knows of s before s ends. A message may overtake the activation on another lane.
func (s *session) awaitHandler() bool {
	select {
	case <-s.ready:
		return true
	case <-s.ctx.Done():
		return false
	}
}

// handlePairFrame processes a frameActivation or a framePartner.
func (t *Transport) handlePairFrame(s *session, f frame) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if f.frameType == frameActivation {
		s.clearFlag(&s.isRemoteStandby)
		return nil
	}
	address, p := string(f.payload), s.peer
	if err := config.ValidateAdvertisedAddress("the address of the peer's partner", address); err != nil {
		return fmt.Errorf("decode partner: %w", err)
	}
	p.partnerAddresses = append(slices.DeleteFunc(p.partnerAddresses, func(known string) bool { return known == address }), address)
	p.partnerAddresses = p.partnerAddresses[max(0, len(p.partnerAddresses)-maxParkedCount):]
	// A peer may name one of this machine's addresses only if it runs here itself.
	host, _, _ := net.SplitHostPort(s.connections[LaneConsensus].tls.RemoteAddr().String())
	p.isPartnerRemote = !netaddress.IsLocal(host)
	// When this session ends, or if it leads to the standby, the partner is the likely active node.
	p.nodeRotation.queue = []string{address}
	return nil
}

// selectNode returns the address of the next dial. It requires Transport.mutex.
func (p *peerState) selectNode() string {
	return p.nodeRotation.takeNextAddress(append([]string{p.address}, p.partnerAddresses...))
}

// isAddressRemote reports whether address must lead to another machine. It requires Transport.mutex.
func (p *peerState) isAddressRemote(address string) bool {
	if address == p.address || len(p.partnerAddresses) == 0 {
		return p.isRemote
	}
	return p.isPartnerRemote
}
