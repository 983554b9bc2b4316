package e2e

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

func TestValidatorSetWithoutALiveQuorumIsNeitherProposedNorApproved(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 2, latestRelease)
	first, second := founders[0], founders[1]
	absent := network.createMember("absent", "absent")
	first.runCommand(1, "governance", "propose", "--add-validator", absent.getDescriptorPath()+"=1")
	require.JSONEq(t, "[]", first.runCommand(0, "governance", "list", "--json"))

	// This node is online at the proposal, and hangs or stops before the last approval.
	joining := first.startFollower("joining")
	second.runCommand(0, "peer", "add", protocol.ChecksummedKey(joining.PublicKey).String())
	proposalID := first.runGovernance(0, "propose", "--add-validator", joining.getDescriptorPath()+"=1").ProposalID
	require.NoError(t, syscall.Kill(joining.process.ID(), syscall.SIGSTOP))
	settleTransfer(t, network.newClient(nil, second), protocol.Address{1})
	second.runCommand(1, "governance", "approve", proposalID, "--timeout", "1m")
	require.NoError(t, syscall.Kill(joining.process.ID(), syscall.SIGCONT))
	joining.stop()
	second.waitForStatus(func(status *nerovav1.GetStatusResponse) bool { return countConnectedPeers(status) == 1 })
	second.runCommand(1, "governance", "approve", proposalID)
	settleTransfer(t, network.newClient(nil, founders...), protocol.Address{1})

	joining.start(latestRelease)
	second.waitForStatus(func(status *nerovav1.GetStatusResponse) bool { return countConnectedPeers(status) == 2 })
	waitUntilCurrent("following", joining)
	require.Equal(t, "enacted", second.runGovernance(0, "approve", proposalID).Status)
	require.Len(t, settleTransfer(t, network.newClient(nil, joining), protocol.Address{1}).Block.Certificate.Signatures, 3)
}

func countConnectedPeers(status *nerovav1.GetStatusResponse) (count int) {
	for _, peer := range status.GetPeers() {
		if peer.GetIsConnected() {
			count++
		}
	}
	return count
}

func TestConcurrentProposalsChangeOnlyTheParametersThatTheyName(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 2, latestRelease)
	expected := network.genesis.Parameters
	expected.ActivationDelay, expected.ReadinessNumerator = 77, 6
	firstID := founders[0].runGovernance(0, "propose", "--set-parameter", "activation_delay=77").ProposalID
	secondID := founders[0].runGovernance(0, "propose", "--set-parameter", "readiness_numerator=6").ProposalID

	for _, id := range []string{firstID, secondID} {
		require.Equal(t, "enacted", founders[1].runGovernance(0, "approve", id).Status)
	}

	actual, err := network.newClient(nil, founders[1]).GetParameters(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestSecondParameterProposalIsRefusedBeforeVersion4(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 2, 3)
	firstID := founders[0].runGovernance(0, "propose", "--set-parameter", "activation_delay=77").ProposalID

	founders[0].runCommand(1, "governance", "propose", "--set-parameter", "network_name=renamed")

	founders[1].runGovernance(0, "approve", firstID)
	enactProposal([]*member{founders[1], founders[0]}, "--set-parameter", "network_name=renamed")
	actual, err := network.newClient(nil, founders[0]).GetParameters(t.Context())
	require.NoError(t, err)
	require.Equal(t, []any{uint64(77), "renamed"}, []any{actual.ActivationDelay, actual.NetworkName})
}
