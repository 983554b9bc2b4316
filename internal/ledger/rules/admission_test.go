package rules_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/conformance"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/keyed"
)

func TestEmptyAccountCannotCreateBalancesWithCircularSettlements(t *testing.T) {
	for _, version := range []protocol.Version{3, 4} {
		chain, deriveKey := newChain(t, version, 1), conformance.DeriveAccountKey
		commitBlock(t, chain, signTransfer(chain, 1, 0, conformance.OpeningBalance), signTransfer(chain, 2, 0, conformance.OpeningBalance))
		admissions, err := chain.Registry.Admit(chain.System, chain.State, protocol.Transactions{
			chain.SignOperation(newSwap(1, 9), deriveKey(1), deriveKey(9)),
			chain.SignOperation(newSwap(1, 2), deriveKey(1), deriveKey(2)),
		})
		require.NoError(t, err)
		requireRefusal(t, protocol.RefusalUnknownSender, admissions[0].Refusal)
		require.Zero(t, admissions[1], "existing empty accounts may offset their obligations")
	}
}

func TestAdmissionPredictsNewStateEntries(t *testing.T) {
	chain, funded, empty := newChain(t, 4, 1), conformance.DeriveAccountKey(0), conformance.DeriveAccountKey(1)
	commitBlock(t, chain, signTransfer(chain, 1, 0, conformance.OpeningBalance))
	newDetails := func(series byte, index uint64) keyed.Details {
		return keyed.Details{Key: protocol.IdempotencyKey{Series: protocol.Series{series}, Index: index}}
	}
	setSigners := account.SetSigners{Signers: protocol.SignerSet{Threshold: 1, Keys: []protocol.PublicKey{funded.PublicKey()}}}
	testCases := []struct {
		transaction *protocol.Transaction
		expected    rules.Growth
	}{
		{signTransfer(chain, 0, 1, 1), rules.Growth{}},
		{signTransfer(chain, 0, 9, 1), rules.Growth{FundedCount: 1}},
		{chain.SignOperation(protocol.Mint(newTransfer(10, 1)), funded), rules.Growth{FundedCount: 1}},
		{chain.SignOperation(keyed.Transfer{Transfer: newTransfer(11, 1), Details: newDetails(1, 0)}, funded), rules.Growth{FundedCount: 2}},
		{chain.SignOperation(keyed.Transfer{Transfer: newTransfer(1, 1), Details: newDetails(1, 1)}, funded), rules.Growth{SharedCount: 1}},
		{chain.SignOperation(newSwap(0, 12), funded, conformance.DeriveAccountKey(12)), rules.Growth{UnfundedCount: 1}},
		{chain.SignOperation(keyed.Settlement{Settlement: newSwap(1, 1), Details: newDetails(2, 0)}, empty), rules.Growth{UnfundedCount: 1}},
		{chain.SignOperation(keyed.Cancel{Key: newDetails(3, 0).Key}, funded), rules.Growth{FundedCount: 1}},
		{chain.SignOperation(keyed.Cancel{Key: newDetails(4, 0).Key}, empty), rules.Growth{UnfundedCount: 1}},
		{chain.SignOperation(setSigners, funded), rules.Growth{FundedCount: 1}},
		{chain.SignOperation(setSigners, empty), rules.Growth{UnfundedCount: 1}},
		{chain.SignOperation(setSigners, conformance.DeriveValidatorKey(0)), rules.Growth{UnfundedCount: 1}},
		{chain.SignOperation(account.Freeze{Holder: conformance.DeriveAddress(13), IsFrozen: true}, funded), rules.Growth{FundedCount: 1}},
		{chain.SignOperation(account.Pause{IsPaused: true}, funded), rules.Growth{}},
	}
	var transactions protocol.Transactions
	for _, testCase := range testCases {
		transactions = append(transactions, testCase.transaction)
	}
	admissions, err := chain.Registry.Admit(chain.System, chain.State, transactions)
	require.NoError(t, err)
	for index, testCase := range testCases {
		require.Equal(t, rules.Admission{Growth: testCase.expected}, admissions[index], "transaction %d", index)
	}
}

func TestAdmissionRefusesAccountOperationsWithoutAuthority(t *testing.T) {
	chain, replaced, unknown := newChain(t, 4, 1), conformance.DeriveAccountKey(2), conformance.DeriveAccountKey(50)
	setSigners := account.SetSigners{Signers: protocol.SignerSet{Threshold: 1, Keys: []protocol.PublicKey{unknown.PublicKey()}}}
	commitBlock(t, chain, chain.SignOperation(setSigners, replaced))
	admissions, err := chain.Registry.Admit(chain.System, chain.State, protocol.Transactions{
		signTransfer(chain, 2, 0, 1),
		chain.SignOperation(setSigners, unknown),
		chain.SignOperation(account.NewDelegated(conformance.DeriveAddress(0), newTransfer(1, 1)), unknown),
		chain.SignOperation(account.NewDelegatedGovernance(conformance.DeriveValidatorKey(0).PublicKey(), protocol.Approve{}), unknown),
		chain.SignOperation(account.Freeze{IsFrozen: true}, unknown),
		chain.SignOperation(account.Pause{IsPaused: true}, unknown),
	})
	require.NoError(t, err)
	for _, admission := range admissions {
		requireRefusal(t, protocol.RefusalUnknownSender, admission.Refusal)
	}
}

func TestCancelOfAnIssuerWithoutABalanceIsFunded(t *testing.T) {
	chain := newChain(t, 4, 1)
	commitBlock(t, chain, signTransfer(chain, 0, 1, conformance.OpeningBalance))
	cancel := chain.SignOperation(keyed.Cancel{Key: protocol.IdempotencyKey{Series: protocol.Series{1}}}, conformance.DeriveAccountKey(0))
	admissions, err := chain.Registry.Admit(chain.System, chain.State, protocol.Transactions{cancel})
	require.NoError(t, err)
	require.Equal(t, []rules.Admission{{Growth: rules.Growth{FundedCount: 1}}}, admissions)
}
