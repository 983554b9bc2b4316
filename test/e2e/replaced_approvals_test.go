package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/protocol"
)

func TestSetSignersWithdrawsTheApprovalsOfReplacedKeys(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 4, latestRelease)
	owner, other := founders[0], founders[1]
	owner.runGovernance(0, "approve", other.runGovernance(0, "propose", "--set-parameter", "activation_delay=50").ProposalID)
	owner.runGovernance(0, "propose", "--set-parameter", "activation_delay=60")
	supportedID := owner.runGovernance(0, "propose", "--set-parameter", "activation_delay=70").ProposalID
	owner.runGovernance(0, "approve", supportedID, "--key", config.KeyPath(other.home))

	_, warnings := owner.captureStreams(0, "account", "set-signers", "--from", owner.PublicKey.Address().String(), "--key", config.KeyPath(owner.home),
		"--threshold", "1", "--signer", protocol.ChecksummedKey(protocol.GenerateKey().PublicKey()).String())

	proposals, err := network.newClient(nil, owner).ListProposals(t.Context())
	require.NoError(t, err)
	require.Len(t, proposals, 2)
	require.Equal(t, []protocol.PublicKey{other.PublicKey}, proposals[0].Approvals)
	require.Equal(t, supportedID, proposals[1].ID.String(), "a withdrawal would discard the other validator's approval")
	require.Contains(t, warnings, "nerova governance withdraw "+supportedID)
}
