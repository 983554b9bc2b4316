package conformance

import (
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/settlement"
)

// No other part uses these accounts. The keys from firstCosigner have no account.
const sharedAccount, counterparty, unfundedAccount, firstCosigner = 33, 34, 90, 100

func deriveCosigners(count int) (keys []*protocol.PrivateKey) {
	for index := range count {
		keys = append(keys, DeriveAccountKey(firstCosigner+index))
	}
	return keys
}

func (s *scenario) newSetSigners(threshold int, keys ...*protocol.PrivateKey) account.SetSigners {
	signers, err := protocol.NewSignerSet(threshold, protocol.ListPublicKeys(keys)...)
	require.NoError(s.t, err)
	return account.SetSigners{Signers: signers}
}

func delegateOperation(accountIndex int, operation protocol.Operation) account.Delegated {
	return account.NewDelegated(DeriveAddress(accountIndex), operation)
}

func newExchange(firstIndex, secondIndex int) settlement.Settlement {
	first, second := DeriveAddress(firstIndex), DeriveAddress(secondIndex)
	return settlement.Settlement{Legs: []settlement.Leg{
		{From: first, To: second, Amount: protocol.NewAmount(2)}, {From: second, To: first, Asset: 1, Amount: protocol.NewAmount(2)},
	}}
}

func runReplacedSigners(s *scenario) {
	const succeeded, unauthorized = protocol.ResultSucceeded, protocol.ResultUnauthorized
	original, other, cosigners := DeriveAccountKey(sharedAccount), DeriveAccountKey(counterparty), deriveCosigners(protocol.MaxSigners)
	transfer, exchange := newTransfer(counterparty, 0, 2), newExchange(sharedAccount, counterparty)
	paid, open := keyed.Details{Key: newKey(9, 0)}, keyed.Details{Key: newKey(9, 1)}
	s.addTransaction(succeeded, keyed.Transfer{Transfer: transfer, Details: paid}, original)
	s.addTransaction(succeeded, delegateOperation(sharedAccount, transfer), other, original)
	s.addTransaction(unauthorized, delegateOperation(sharedAccount, transfer), other)
	s.addTransaction(unauthorized, delegateOperation(sharedAccount, s.newSetSigners(1, other)), other)
	s.addTransaction(succeeded, s.newSetSigners(2, cosigners[:3]...), original)
	for _, operation := range []protocol.Operation{
		transfer, reference.Transfer{Transfer: transfer, Reference: "r"}, keyed.Transfer{Transfer: transfer, Details: open},
		keyed.Cancel{Key: open.Key}, s.newSetSigners(1, original), delegateOperation(sharedAccount, transfer),
	} {
		s.addTransaction(unauthorized, operation, original)
	}
	s.addTransaction(unauthorized, newExchange(counterparty, sharedAccount), other, original)
	s.addTransaction(unauthorized, keyed.Settlement{Settlement: exchange, Details: open}, original, other)
	s.addTransaction(protocol.ResultKeyConsumed, keyed.Transfer{Transfer: transfer, Details: paid}, original)
	s.commitBlock("a replaced key has no authority in any format from the next transaction")

	s.addTransaction(unauthorized, transfer, original)
	s.addTransaction(unauthorized, delegateOperation(sharedAccount, transfer), cosigners[0], cosigners[0])
	s.addTransaction(unauthorized, delegateOperation(sharedAccount, transfer), cosigners[0], cosigners[3], original)
	s.addTransaction(unauthorized, delegateOperation(sharedAccount, exchange), cosigners[:2]...)
	s.addTransaction(succeeded, delegateOperation(sharedAccount, transfer), cosigners[2], cosigners[0])
	s.addTransaction(protocol.ResultKeyConsumed, delegateOperation(sharedAccount, keyed.Transfer{Transfer: transfer, Details: paid}), cosigners[:2]...)
	s.addTransaction(succeeded, delegateOperation(sharedAccount, keyed.Settlement{Settlement: exchange, Details: open}), other, cosigners[1], cosigners[2])
	s.addTransaction(protocol.ResultKeyConsumed, delegateOperation(sharedAccount, keyed.Cancel{Key: open.Key}), cosigners[:3]...)
	s.commitBlock("a threshold counts distinct members, and idempotency keys stay with the account")
	s.requireBalance(sharedAccount, 0, OpeningBalance-8)
	s.requireKeyStatus(sharedAccount, open.Key, keyed.StatusConsumed, s.Header.Height)

	unfunded, refund := DeriveAccountKey(unfundedAccount), newTransfer(counterparty, 1, 2)
	s.addTransaction(succeeded, s.newSetSigners(protocol.MaxSigners, cosigners...), unfunded)
	s.addTransaction(succeeded, newTransfer(unfundedAccount, 1, 2), other)
	s.addTransaction(unauthorized, refund, unfunded)
	s.addTransaction(succeeded, delegateOperation(unfundedAccount, refund), cosigners...)
	s.addTransaction(succeeded, delegateOperation(sharedAccount, s.newSetSigners(1, original, other)), cosigners[:2]...)
	s.addTransaction(succeeded, transfer, original)
	s.addTransaction(succeeded, s.newSetSigners(2, original, other), original)
	s.addTransaction(unauthorized, transfer, original)
	s.commitBlock("signers cover the first credit of an asset, and the original key counts like any other member")
}

func runInvalidAccountOperations(s *scenario) {
	key, transfer := DeriveAccountKey(counterparty), newTransfer(sharedAccount, 0, 2)
	keys := s.newSetSigners(1, deriveCosigners(2)...).Signers.Keys
	s.requireMalformed("no signers", account.SetSigners{}, key)
	s.requireMalformed("threshold 0", account.SetSigners{Signers: protocol.SignerSet{Keys: keys}}, key)
	s.requireMalformed("threshold above the key count", account.SetSigners{Signers: protocol.SignerSet{Threshold: 3, Keys: keys}}, key)
	s.requireMalformed("repeated signer", account.SetSigners{Signers: protocol.SignerSet{Threshold: 1, Keys: []protocol.PublicKey{keys[0], keys[0]}}}, key)
	s.requireMalformed("descending signers", account.SetSigners{Signers: protocol.SignerSet{Threshold: 1, Keys: []protocol.PublicKey{keys[1], keys[0]}}}, key)
	s.requireMalformed("nested delegation", delegateOperation(counterparty, delegateOperation(counterparty, transfer)), key)
	s.requireMalformed("delegated signal", delegateOperation(counterparty, protocol.Signal{}), key)
	s.requireMalformed("delegated settlement for its second payer", delegateOperation(counterparty, newExchange(sharedAccount, counterparty)), key)
}
