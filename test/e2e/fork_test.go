package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/testnet/checker"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// restoreQuorum returns a stopped network in which validators 0 to 2 have old
// disks and do not detect that, as after a restore of whole images. Only validator 3 has committed latestHeight.
func restoreQuorum(t *testing.T) (n *testNetwork, latestHeight uint64) {
	n = startTestNetwork(t, newFastScenario(4, latestRelease))
	n.waitForBlocks(3)
	n.applyAction(scenario.SaveDisk, 0, 1, 2)
	savedHeight := n.getStatus(0).GetHeight()
	latestHeight = n.waitForStatus(3, func(status *nerovav1.GetStatusResponse) bool { return status.GetHeight() > savedHeight+10 }).GetHeight()
	n.applyAction(scenario.Kill, 0, 1, 2, 3)
	n.applyAction(scenario.RestoreDisk, 0, 1, 2)
	for index := range 3 {
		opened := openSigner(t, n.getHome(index))
		_, err := opened.Execute(signer.Request{Fence: new(uint64(0))})
		require.NoError(t, errors.Join(err, opened.Close()))
	}
	return n, latestHeight
}

// createFork returns a network that has stopped, because validator 3 has another chain than the others.
func createFork(t *testing.T) *testNetwork {
	n, _ := restoreQuorum(t)
	n.applyAction(scenario.Start, 0, 1, 2)
	n.waitForBlocks(5)
	n.applyAction(scenario.Start, 3)
	for index := range 4 {
		require.Contains(t, n.waitForMode(nodeinfo.ModeDiverged, index).GetReason(), "conflicting certificates")
	}
	return n
}

func TestBothSidesOfAForkStopWhenTheyMeet(t *testing.T) {
	t.Parallel()
	n := createFork(t)
	n.applyAction(scenario.Kill, 1, 2, 3)
	require.NoError(t, n.ApplyEvent(newUpgrade(0, latestRelease, 0)))
	require.False(t, n.waitForMode(nodeinfo.ModeDiverged, 0).GetIsCurrent())
	require.NoError(t, n.Close())
	violations := checker.SummarizeNode(checker.NodeInput{Home: n.getHome(0), Genesis: n.Genesis}).Violations
	require.Len(t, violations, 1)
	require.Equal(t, checker.KindFork, violations[0].Kind)
}

// payWithReceipt returns the path of the receipt file.
func (n *testNetwork) payWithReceipt(index int) string {
	n.t.Helper()
	n.waitForStatus(index, (*nerovav1.GetStatusResponse).GetIsCurrent)
	path := filepath.Join(n.t.TempDir(), "payment.receipts")
	assets, err := n.client.GetAssets(n.t.Context())
	require.NoError(n.t, err)
	n.runCommand(index, "transfer", "--key", n.ListAccountKeyPaths()[0], "--to", protocol.Address{1}.String(),
		"--amount", "1", "--asset", assets[0].Code, "--receipt", path)
	return path
}

func TestForkRunbookRejectsReceiptsOfTheAbandonedChain(t *testing.T) {
	t.Parallel()
	n := startTestNetwork(t, newFastScenario(4, latestRelease))
	common := n.payWithReceipt(0)
	n.waitForBlocks(2)
	commonHeight := n.getStatus(0).GetHeight()
	n.applyAction(scenario.SaveDisk, 0, 1, 2)
	n.waitForBlocks(3)
	abandoned := n.payWithReceipt(3)
	n.applyAction(scenario.Kill, 0, 1, 2, 3)
	abandonedHeight := readStoredHeight(t, n.getHome(3))
	n.applyAction(scenario.RestoreDisk, 0, 1, 2)
	for index := range 3 {
		n.runCommand(index, "fence", "override", overrideFlag, "--abandon-blocks-after", fmt.Sprint(readStoredHeight(t, n.getHome(index))))
	}
	n.applyAction(scenario.Start, 0, 1, 2)
	var err error
	n.client, err = n.NewClient()
	require.NoError(t, err)
	kept := n.payWithReceipt(0)
	n.waitForHeight(abandonedHeight+2, 0)
	n.waitForBlocks(2)

	n.applyAction(scenario.Kill, 0, 1, 2)
	var summary datadir.Summary
	require.NoError(t, json.Unmarshal([]byte(n.runCommand(0, "verify", "--json")), &summary))
	requireRejected := func(cause, path string, flags ...string) {
		output, err := captureCommand(t, append([]string{"receipt", "verify", path}, flags...)...)
		require.Error(t, err, output)
		require.Contains(t, output, cause)
	}
	for index := range 4 {
		n.editConfig(index, func(settings *config.Config) {
			settings.Sync.CheckpointHeight, settings.Sync.CheckpointValidatorsHash = summary.Height, summary.ValidatorsHash
		})
		requireRejected("names no block", abandoned, "--home", n.getHome(index))
		n.editConfig(index, func(settings *config.Config) {
			settings.Sync.CheckpointBlockHash, settings.Sync.CheckpointCommonHeight = &summary.BlockHash, commonHeight
		})
	}
	n.applyAction(scenario.WipeDisk, 3)
	n.applyAction(scenario.Start, 0, 1, 2, 3)
	n.waitForMode(nodeinfo.ModeVoting, 3)
	requireRejected("abandoned chain", abandoned, "--home", n.getHome(3))
	n.runCommand(3, "receipt", "verify", kept)

	offline := []string{"--genesis", n.Genesis.Hash().String(), "--checkpoint", fmt.Sprintf("%d:%s:%d", summary.Height, summary.BlockHash, commonHeight)}
	requireRejected("--node", abandoned, offline...)
	requireRejected("abandoned chain", abandoned, append(offline, "--node", n.ListEndpoints()[0])...)
	require.NoError(t, newCommand(t, append([]string{"receipt", "verify", common}, offline...)...).Run())

	reader, err := n.NewClient()
	require.NoError(t, err)
	for block, err := range reader.StreamBlocks(t.Context(), client.BlockRange{From: 1, To: 1, HeadersOnly: true}) {
		require.NoError(t, err)
		low := []string{"--genesis", n.Genesis.Hash().String(), "--checkpoint", fmt.Sprintf("1:%s", block.Certificate.BlockHash), "--node", n.ListEndpoints()[0]}
		n.waitForStatus(0, (*nerovav1.GetStatusResponse).GetIsCurrent)
		requireRejected("abandoned chain", abandoned, low...)
		require.NoError(t, newCommand(t, append([]string{"receipt", "verify", kept}, low...)...).Run())
	}

	// A node stops if it holds another block at the checkpoint, and if it replays one.
	n.applyAction(scenario.Kill, 3)
	n.editConfig(3, func(settings *config.Config) { settings.Sync.CheckpointBlockHash = &protocol.Hash{1} })
	for _, action := range []scenario.Action{scenario.Start, scenario.WipeDisk} {
		n.applyAction(action, 3)
		require.Contains(t, n.waitForMode(nodeinfo.ModeDiverged, 3).GetReason(), "checkpoint_block_hash")
	}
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
	m := startMockValidators(t, latestRelease, 1)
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
