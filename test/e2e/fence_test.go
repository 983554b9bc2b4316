package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

const overrideFlag = "--accept-double-signing-risk"

func (n *testNetwork) runCommand(index int, arguments ...string) string {
	n.t.Helper()
	output, err := captureCommand(n.t, append(arguments, "--home", n.getHome(index))...)
	require.NoError(n.t, err, output)
	return output
}

func (n *testNetwork) overrideFences(indexes ...int) {
	n.t.Helper()
	for _, index := range indexes {
		n.runCommand(index, "fence", "override", overrideFlag)
	}
}

// waitForTimeout returns the current height of a validator once it has timed out there.
func (r *checkedRun) waitForTimeout(index int) (height uint64) {
	r.t.Helper()
	return r.waitForStatus(index, func(status *nerovav1.GetStatusResponse) bool {
		return slices.ContainsFunc(r.findLogEntries(index, "round timed out"), func(entry logEntry) bool { return entry.Height == status.GetHeight()+1 })
	}).GetHeight() + 1
}

// loseVotesAtStalledHeight restores an old backup of validator 2 after it has
// timed out at a height that cannot commit. Validator 3 is killed and restored too.
func (r *checkedRun) loseVotesAtStalledHeight() (stalledHeight uint64) {
	r.t.Helper()
	r.applyAction(scenario.SaveDisk, 2, 3)
	r.waitForBlocks(5)
	r.applyAction(scenario.Kill, 1, 3)
	stalledHeight = r.waitForTimeout(2)
	r.applyAction(scenario.Kill, 2)
	r.applyAction(scenario.RestoreDisk, 2, 3)
	return stalledHeight
}

func TestFencedThirdWaitsForTheOverride(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(4, latestRelease)
	// Validators 2 and 3 hold exactly one third.
	plan.Power.List = []uint64{2, 2, 1, 1}
	run := startBackgroundLoad(t, plan)
	stalledHeight := run.loseVotesAtStalledHeight()

	output, err := captureCommand(t, "fence", "override", "--home", run.getHome(1), overrideFlag)
	require.Error(t, err)
	require.Contains(t, output, "is not fenced")
	run.applyAction(scenario.Start, 1, 2, 3)
	// Neither answers the other's handshake, so they cannot even compute a fence.
	run.waitForReason("signing record", 2, 3)
	run.waitForHeight(stalledHeight-1, 2, 3)
	for _, index := range []int{2, 3} {
		run.waitForLogEntries(index, "signing record may lack votes", 1)
	}
	run.waitForStatus(0, func(status *nerovav1.GetStatusResponse) bool { return !status.GetIsCurrent() })
	require.LessOrEqual(t, run.getStatus(0).GetHeight(), stalledHeight)

	output, err = captureCommand(t, "fence", "override", "--home", run.getHome(2), overrideFlag)
	require.Error(t, err)
	require.Contains(t, output, "stop the node")
	run.applyAction(scenario.Kill, 2)
	require.Less(t, readSigningRecord(t, run.getHome(2)).Ballots[0].Height, stalledHeight, "nothing is signed while fenced")
	output, err = captureCommand(t, "fence", "override", "--home", run.getHome(2))
	require.ErrorContains(t, err, "exit status 2")
	require.Contains(t, output, overrideFlag)
	require.True(t, readSigningRecord(t, run.getHome(2)).IsStale)

	output, err = captureCommand(t, "fence", "override", "--home", run.getHome(2), overrideFlag)
	require.NoError(t, err, output)
	run.applyAction(scenario.Start, 2)
	run.waitForMode(nodeinfo.ModeVoting, 3)

	requireAllVotingOnLatestRelease(t, run.requirePromisesAfterOutage().Report)
}

// The others cannot supply a quorum of replies, so this validator cannot even compute a fence.
func TestWipedValidatorWithAThirdOfPowerNeedsTheOverride(t *testing.T) {
	t.Parallel()
	run := startBackgroundLoad(t, newFastScenario(3, latestRelease))
	run.waitForBlocks(3)
	run.applyAction(scenario.Kill, 2)
	run.applyAction(scenario.WipeDisk, 2)
	run.applyAction(scenario.Start, 2)
	height := run.getStatus(0).GetHeight()
	status := run.waitForStatus(2, func(status *nerovav1.GetStatusResponse) bool {
		return status.GetHeight() >= height && status.GetMode() == string(nodeinfo.ModeStarting)
	})
	require.Contains(t, status.GetReason(), "signing record")

	require.Contains(t, run.followRunbook("lost-quorum.md", nil, 2), "signing record")
	run.waitForBlocks(3)

	requireAllVotingOnLatestRelease(t, run.requirePromisesAfterOutage().Report)
}

// Their answers of height 0 would give each other a fence at height 2, and once
// they had two blocks they could commit a second chain without the last validator.
func TestWipedValidatorsDoNotCompleteEachOthersHandshakes(t *testing.T) {
	t.Parallel()
	plan, wiped := newFastScenario(5, latestRelease), []int{1, 2, 3, 4}
	plan.Power.List = []uint64{1, 10, 10, 10, 10}
	run := startBackgroundLoad(t, plan)
	run.waitForBlocks(5)
	run.applyAction(scenario.Kill, 1, 2)
	stalledHeight := run.waitForTimeout(0)
	run.applyAction(scenario.Kill, 0, 3, 4)
	run.applyAction(scenario.WipeDisk, wiped...)
	run.applyAction(scenario.Start, wiped...)
	for _, index := range wiped {
		run.waitForStatus(index, func(status *nerovav1.GetStatusResponse) bool {
			return len(slices.DeleteFunc(status.GetPeers(), func(peer *nerovav1.Peer) bool { return peer.GetRelease() == 0 })) == len(wiped)-1
		})
	}

	run.applyAction(scenario.Start, 0)
	for _, index := range wiped {
		run.waitForStatus(index, func(status *nerovav1.GetStatusResponse) bool {
			require.Empty(t, run.findLogEntries(index, "signing nothing up to the fence"))
			return status.GetHeight()+1 >= stalledHeight && status.GetMode() == string(nodeinfo.ModeStarting)
		})
	}
	run.applyAction(scenario.Kill, wiped...)
	for _, index := range wiped {
		output, err := captureCommand(t, "fence", "override", "--home", run.getHome(index), overrideFlag)
		require.NoError(t, err, output)
	}
	run.applyAction(scenario.Start, wiped...)
	run.waitForBlocks(3)
	requireAllVotingOnLatestRelease(t, run.requirePromisesAfterOutage().Report)
}

// offerConflictingProposal answers the handshake with a prevote that the node has
// forgotten, proposes another block for that round, and returns the node's status.
func (m *mockValidators) offerConflictingProposal() *nerovav1.GetStatusResponse {
	_, forgotten := m.buildFirstBlock(2)
	block, proposal := m.buildFirstBlock(1)
	forgotten.Type, proposal.Type = protocol.VotePrevote, protocol.VoteProposal
	m.sendMessage(wire.Status{ProposeUntil: 1, Release: 1, Versions: release.NewRegistry().Supported()[:1]})
	m.sendMessage(wire.Proposal{Vote: m.signVote(1, proposal), Header: block.Header})
	m.sendMessage(wire.HelloReply{Nonce: m.nonce, LastVote: new(m.signVote(0, forgotten))})
	return waitForNodeStatus(m.t, m.node.client, 0, func(status *nerovav1.GetStatusResponse) bool {
		return status.GetMode() != string(nodeinfo.ModeStarting)
	})
}

func TestForgottenVoteIsNotContradictedEvenAfterAnOverride(t *testing.T) {
	t.Parallel()
	// The mock peer alone is a quorum, and the proposer of every round.
	m := startMockValidators(t, latestRelease, protocol.MaxValidatorPower)
	require.EqualValues(t, nodeinfo.ModeFenced, m.offerConflictingProposal().GetMode())
	m.node.Kill()
	require.Empty(t, readSigningRecord(t, m.node.home).Ballots)

	output, err := captureCommand(t, "fence", "override", "--home", m.node.home, overrideFlag)
	require.NoError(t, err, output)
	m.node.startProcess(t)
	m.waitForHandshake()
	require.EqualValues(t, nodeinfo.ModeVoting, m.offerConflictingProposal().GetMode())
	require.Equal(t, protocol.Ballot{Version: 1, Height: 1, Type: protocol.VoteTimeout}, waitForMessage[wire.Vote](m).Vote.Ballot)
}

func readSigningRecord(t *testing.T, home string) signer.Record {
	t.Helper()
	opened := openSigner(t, home)
	defer opened.Close()
	return opened.Record()
}

func openSigner(t *testing.T, home string) *signer.Signer {
	t.Helper()
	key, err := keyfile.Load(config.KeyPath(home))
	require.NoError(t, err)
	document, err := genesis.Load(config.GenesisPath(home))
	require.NoError(t, err)
	opened, err := signer.Open(vfs.OS, config.SignerDirectory(home), config.Default().SigningMarkPath(home), key, document.Hash())
	require.NoError(t, err)
	return opened
}

func TestSecondProcessWithTheSameKeySignsNothing(t *testing.T) {
	t.Parallel()
	const target = 3
	run := startBackgroundLoad(t, newFastScenario(4, latestRelease))
	key, err := keyfile.Load(config.KeyPath(run.getHome(target)))
	require.NoError(t, err)
	settings, err := config.Load(run.getHome(target))
	require.NoError(t, err)
	hasMode := func(mode nodeinfo.Mode) func(*nerovav1.GetStatusResponse) bool {
		return func(status *nerovav1.GetStatusResponse) bool { return status.GetMode() == string(mode) }
	}
	// A node that the machine delays for a few blocks catches up briefly.
	hasCaughtUp := func(status *nerovav1.GetStatusResponse) bool { return !hasMode(nodeinfo.ModeCatchingUp)(status) }

	second := startStandaloneNode(t, latestRelease, key, run.Genesis, settings)
	waitForNodeStatus(t, second.client, 0, hasMode(nodeinfo.ModeDuplicateKey))
	run.waitForBlocks(5)
	require.EqualValues(t, nodeinfo.ModeVoting, run.waitForStatus(target, hasCaughtUp).GetMode())
	second.Kill()
	require.Empty(t, readSigningRecord(t, second.home).Ballots)

	// A standby replaces a process that was only unresponsive, and that process returns.
	run.applyAction(scenario.Pause, target)
	standby := startStandaloneNode(t, latestRelease, key, run.Genesis, settings)
	waitForNodeStatus(t, standby.client, 0, hasMode(nodeinfo.ModeVoting))
	run.waitForBlocks(3)
	run.applyAction(scenario.Resume, target)
	run.waitForMode(nodeinfo.ModeDuplicateKey, target)
	run.waitForBlocks(3)
	require.EqualValues(t, nodeinfo.ModeVoting, waitForNodeStatus(t, standby.client, 0, func(status *nerovav1.GetStatusResponse) bool {
		return status.GetIsCurrent() && hasCaughtUp(status)
	}).GetMode())

	run.requirePromises()
}
