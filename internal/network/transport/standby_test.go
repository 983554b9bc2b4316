package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func withStandbyCapability(config *Config) { config.Capabilities = CapabilityStandby }

// startPartners returns an active node and its standby.
func startPartners(t *testing.T) (active, standby *testNode) {
	key, first, second := protocol.GenerateKey(), listenOnLoopback(t), listenOnLoopback(t)
	active = startNode(t, withKey(key), withStandbyCapability, func(config *Config) {
		config.Listener, config.Role, config.PartnerAddress = first, RoleActive, second.Addr().String()
	})
	standby = startNode(t, withKey(key), withStandbyCapability, func(config *Config) {
		config.Listener, config.Role, config.PartnerAddress = second, RoleStandby, first.Addr().String()
	})
	return active, standby
}

func (n *testNode) asValidator() []Peer {
	peer := n.asPeer()
	peer.IsValidator = true
	return []Peer{peer}
}

// startPairAndPeer returns once the standby has parked its session with peer.
func startPairAndPeer(t *testing.T) (active, standby, peer *testNode) {
	active, standby = startPartners(t)
	peer = startNode(t, withStandbyCapability)
	// The peer does not dial. The second of two simultaneous dials is refused a tick later, and until then can briefly replace a session that ends.
	peer.SetPeers([]Peer{{PublicKey: active.publicKey, IsValidator: true}})
	active.SetPeers(peer.asValidator())
	standby.SetPeers(peer.asValidator())
	waitForBothSides(active, peer, true)
	waitUntil(t, func() bool { return len(standby.ListParkedPeers()) == 1 })
	return active, standby, peer
}

func TestParkedSessionCarriesNothingUntilItsActivation(t *testing.T) {
	t.Parallel()
	active, standby, peer := startPairAndPeer(t)
	waitForBothSides(active, standby, true)
	requireTraffic(t, active, standby)
	require.False(t, standby.Send(peer.publicKey, LaneConsensus, 1, nil))
	requireTraffic(t, active, peer)

	active.SetRole(RoleStandby)
	standby.SetRole(RoleActive)
	peer.waitForChanges(standby, true, false, true)
	standby.waitForChanges(peer, true)
	requireTraffic(t, standby, peer)
	waitUntil(t, func() bool { return len(active.ListParkedPeers()) == 1 })
	require.Zero(t, active.duplicateCount.Load()+standby.duplicateCount.Load())
}

func TestDisplacedNodeThatStaysActiveIsADuplicate(t *testing.T) {
	t.Parallel()
	active, standby, peer := startPairAndPeer(t)
	standby.SetRole(RoleActive)
	peer.waitForChanges(standby, true, false, true)
	waitUntil(t, func() bool { return active.duplicateCount.Load() > 0 })
	requireTraffic(t, standby, peer)
	require.Len(t, peer.getChanges(standby.publicKey), 3)

	// It is accepted again once the other node has gone.
	standby.SetRole(RoleStandby)
	active.waitForChanges(peer, true, false, true)
}

func TestSoleRoleDisplacesNoProcess(t *testing.T) {
	t.Parallel()
	active, standby, peer := startPairAndPeer(t)
	standby.SetRole(RoleSole)
	waitUntil(t, func() bool { return standby.duplicateCount.Load() > 0 })
	waitForBothSides(active, peer, true)
}

func TestPairsThatKnowOnlyTheStandbysFindTheActiveNodes(t *testing.T) {
	t.Parallel()
	firstActive, firstStandby := startPartners(t)
	secondActive, secondStandby := startPartners(t)
	for _, node := range []*testNode{firstActive, firstStandby} {
		node.SetPeers(secondStandby.asValidator())
	}
	for _, node := range []*testNode{secondActive, secondStandby} {
		node.SetPeers(firstStandby.asValidator())
	}
	waitForBothSides(firstActive, secondActive, true)
	requireTraffic(t, firstActive, secondActive)
	waitUntil(t, func() bool {
		return len(firstStandby.ListParkedPeers()) == 1 && len(secondStandby.ListParkedPeers()) == 1
	})
}

func TestPeerWithoutTheCapabilityMeetsOnlyTheActiveNode(t *testing.T) {
	t.Parallel()
	active, standby := startPartners(t)
	peer := startNode(t)
	peer.SetPeers([]Peer{{PublicKey: active.publicKey}})
	standby.SetPeers(peer.asValidator())
	active.SetPeers(peer.asValidator())
	waitForBothSides(active, peer, true)
	requireTraffic(t, active, peer)
	require.Empty(t, standby.ListParkedPeers())

	active.SetRole(RoleStandby)
	standby.SetRole(RoleActive)
	peer.waitForChanges(standby, true, false, true)
	standby.waitForChanges(peer, true)
	requireTraffic(t, standby, peer)
}

func TestFollowerStaysWithItsNodeAndThenFindsThePartner(t *testing.T) {
	t.Parallel()
	active, standby := startPartners(t)
	follower := startNode(t)
	standby.SetPeers([]Peer{{PublicKey: follower.publicKey}})
	connectNodes(follower, active, active.asPeer().Address)
	active.SetRole(RoleStandby)
	standby.SetRole(RoleActive)
	requireTraffic(t, active, follower)

	require.NoError(t, active.Close())
	follower.waitForChanges(standby, true, false, true)
	standby.waitForChanges(follower, true)
}

func TestParkedSessionIsPaddedInBothDirectionsAndNoHandlerSeesThat(t *testing.T) {
	t.Parallel()
	active, standby, peer := startPairAndPeer(t)
	for _, node := range []*testNode{standby, peer} {
		waitUntil(t, func() bool {
			statistics := node.GetStatistics()
			return min(statistics[LaneBulk].ReceivedBytes, statistics[LaneSync].ReceivedBytes) >= maxPaddingBytes
		})
	}
	require.Zero(t, active.GetStatistics()[LaneBulk].ReceivedBytes)

	active.SetRole(RoleStandby)
	standby.SetRole(RoleActive)
	peer.waitForChanges(standby, true, false, true)
	standby.waitForChanges(peer, true)
	requireTraffic(t, standby, peer)
}
