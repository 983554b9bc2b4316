package standby

import (
	"fmt"
	"slices"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/consensus/replica"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

// publishAvailability keeps the node available across a change of role, so its clients notice nothing.
func (s *Supervisor) publishAvailability() {
	availability := s.current.availability
	if availability.Mode == "" {
		return
	}
	if availability.Mode == nodeinfo.ModeDuplicateKey && !s.current.isDuplicateConfirmed {
		// A successor's vote looks like that of a second process, until the signer has answered.
		availability.Mode, availability.Reason = nodeinfo.ModeFenced, "another node seems to have taken over"
	}
	// A lease may derive from a proof that is older than this process, and so lack a block that its predecessor had answered from.
	if availability.Mode == nodeinfo.ModeFollowing && availability.CurrentUntil > 0 && availability.CurrentUntil < s.startedAt+peers.ComputeMaxAge(s.getBlockInterval()) {
		availability.Mode, availability.Reason, availability.CurrentUntil = nodeinfo.ModeCatchingUp, "no peer has confirmed the head since this node started", 0
	}
	isCarried := s.host.Now() < s.carried.CurrentUntil && availability.CurrentUntil < s.carried.CurrentUntil &&
		availability.Mode != nodeinfo.ModeDuplicateKey && !s.current.isHalted()
	if isCarried {
		availability.CurrentUntil, availability.ClockOriginMs = s.carried.CurrentUntil, s.carried.ClockOriginMs
		availability.IsDrained = availability.IsDrained && s.config.Replica.Pool.Len() == 0
	}
	if s.current.role.isObserving && availability.Mode == nodeinfo.ModeFenced {
		availability.Mode = nodeinfo.ModeFollowing
	}
	isFollowing := availability.Mode == nodeinfo.ModeFollowing || availability.Mode == nodeinfo.ModeStarting
	switch isStandby := !s.current.role.isActive(); {
	case isStandby && (availability.Mode == nodeinfo.ModeFollowing || (isFollowing && availability.CurrentUntil > 0)):
		availability.Mode, availability.Reason = nodeinfo.ModeStandby, s.describeStandby()
	case isStandby && isFollowing:
		availability.Reason = s.describeStandby() + "; it has sent no block yet"
	case availability.Mode == nodeinfo.ModeVoting && s.pollErr != nil:
		availability.Mode, availability.Reason = nodeinfo.ModeFenced, s.pollErr.Error()
	}
	if availability != s.published {
		s.published = availability
		s.observer.HandleAvailability(availability)
	}
	if availability.CurrentUntil > s.longest.CurrentUntil && s.isSettled() {
		s.longest = availability
	}
	// The peers end their sessions with this node before it learns that the handover is done.
	if s.partner.note.RequestsHandover || s.drainAt != 0 {
		s.carried = s.longest
	}
}

// voidAvailability follows a change of the signer's nonce. A proof of freshness may have counted a record that was stale.
func (s *Supervisor) voidAvailability() {
	s.carried, s.longest = replica.Availability{}, replica.Availability{}
}

func (s *Supervisor) describeStandby() string {
	switch {
	case s.role.isObserving:
		return fmt.Sprintf("the node follows the validators without voting: %v", s.pollErr)
	case s.pollErr != nil:
		return fmt.Sprintf("the node cannot take over: %v", s.pollErr)
	case s.sharesName:
		return fmt.Sprintf("another process uses the credential of node %q at the signer; give each node its own", s.process.Node)
	case s.signerState.Epoch == 0:
		return "the signer has no active node yet"
	case !s.isPartnerConnected():
		return fmt.Sprintf("node %q is the active node, and peer.partner_address does not reach it", s.signerState.Holder.Node)
	}
	return fmt.Sprintf("node %q is the active node", s.signerState.Holder.Node)
}

// ReportStatus passes the node's view of itself and its peers to done.
func (s *Supervisor) ReportStatus(done func(nodeinfo.Status)) {
	if !s.isSettled() {
		s.current.statusRequests = append(s.current.statusRequests, done)
		return
	}
	s.current.replica.ReportStatus(func(status nodeinfo.Status) {
		status.PublicKey, status.Mode, status.Reason = s.getVotingKey(), s.published.Mode, s.published.Reason
		status.IsCurrent = s.published.GetRemainingTime(s.host.Now(), s.host.WallTimeMs()) > 0
		status.Pair = s.DescribePair()
		if index, isValidator := s.config.Replica.Chain.Head().System.Validators.FindIndex(status.PublicKey); isValidator {
			status.ValidatorIndex, status.CanSign = index, false
		}
		status.Peers = removePeer(status.Peers, s.current.translateSender(status.PublicKey))
		done(status)
	})
}

// DescribePair returns the node's role, and the state of its signer and its partner.
func (s *Supervisor) DescribePair() *nodeinfo.Pair {
	return &nodeinfo.Pair{IsActive: s.role.isActive(), Partner: s.describePartner()}
}

// removePeer omits the partner, and keeps the indexes of the missing links valid.
func removePeer(listed []nodeinfo.Peer, key protocol.PublicKey) []nodeinfo.Peer {
	removed := slices.IndexFunc(listed, func(peer nodeinfo.Peer) bool { return peer.PublicKey == key })
	if removed < 0 {
		return listed
	}
	for _, peer := range listed {
		for position, index := range peer.MissingLinks {
			if index > removed {
				peer.MissingLinks[position]--
			}
		}
	}
	return slices.Delete(listed, removed, removed+1)
}
