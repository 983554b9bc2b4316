package conformance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

func TestReplacingGovernanceKeysWithdrawsTheirApprovals(t *testing.T) {
	chain, err := NewChain(release.NewRegistry(), 5, []uint64{1, 1, 1, 1}, 40)
	require.NoError(t, err)
	s, stolenKey := &scenario{Chain: chain, t: t}, DeriveValidatorKey(0)
	id := protocol.ComputeProposalID(s.addTransaction(protocol.ResultSucceeded, newIssuerProposal(1, counterparty), DeriveValidatorKey(1)))
	s.addTransaction(protocol.ResultSucceeded, protocol.Approve{ProposalID: id}, stolenKey)
	s.addTransaction(protocol.ResultSucceeded, s.newSetSigners(2, deriveCosigners(2)...), stolenKey)
	s.commitBlock("the validator replaces the key that has approved")

	knownissue.ExpectFailure(t, "the replaced key's approval counts", func(t require.TestingT) {
		require.NotContains(t, s.System.Proposals[0].Approvals, stolenKey.PublicKey(), "the replaced key's approval counts")
	})
}
