package monitoring

import (
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

// Liveness is this node's judgment of a validator.
type Liveness string

// The values of Liveness.
const (
	LivenessVoting Liveness = "voting"
	// LivenessConnected means connected, but draining or not seen voting recently.
	LivenessConnected Liveness = "connected"
	LivenessOffline   Liveness = "offline"
	// LivenessUnknown is reported by a node that takes no part in voting.
	LivenessUnknown Liveness = "unknown"
)

// Validator joins a member of the validator set with this node's view of it.
type Validator struct {
	protocol.Validator
	Index    int               `json:"index"`
	IsSelf   bool              `json:"is_self"`
	Liveness Liveness          `json:"liveness"`
	Signal   rules.SignalState `json:"signal"`
	// Release is what the validator last claimed to run, or 0 if unknown.
	Release int `json:"release"`
	// Build is the commit that it last claimed. Releases before 6 claim none.
	Build  string `json:"build,omitempty"`
	Region string `json:"region,omitempty"`
	// LastSeenMs is the Unix time of its last message or vote, or 0 if this process has had none.
	LastSeenMs uint64 `json:"last_seen_ms,omitzero"`
	// VoteShare and LateShare are fractions of the HeightCount recent heights at which this node saw votes.
	HeightCount uint32  `json:"height_count"`
	VoteShare   float64 `json:"vote_share"`
	LateShare   float64 `json:"late_share"`
	// IsLate means that it is connected, and most of its recent votes were late.
	IsLate bool `json:"is_late"`
	// MissingLinks holds, in ascending order, the indexes of the reachable validators to which this one has no link.
	MissingLinks []int `json:"missing_links,omitempty"`
}

// GetState returns Liveness, or "late".
func (v Validator) GetState() string {
	if v.IsLate {
		return "late"
	}
	return string(v.Liveness)
}

func (v *Validator) addAttendance(attendance nodeinfo.Attendance) {
	v.HeightCount = attendance.CountHeights()
	v.VoteShare, v.LateShare = attendance.ComputeShares()
	v.IsLate = attendance.IsLate() && (v.Liveness == LivenessVoting || v.Liveness == LivenessConnected)
}

// Sample is a node's status with the values that derive from it.
type Sample struct {
	nodeinfo.Status
	System     *rules.System
	Readiness  rules.Readiness
	Validators []Validator
	// HasLiveness is false if the node receives or processes no votes, so that Topology does not show who is live.
	HasLiveness        bool
	Topology           nodeinfo.Topology
	ConnectedPeerCount int
	// MissingLinkCount covers the whole network, and RelayedPeerCount this node's links.
	MissingLinkCount, RelayedPeerCount int
}

// NewSample joins status with system, the state after its header.
func NewSample(status nodeinfo.Status, system *rules.System) *Sample {
	s := &Sample{Status: status, System: system, Readiness: system.SummarizeReadiness(), Topology: nodeinfo.BuildTopology(system.Validators.Validators(), status)}
	s.HasLiveness = status.Mode == nodeinfo.ModeVoting || status.Mode == nodeinfo.ModeFenced
	peers := map[protocol.PublicKey]nodeinfo.Peer{}
	for _, peer := range status.Peers {
		if peers[peer.PublicKey] = peer; peer.IsConnected {
			s.ConnectedPeerCount++
		}
		if len(peer.Relays) > 0 {
			s.RelayedPeerCount++
		}
	}
	peers[status.PublicKey] = nodeinfo.Peer{IsConnected: true, IsLive: status.Mode == nodeinfo.ModeVoting, Release: status.Release, Build: status.Build}
	for index, member := range system.Validators.Validators() {
		peer := peers[member.PublicKey]
		validator := Validator{
			Validator: member, Index: index, IsSelf: member.PublicKey == status.PublicKey,
			Liveness: s.classifyLiveness(peer), Signal: system.ClassifySignal(member.PublicKey, s.Readiness.VersionDigest), Release: peer.Release,
			Build: peer.Build, Region: system.Regions.Current.GetName(index),
		}
		attendance := status.Attendance[member.PublicKey]
		validator.addAttendance(attendance)
		if lastSeenAt := max(peer.LastMessageAt, attendance.LastVoteAt); lastSeenAt != 0 {
			validator.LastSeenMs = uint64(status.ClockOrigin.Add(lastSeenAt).UnixMilli())
		}
		validator.MissingLinks = s.Topology[index].MissingLinks
		s.Validators, s.MissingLinkCount = append(s.Validators, validator), s.MissingLinkCount+len(validator.MissingLinks)
	}
	s.MissingLinkCount /= 2 // Both ends list a link.
	return s
}

func (s *Sample) classifyLiveness(peer nodeinfo.Peer) Liveness {
	switch {
	case !peer.IsConnected && s.ValidatorIndex >= 0: // A follower connects to only a few validators.
		return LivenessOffline
	case !s.HasLiveness:
		return LivenessUnknown
	case peer.IsLive:
		return LivenessVoting
	default:
		return LivenessConnected
	}
}

// IsReady reports whether the node admits transactions and serves current state. A pause of the whole
// network leaves it ready, or a load balancer would cut off reads, governance and freezes too.
func (s *Sample) IsReady() bool {
	isPausedAlone := s.Storage != nil && s.Storage.PauseReason != "" && !s.Storage.IsNetworkPaused
	return s.IsServingState() && !isPausedAlone
}

// IsServingState reports whether the node is current and not shutting down, whether or not it admits payments.
func (s *Sample) IsServingState() bool { return s.IsCurrent && s.Mode != nodeinfo.ModeDraining }
