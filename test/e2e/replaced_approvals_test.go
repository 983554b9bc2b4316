package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/protocol"
)

func TestSetSignersNamesTheApprovalsOfReplacedKeys(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 4, latestRelease)
	owner, other := founders[0], founders[1]
	approvedID := other.runGovernance(0, "propose", "--set-parameter", "activation_delay=50").ProposalID
	owner.runGovernance(0, "approve", approvedID)
	proposedID := owner.runGovernance(0, "propose", "--set-parameter", "activation_delay=60").ProposalID
	ledger := network.newClient(nil, owner)
	expectedProposals, err := ledger.ListProposals(t.Context())
	require.NoError(t, err)
	arguments := []string{
		"account", "set-signers", "--from", owner.PublicKey.Address().String(), "--key", config.KeyPath(owner.home),
		"--threshold", "1", "--signer", protocol.ChecksummedKey(protocol.GenerateKey().PublicKey()).String(),
	}

	_, warnings := owner.captureStreams(2, append(arguments, "--receipt", owner.getDescriptorPath())...)
	require.NotContains(t, warnings, " approval ")
	proposals, err := ledger.ListProposals(t.Context())
	require.NoError(t, err)
	require.Equal(t, expectedProposals, proposals)

	_, warnings = owner.captureStreams(0, arguments...)
	require.Contains(t, warnings, "nerova governance withdraw "+approvedID)
	require.Contains(t, warnings, "nerova governance withdraw "+proposedID)
}
