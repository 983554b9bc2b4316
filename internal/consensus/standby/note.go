package standby

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/readiness"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

const (
	// maxNoteVersionCount keeps a note below signer.MaxNoteSize.
	maxNoteVersionCount = 4
	// A standby lags once it is more than maxLagHeights and maxLag behind.
	maxLagHeights = 2
	maxLag        = 2 * time.Second
	// signalHoldDuration is how long a missing partner still limits the readiness signal, which outlasts its restart.
	signalHoldDuration = time.Minute
	// presenceDuration exceeds silenceTimeout by a lost poll.
	presenceDuration = 3 * time.Second
)

// note is what a node tells its partner through the signer. It is JSON, because the two nodes run different releases during an upgrade.
type note struct {
	Release int    `json:"release"`
	Height  uint64 `json:"height"`
	// Versions are the latest that the node would signal on its own.
	Versions []protocol.VersionDigest `json:"versions"`
	IsActive bool                     `json:"is_active"`
	IsHalted bool                     `json:"is_halted"`
	// IsLeaving means that the node is shutting down.
	IsLeaving bool `json:"is_leaving"`
	// RequestsHandover means that the node is being promoted.
	RequestsHandover bool `json:"requests_handover"`
	// ExpectsHandover answers it: the node will stay available when the peers leave it.
	ExpectsHandover bool `json:"expects_handover"`
	// IsProposing means that the node expects to propose one of the next two blocks.
	IsProposing bool `json:"is_proposing"`
	IsCutOff    bool `json:"is_cut_off"`
	// PeerCount counts the validators that accept a standby: those with which the node has a session, or has parked one.
	PeerCount int `json:"peer_count"`
	// ConfirmedNonce is poller.confirmedNonce.
	ConfirmedNonce uint64 `json:"confirmed_nonce"`
}

func (n note) encode() []byte {
	encoded, err := json.Marshal(n)
	if err != nil || len(encoded) > signer.MaxNoteSize {
		panic(fmt.Sprintf("standby: a note has %d bytes, the limit is %d: %v", len(encoded), signer.MaxNoteSize, err))
	}
	return encoded
}

func (s *Supervisor) buildNote() note {
	versions := s.listOwnVersions()
	own := note{
		Release: s.config.Replica.Release, Height: s.getHeadHeight(), Versions: versions[max(0, len(versions)-maxNoteVersionCount):],
		IsActive: s.role.isActive(), IsHalted: s.current.isHalted(), IsLeaving: s.drainAt != 0, ConfirmedNonce: s.confirmedNonce,
		RequestsHandover: len(s.promotions) > 0, ExpectsHandover: s.partner.note.RequestsHandover,
	}
	if own.IsActive && s.isSettled() {
		activity := s.current.replica.DescribeActivity()
		own.IsProposing, own.PeerCount, own.IsCutOff = activity.IsProposing, activity.ParkingPeerCount, s.current.availability.IsCutOff
	} else {
		own.PeerCount = len(s.host.ListParkedPeers())
	}
	return own
}

func (s *Supervisor) listOwnVersions() []protocol.VersionDigest {
	config := s.config.Replica
	return readiness.ListVersions(config.Chain.Registry().Supported(), config.MaxSignalVersion, config.Chain.Head().System.Version)
}

// partner is what this node knows of the other one.
type partner struct {
	status signer.NodeStatus
	note   note
	// silence is the time for which this node's polls have shown no request of the partner.
	silence time.Duration
	// presentUntil is presenceDuration after a time that preceded the partner's last request, or zero if none is known.
	presentUntil time.Duration
}

// isPartnerPresent reports whether the process that the validators know by the key is this signer's other node.
//
// The signer orders only its own nodes. The key may also be in a home that has not been connected yet, that has been disconnected,
// or that was restored from an image of such a time. Only the peers' refusal of a duplicate key keeps that process and this
// one apart. So a node that has no recent sign of its partner displaces no session, and completes its own handshake.
func (s *Supervisor) isPartnerPresent() bool {
	return s.isPartnerConnected() || s.host.Now() < s.partner.presentUntil
}

// observePartner measures silence by the replies that arrive, so a pause of this node or of the signer counts as one interval.
func (s *Supervisor) observePartner(previous, state signer.State) {
	s.pollDuration, s.repliedAt = min(s.host.Now()-s.repliedAt, pollInterval*3/2), s.host.Now()
	s.partner.silence += s.pollDuration
	for _, node := range state.Nodes {
		index := slices.IndexFunc(previous.Nodes, func(earlier signer.NodeStatus) bool { return earlier.Process == node.Process })
		hasAdvanced := index < 0 || previous.Nodes[index].RequestCount < node.RequestCount || previous.Nonce != state.Nonce
		var received note
		switch {
		case node.ID == s.process.ID:
			// Two processes with one name replace each other's entry, so neither could see that the other is alive.
			s.process.Node, s.sharesName = node.Node, !hasAdvanced
		case hasAdvanced && json.Unmarshal(node.Note, &received) == nil:
			// The request followed the previous poll. The first reply may show a process that ended long ago.
			if s.partner = (partner{status: node, note: received}); previous.Nonce != 0 {
				s.partner.presentUntil = s.answeredPollAt + presenceDuration
			}
			if received.ConfirmedNonce == state.Nonce && !s.marksStale {
				s.confirmedNonce = state.Nonce
			}
		}
	}
}

// computeMaxSignalVersion returns the last version that both nodes would signal with the same digest, or zero if the partner holds
// none back. The validator is ready only for those, because the standby may take over at any time.
func (s *Supervisor) computeMaxSignalVersion() protocol.Version {
	theirs := s.partner.note.Versions
	if !s.config.HasPartner || len(theirs) == 0 || s.partner.silence > signalHoldDuration {
		return 0
	}
	for _, own := range s.listOwnVersions() {
		if own.Version >= theirs[0].Version && !slices.Contains(theirs, own) {
			return max(1, own.Version-1)
		}
	}
	return 0
}

func (s *Supervisor) describePartner() nodeinfo.Partner {
	other := s.partner
	described := nodeinfo.Partner{State: nodeinfo.PartnerReady, Name: other.status.Node, Release: other.note.Release, Height: other.note.Height}
	blockInterval := s.getBlockInterval()
	switch {
	case !s.config.HasPartner:
		return nodeinfo.Partner{State: nodeinfo.PartnerNone}
	case s.pollErr != nil:
		described.State = nodeinfo.PartnerUnknown
	case other.status.ID == 0 || other.silence >= silenceTimeout || other.note.IsLeaving:
		described.State = nodeinfo.PartnerMissing
	case other.note.IsActive:
		described.State = nodeinfo.PartnerActive
	case other.note.IsHalted || !s.isPartnerConnected() || other.note.Height+max(maxLagHeights, uint64(maxLag/blockInterval)) < s.getHeadHeight():
		described.State = nodeinfo.PartnerLagging
	}
	return described
}

func (s *Supervisor) getBlockInterval() time.Duration {
	return time.Duration(s.config.Replica.Chain.Head().System.Parameters.BlockIntervalMs) * time.Millisecond
}
