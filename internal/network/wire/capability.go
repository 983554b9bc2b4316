package wire

import (
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/protocol"
)

// The capabilities. Each stands for a group of message kinds, and for the behavior
// that they imply. Values are frozen, and the transport uses bits 61 and 62.
const (
	// CapabilityLeases means that a current node answers the Hello of a follower with a Lease.
	CapabilityLeases transport.Capabilities = 1 << 0
	// CapabilityArchives means that a node reports its disk space, and relays challenges to archives.
	CapabilityArchives transport.Capabilities = 1 << 1
	// CapabilityRouting means that a validator advertises its links, relays packets and serves the votes that it holds.
	CapabilityRouting transport.Capabilities = 1 << 2
	// CapabilityComplaints means that a validator complains before it times out, and sends proposal intents before it proposes.
	CapabilityComplaints transport.Capabilities = 1 << 3
	// CapabilityAcknowledgements means that a validator acknowledges votes in its prevotes, and sends its status when its votes stop.
	CapabilityAcknowledgements transport.Capabilities = 1 << 4
	// CapabilityArrival means that a validator sends its status when it has nearly caught up, and needs no shards until then.
	CapabilityArrival transport.Capabilities = 1 << 5
	// CapabilityPacking means that a node reads compressed batches and segments.
	CapabilityPacking transport.Capabilities = 1 << 6
	// CapabilityNoHints means that a node verifies signatures nearly as fast without hints. That depends on its processor.
	CapabilityNoHints transport.Capabilities = 1 << 7
	// CapabilityLinkQueries means that a validator answers link queries, and in a large set exchanges link states only on demand.
	CapabilityLinkQueries transport.Capabilities = 1 << 8
	// CapabilityCollectors means that a validator of a large set exchanges votes through collectors, and serves as one.
	CapabilityCollectors transport.Capabilities = 1 << 9
	// CapabilityFollowerStatus means that a follower reports whether it could sign as a validator.
	CapabilityFollowerStatus transport.Capabilities = 1 << 10
	// CapabilityHeartbeats means that a validator also uses collectors in a smaller set with short blocks, and then sends heartbeats.
	CapabilityHeartbeats transport.Capabilities = 1 << 11
	// CapabilityLanes means that a validator carries transactions in lanes, as protocol version 6 requires.
	CapabilityLanes transport.Capabilities = 1 << 12
	// CapabilityBuild means that a node names its build at the start of a session.
	CapabilityBuild transport.Capabilities = 1 << 13
)

// baseCapabilities are those of release 4. The transport refuses earlier releases, so every correct peer offers them.
const baseCapabilities = CapabilityLeases | CapabilityArchives | CapabilityRouting

// firstReleases holds the release that introduced each other capability.
var firstReleases = map[transport.Capabilities]int{
	transport.CapabilityStandby: 6,

	CapabilityAcknowledgements: 5,
	CapabilityComplaints:       5,
	CapabilityArrival:          5,
	CapabilityPacking:          5,
	CapabilityNoHints:          5,
	CapabilityLinkQueries:      5,
	CapabilityCollectors:       5,
	CapabilityFollowerStatus:   5,
	CapabilityLanes:            6,
	CapabilityBuild:            6,
	CapabilityHeartbeats:       6,
}

// requiredCapabilities omits the kinds that every release knows.
var requiredCapabilities = map[Kind]transport.Capabilities{
	KindLease:            CapabilityLeases,
	KindStorageStatus:    CapabilityArchives,
	KindArchiveChallenge: CapabilityArchives,
	KindArchiveProof:     CapabilityArchives,

	KindLinkStates:      CapabilityRouting,
	KindConsensusPacket: CapabilityRouting,
	KindBulkPacket:      CapabilityRouting,
	KindSyncPacket:      CapabilityRouting,
	KindEcho:            CapabilityRouting,
	KindVoteRequest:     CapabilityRouting,
	KindVotes:           CapabilityRouting,

	KindAcknowledgingVote: CapabilityAcknowledgements,
	KindComplaint:         CapabilityComplaints,
	KindProposalIntent:    CapabilityComplaints,
	KindBundle:            CapabilityCollectors,
	KindHeartbeat:         CapabilityHeartbeats,

	KindPackedForward: CapabilityPacking,
	KindPackedShard:   CapabilityPacking,

	KindLinkQuery: CapabilityLinkQueries,

	KindFollowerStatus: CapabilityFollowerStatus,
	KindBuild:          CapabilityBuild,

	KindLaneForward:          CapabilityLanes,
	KindBatch:                CapabilityLanes,
	KindBatchRequest:         CapabilityLanes,
	KindBatchUnavailable:     CapabilityLanes,
	KindBatchAcknowledgement: CapabilityLanes,
	KindTips:                 CapabilityLanes,
	KindPrefix:               CapabilityLanes,
	KindRangeProposal:        CapabilityLanes,
	KindRangeOutline:         CapabilityLanes,
	KindRangeVotes:           CapabilityLanes,
	// Only a key that has voted in protocol version 6 gets this kind.
	KindOverlapHelloReply: CapabilityLanes,
}

// GetOfferedCapabilities returns what a node of release offers to its peers.
func GetOfferedCapabilities(release int, needsHints bool) transport.Capabilities {
	if needsHints {
		return GetCapabilities(release) &^ CapabilityNoHints
	}
	return GetCapabilities(release)
}

// GetCapabilities returns the capabilities that release implements. A build that imitates release 1, 2 or 3 has those of release 4.
func GetCapabilities(release int) transport.Capabilities {
	offered := baseCapabilities
	for capability, firstRelease := range firstReleases {
		if release >= firstRelease {
			offered |= capability
		}
	}
	return offered
}

// Capability returns what a session needs to carry messages of the kind, or zero.
func (k Kind) Capability() transport.Capabilities { return requiredCapabilities[k] }

// Sessions describes the open sessions of a node.
type Sessions interface {
	GetPeerInfo(peer protocol.PublicKey) (transport.PeerInfo, bool)
}

// SelectRecipients returns those of recipients whose session can carry kind. Every
// path to a network calls it, so no peer gets a message that it has not agreed to.
func SelectRecipients(kind Kind, recipients []protocol.PublicKey, sessions Sessions) []protocol.PublicKey {
	required := kind.Capability()
	if required == 0 {
		return recipients
	}
	selected := make([]protocol.PublicKey, 0, len(recipients))
	for _, recipient := range recipients {
		if info, _ := sessions.GetPeerInfo(recipient); info.Capabilities.Contains(required) {
			selected = append(selected, recipient)
		}
	}
	return selected
}
