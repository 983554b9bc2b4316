package conformance

import (
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
)

func newIssuerProposal(asset protocol.AssetID, issuerIndex int) protocol.Propose {
	return protocol.Propose{Actions: []protocol.Action{protocol.SetIssuer{Asset: asset, Issuer: DeriveAddress(issuerIndex)}}}
}

// addIssuerChange has validators 0 to 2, a quorum at genesis, replace the issuer of asset 1.
func (s *scenario) addIssuerChange(issuerIndex int) {
	s.addApprovedProposal(newIssuerProposal(1, issuerIndex).Actions...)
}

func runIssuerReplacement(s *scenario) {
	former, successor, parent := DeriveAccountKey(1), DeriveAccountKey(counterparty), s.System
	mint := protocol.Mint(newTransfer(counterparty, 1, 2))
	s.addTransaction(protocol.ResultInvalidAsset, newIssuerProposal(AssetCount, counterparty), DeriveValidatorKey(0))
	s.addTransaction(protocol.ResultSucceeded, account.Pause{Asset: 1, IsPaused: true}, former)
	s.addIssuerChange(counterparty)
	s.addTransaction(protocol.ResultUnauthorized, account.Pause{Asset: 1}, former)
	s.addTransaction(protocol.ResultPaused, mint, successor)
	s.addTransaction(protocol.ResultSucceeded, account.Pause{Asset: 1}, successor)
	s.addTransaction(protocol.ResultUnauthorized, mint, former)
	s.addTransaction(protocol.ResultSucceeded, mint, successor)
	s.addTransaction(protocol.ResultSucceeded, protocol.Burn{Asset: 1, Amount: mint.Amount}, successor)
	s.commitBlock("a new issuer takes over from the next transaction, with the restrictions in force")
	table, _ := s.Header.FindAssetTable()
	require.Equal(s.t, protocol.NewAssetTable(s.System.Assets), table)
	require.NotEqual(s.t, protocol.NewAssetTable(parent.Assets), table)

	s.addIssuerChange(1)
	s.commitBlock("the issuer changes again")
}

func runGovernanceKeys(s *scenario) {
	const succeeded, unauthorized = protocol.ResultSucceeded, protocol.ResultUnauthorized
	votingKey, governanceKeys, proposal := DeriveValidatorKey(0), deriveCosigners(2), newIssuerProposal(1, counterparty)
	delegateGovernance := func(operation protocol.Operation, validator *protocol.PrivateKey) protocol.Operation {
		return account.NewDelegatedGovernance(validator.PublicKey(), operation)
	}
	s.addTransaction(unauthorized, delegateGovernance(proposal, votingKey), governanceKeys...)
	s.addTransaction(unauthorized, delegateGovernance(proposal, governanceKeys[0]), votingKey, governanceKeys[0])
	s.addTransaction(succeeded, s.newSetSigners(2, governanceKeys...), votingKey)
	id := protocol.ComputeProposalID(s.addTransaction(succeeded, delegateGovernance(proposal, votingKey), governanceKeys...))
	for _, operation := range []protocol.Operation{
		proposal, protocol.Propose{Actions: []protocol.Action{protocol.SetPower{PublicKey: votingKey.PublicKey(), Power: 2}}},
		protocol.Approve{ProposalID: id}, protocol.Withdraw{ProposalID: id}, delegateGovernance(proposal, votingKey),
	} {
		s.addTransaction(unauthorized, operation, votingKey)
	}
	s.addTransaction(succeeded, delegateGovernance(protocol.Approve{ProposalID: id}, votingKey), DeriveValidatorKey(1), governanceKeys[0], governanceKeys[1])
	s.commitBlock("governance keys replace the voting key in governance, and carry its power once")
	require.Equal(s.t, []protocol.PublicKey{votingKey.PublicKey()}, s.System.Proposals[0].Approvals)

	s.requireMalformed("signal by governance keys", delegateGovernance(protocol.Signal{}, votingKey), governanceKeys...)
	signal := s.NewInput(s.SignOperation(protocol.Signal{}, votingKey))
	execution, err := s.Registry.Execute(s.System, s.State, signal)
	require.NoError(s.t, err)
	require.Equal(s.t, succeeded, execution.Results[0].Code, "the voting key still signals")

	s.addTransaction(succeeded, delegateGovernance(protocol.Withdraw{ProposalID: id}, votingKey), governanceKeys...)
	s.addTransaction(succeeded, account.NewDelegated(votingKey.PublicKey().Address(), s.newSetSigners(1, votingKey)), governanceKeys...)
	s.commitBlock("governance keys close a proposal and return the authority")
	require.Empty(s.t, s.System.Proposals)
}
