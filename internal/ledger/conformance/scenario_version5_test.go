package conformance

import (
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/settlement"
)

func runSettlementCount(s *scenario) {
	const firstIndex, secondIndex = 30, 31
	first, second := DeriveAccountKey(firstIndex), DeriveAccountKey(secondIndex)
	exchange := newExchange(firstIndex, secondIndex)
	keyedExchange := keyed.Settlement{Settlement: exchange, Details: keyed.Details{Key: newKey(5, 0)}}
	s.addTransaction(protocol.ResultSucceeded, exchange, first, second)
	s.addTransaction(protocol.ResultSucceeded, delegateOperation(firstIndex, exchange), first, second)
	s.addTransaction(protocol.ResultSucceeded, delegateOperation(firstIndex, keyedExchange), first, second)
	s.addTransaction(protocol.ResultUnauthorized, delegateOperation(firstIndex, exchange), first)
	s.addTransaction(protocol.ResultSucceeded, delegateOperation(firstIndex, newTransfer(secondIndex, 0, 1)), first)
	s.commitBlock("the header counts successful settlements, delegated or not")
	require.EqualValues(s.t, 3, settlement.ReadHeaderExtension(codec.NewReader(s.Header.Extension)).SettlementCount)
}

// addApprovedProposal has validators 0 to 2, a quorum at genesis, approve actions.
func (s *scenario) addApprovedProposal(actions ...protocol.Action) protocol.Hash {
	id := s.addPropose(protocol.ResultSucceeded, 0, actions...)
	s.addApprove(protocol.ResultSucceeded, 1, id)
	s.addApprove(protocol.ResultSucceeded, 2, id)
	return id
}

const thiefIndex = 93

func newBurnAction(amount protocol.Amount) protocol.AuthorizeBurn {
	return protocol.AuthorizeBurn{Holder: DeriveAddress(thiefIndex), Amount: amount}
}

func runFrozenBurns(s *scenario) {
	const succeeded, unauthorized = protocol.ResultSucceeded, protocol.ResultUnauthorized
	issuer, supply := DeriveAccountKey(0), s.readWords(protocol.ComputeSupplyKey(0))[0]
	stolen, _ := protocol.MaxAmount().Sub(supply)
	largeAmount, _ := stolen.Sub(protocol.NewAmount(1))
	small, large := newBurnAction(protocol.NewAmount(1)), newBurnAction(largeAmount)
	addBurn := func(expected protocol.ResultCode, id protocol.Hash, action protocol.AuthorizeBurn) {
		s.addTransaction(expected, account.BurnFrozen{ProposalID: id, AuthorizeBurn: action}, issuer)
	}
	s.addTransaction(succeeded, protocol.Mint{To: small.Holder, Amount: stolen}, issuer)
	s.addTransaction(protocol.ResultOverflow, protocol.Mint{To: small.Holder, Amount: small.Amount}, issuer)
	addBurn(protocol.ResultUnknownProposal, protocol.Hash{}, small)
	id := s.addPropose(succeeded, 0, small, large)
	s.addApprove(succeeded, 1, id)
	addBurn(unauthorized, id, small)
	s.addApprove(succeeded, 2, id)
	addBurn(protocol.ResultNotFrozen, id, small)
	s.addTransaction(succeeded, newFreeze(thiefIndex, 0, true), issuer)
	addBurn(unauthorized, id, newBurnAction(stolen))
	addBurn(unauthorized, id, protocol.AuthorizeBurn{Holder: DeriveAddress(counterparty), Amount: small.Amount})
	addBurn(protocol.ResultUnknownAsset, id, protocol.AuthorizeBurn{Asset: AssetCount, Amount: small.Amount})
	s.addTransaction(unauthorized, account.BurnFrozen{ProposalID: id, AuthorizeBurn: small}, DeriveAccountKey(1))
	s.addTransaction(unauthorized, delegateOperation(0, account.BurnFrozen{ProposalID: id, AuthorizeBurn: small}), DeriveAccountKey(1))
	s.addWithdraw(succeeded, 2, id)
	addBurn(unauthorized, id, small)
	s.commitBlock("a burn needs a quorum for that exact action, the issuer and a frozen balance")

	s.addApprove(succeeded, 2, id)
	s.addTransaction(succeeded, account.Pause{IsPaused: true}, issuer)
	addBurn(succeeded, id, small)
	addBurn(unauthorized, id, small)
	s.addTransaction(succeeded, account.Pause{}, issuer)
	s.commitBlock("an action burns once, even during a pause")
	require.Equal(s.t, []protocol.Action{large}, s.System.Proposals[0].Actions)

	s.addTransaction(succeeded, delegateOperation(0, account.BurnFrozen{ProposalID: id, AuthorizeBurn: large}), issuer)
	addBurn(protocol.ResultUnknownProposal, id, large)
	s.addTransaction(protocol.ResultFrozen, newTransfer(0, 0, 1), DeriveAccountKey(thiefIndex))
	id = s.addApprovedProposal(small)
	addBurn(protocol.ResultInsufficientFunds, id, small)
	s.commitBlock("the last burn closes the proposal, and a failed one leaves it open")
	require.Equal(s.t, supply, s.readWords(protocol.ComputeSupplyKey(0))[0])

	s.commitBlock("an approved burn is open at its expiry", func(input *rules.Input) { input.TimeMs = s.System.Proposals[0].ExpiryMs })
	addBurn(protocol.ResultUnknownProposal, id, small)
	s.commitBlock("an approved burn expires")

	s.addApprovedProposal(protocol.SetPower{PublicKey: derivePublicKey(0), Power: protocol.MaxValidatorPower})
	s.addWithdraw(succeeded, 0, s.addPropose(succeeded, 0, small))
	s.addPropose(succeeded, 0, protocol.SetPower{PublicKey: derivePublicKey(0), Power: 5})
	s.commitBlock("a burn stays open although its proposer alone is a quorum")
}

func runInvalidFrozenBurns(s *scenario) {
	issuer, validator, action := DeriveAccountKey(0), DeriveValidatorKey(0), newBurnAction(protocol.NewAmount(1))
	delegateGovernance := func(actions ...protocol.Action) protocol.Operation {
		return account.NewDelegatedGovernance(validator.PublicKey(), protocol.Propose{Actions: actions})
	}
	s.addTransaction(protocol.ResultInvalidAsset, delegateGovernance(protocol.AuthorizeBurn{Asset: AssetCount, Amount: action.Amount}), validator)
	s.commitBlock("a burn of an undefined asset cannot be proposed")

	s.requireMalformed("burn with another action", protocol.Propose{Actions: []protocol.Action{action, newAddAsset("EUR")}}, validator)
	s.requireMalformed("burn of 0", account.BurnFrozen{}, issuer)
	s.requireMalformed("burn with two signers", account.BurnFrozen{AuthorizeBurn: action}, issuer, validator)
	for _, operation := range []protocol.Operation{
		delegateOperation(0, account.BurnFrozen{AuthorizeBurn: action}), delegateOperation(0, newTransfer(1, 0, 1)),
		delegateGovernance(action), delegateGovernance(newAddAsset("EUR")), protocol.Propose{Actions: []protocol.Action{action}}, newIssuerProposal(0, 1),
	} {
		body := s.NewBody(operation, validator)
		body.Format.Version = map[protocol.Version]protocol.Version{4: 5, 5: 4}[body.Format.Version]
		s.requireRefusal("format version other than that of the contents", protocol.RefusalMalformed, body, validator)
	}
}

// addProbe adds a governance transaction that changes nothing, and whose result shows whether keys govern for validator.
func (s *scenario) addProbe(isAuthorized bool, validator *protocol.PrivateKey, keys ...*protocol.PrivateKey) {
	expected := map[bool]protocol.ResultCode{true: protocol.ResultUnknownProposal, false: protocol.ResultUnauthorized}[isAuthorized]
	s.addTransaction(expected, payment.AttachValidator(protocol.Approve{}, validator.PublicKey(), protocol.ListPublicKeys(keys)), keys...)
}

// commitProbes also requires admission to refuse exactly the unauthorized transactions.
func (s *scenario) commitProbes(name string) {
	admissions, err := s.Registry.Admit(s.System, s.State, s.pending)
	require.NoError(s.t, err)
	for index, admission := range admissions {
		require.Equal(s.t, s.expectedCodes[index] == protocol.ResultUnauthorized.String(), admission.Refusal != nil, "%s: transaction %d", name, index)
	}
	s.commitBlock(name)
}

func runGovernanceAccounts(s *scenario) {
	original, council := DeriveValidatorKey(3), deriveCosigners(2)
	first, second, third := DeriveValidatorKey(51), DeriveValidatorKey(52), DeriveValidatorKey(53)
	governanceAccount := first.PublicKey().Address()
	newRotation := func(from, to *protocol.PrivateKey) protocol.Action {
		return protocol.RotateKey{OldKey: from.PublicKey(), NewKey: to.PublicKey()}
	}
	s.addApprovedProposal(newRotation(original, first))
	s.addProbe(false, first, original)
	s.addProbe(true, first, first)
	s.addTransaction(protocol.ResultSucceeded, s.newSetSigners(2, council...), first)
	s.addApprovedProposal(newRotation(first, second))
	s.addProbe(false, second, second)
	s.commitBlock("a rotation keeps governance keys, even from its own block, and not the retired key")
	require.Equal(s.t, protocol.GovernanceAccounts{{Validator: second.PublicKey(), Account: governanceAccount}}, s.System.GovernanceAccounts)

	admissions, err := s.Registry.Admit(s.System, s.State, protocol.Transactions{
		s.SignOperation(s.newSetSigners(1, second), second), s.SignOperation(account.NewDelegated(governanceAccount, s.newSetSigners(1, second)), council...),
	})
	require.NoError(s.t, err)
	require.ErrorContains(s.t, admissions[0].Refusal, governanceAccount.String())
	require.Nil(s.t, admissions[1].Refusal)

	s.addTransaction(protocol.ResultSucceeded, s.newSetSigners(1, third), third)
	s.addApprovedProposal(newRotation(second, original), newRotation(original, third))
	s.commitBlock("two rotations in one proposal")
	s.addProbe(false, third, third)
	s.addProbe(false, third, council[0])
	s.addProbe(false, first, council...)
	s.addProbe(true, third, council...)
	s.commitProbes("only the kept account governs, whatever the signers of the new key's account")

	s.addTransaction(protocol.ResultSucceeded, account.NewDelegated(governanceAccount, s.newSetSigners(1, third)), council...)
	s.addProbe(true, third, third)
	s.addApprovedProposal(newRotation(third, second))
	s.addProbe(false, second, third)
	s.addProbe(true, second, second)
	s.commitBlock("a rotation drops an account for which the retired key alone can sign")

	s.addTransaction(protocol.ResultSucceeded, s.newSetSigners(2, council...), second)
	member := protocol.Validator{PublicKey: first.PublicKey(), Power: 1, Operator: "operator-3"}
	last := s.System.NextValidators.At(4)
	s.addApprovedProposal(newRotation(second, first), protocol.RemoveValidator{PublicKey: member.PublicKey}, protocol.AddValidator{Validator: member})
	s.addProbe(false, first, council...)
	// This restores the genesis set for the later parts.
	member.PublicKey = original.PublicKey()
	s.addApprovedProposal(protocol.RemoveValidator{PublicKey: first.PublicKey()}, protocol.RemoveValidator{PublicKey: last.PublicKey},
		protocol.AddValidator{Validator: member}, protocol.AddValidator{Validator: last})
	s.commitBlock("a removal drops the kept account")
	require.Empty(s.t, s.System.GovernanceAccounts)
}
