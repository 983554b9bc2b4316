package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/checker"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// restoreQuorum returns a stopped network in which validators 0 to 2 have old
// disks, and only validator 3 has committed latestHeight.
func restoreQuorum(t *testing.T) (n *testNetwork, latestHeight uint64) {
	network, err := devnet.CreateNetwork(t.Context(), devnet.Specification{Scenario: newFastScenario(4, latestRelease), Accounts: testAccounts},
		devnet.Options{Directory: prepareDirectory(t), ReleaseDirectory: releaseDirectory})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, network.Close()) })
	require.NoError(t, network.Start())
	n = &testNetwork{Network: network, t: t}
	n.client, err = network.NewClient()
	require.NoError(t, err)
	n.waitForBlocks(3)
	n.applyAction(scenario.SaveDisk, 0, 1, 2)
	savedHeight := n.getStatus(0).GetHeight()
	latestHeight = n.waitForStatus(3, func(status *nerovav1.GetStatusResponse) bool { return status.GetHeight() > savedHeight+10 }).GetHeight()
	n.applyAction(scenario.Kill, 0, 1, 2, 3)
	n.applyAction(scenario.RestoreDisk, 0, 1, 2)
	return n, latestHeight
}

func TestBothSidesOfAForkStopWhenTheyMeet(t *testing.T) {
	t.Parallel()
	n, _ := restoreQuorum(t)
	n.overrideFences(0, 1, 2)
	n.applyAction(scenario.Start, 0, 1, 2)
	n.waitForBlocks(5)
	n.applyAction(scenario.Start, 3)
	for index := range 4 {
		require.Contains(t, n.waitForMode(nodeinfo.ModeDiverged, index).GetReason(), "conflicting certificates")
	}
	n.applyAction(scenario.Kill, 1, 2, 3)
	require.NoError(t, n.ApplyEvent(newUpgrade(0, latestRelease, 0)))
	require.False(t, n.waitForMode(nodeinfo.ModeDiverged, 0).GetIsCurrent())
	require.NoError(t, n.Close())
	violations := checker.SummarizeNode(checker.NodeInput{Home: n.getHome(0), Genesis: n.Genesis}).Violations
	require.Len(t, violations, 1)
	require.Equal(t, checker.KindFork, violations[0].Kind)
}

func TestOneReachablePeerKeepsARestoredQuorumFromForking(t *testing.T) {
	t.Parallel()
	n, latestHeight := restoreQuorum(t)
	n.applyAction(scenario.Start, 3)
	for index := range 3 {
		n.applyAction(scenario.Start, index)
		n.waitForStatus(index, func(status *nerovav1.GetStatusResponse) bool { return status.GetHeight() >= latestHeight })
	}
	require.NoError(t, n.Close())
	hashes := map[protocol.Hash]bool{}
	for index := range 4 {
		summary := checker.SummarizeNode(checker.NodeInput{Home: n.getHome(index), Genesis: n.Genesis, FromHeight: latestHeight})
		require.Empty(t, summary.Violations)
		hashes[summary.Headers[0].Hash] = true
	}
	require.Len(t, hashes, 1)
}

func TestReplayStopsAtACertifiedBlockWithAnotherParent(t *testing.T) {
	t.Parallel()
	m := startMockValidators(t, 3, 1)
	block, ballot := m.buildFirstBlock(1)
	block.Header.ParentHash[0]++
	ballot.BlockHash = block.Header.ComputeHash()
	m.sendMessage(wire.Status{Height: 1, EarliestHeight: 1, Release: 1, Versions: release.NewRegistry().Supported()[:1]})
	waitForMessage[wire.BlockRequest](m)
	m.sendMessage(wire.Block{Block: block, Certificate: m.certifyBallot(ballot, largeSetQuorum)})
	status := waitForNodeStatus(t, m.node.client, 0, func(status *nerovav1.GetStatusResponse) bool {
		return status.GetMode() == string(nodeinfo.ModeDiverged)
	})
	require.Contains(t, status.GetReason(), "conflicting certificates")
}
