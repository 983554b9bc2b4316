package sim

import (
	"slices"
	"time"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/payment"
)

// sharedAccountIndex is the account whose signers change. It makes no other payments.
const sharedAccountIndex = accountCount - 1

// accountControl follows the committed operations of the shared account.
type accountControl struct {
	operations map[protocol.TransactionID]protocol.Operation
	signers    protocol.SignerSet
}

func newAccountControl() accountControl {
	return accountControl{
		operations: map[protocol.TransactionID]protocol.Operation{},
		signers:    protocol.SignerSet{Threshold: 1, Keys: []protocol.PublicKey{getAccountKeys()[sharedAccountIndex].PublicKey()}},
	}
}

// drawSigners returns the original key of the shared account, another key or both.
func (s *simulation) drawSigners() []*protocol.PrivateKey {
	keys := []*protocol.PrivateKey{getAccountKeys()[sharedAccountIndex], getAccountKeys()[1]}
	return drawElement(s.random, keys[:1], keys[1:], keys)
}

// createAccountTransaction ignores the current signers, so changes race with pending payments.
func (s *simulation) createAccountTransaction(transfer protocol.Transfer, validity time.Duration) *protocol.Transaction {
	newKeys, signers := protocol.ListPublicKeys(s.drawSigners()), s.drawSigners()
	newSigners, err := protocol.NewSignerSet(len(newKeys), newKeys...)
	requireNoError(err)
	operation := drawElement[protocol.Operation](s.random, transfer, account.SetSigners{Signers: newSigners})
	transaction := s.signOperation(payment.AttachAccount(operation, getAddress(sharedAccountIndex), protocol.ListPublicKeys(signers)), validity, signers...)
	s.ledger.control.operations[transaction.ID()] = operation
	return transaction
}

// checkAccountControl judges a result by the earlier results of the shared account.
func (s *simulation) checkAccountControl(transaction *protocol.Transaction, code protocol.ResultCode) {
	control := &s.ledger.control
	operation, isTracked := control.operations[transaction.ID()]
	if !isTracked {
		return
	}
	members := slices.DeleteFunc(transaction.Body().Signers, func(key protocol.PublicKey) bool { return !slices.Contains(control.signers.Keys, key) })
	if isAuthorized := len(members) >= int(control.signers.Threshold); isAuthorized == (code == protocol.ResultUnauthorized) {
		s.reportViolation("account_control", "transaction %s has result %s with %d signers, and its account requires %s", transaction.ID(), code, len(members), control.signers)
	}
	s.incrementCounter("branch/account_" + code.String())
	if change, isChange := operation.(account.SetSigners); isChange && code == protocol.ResultSucceeded {
		control.signers = change.Signers
	}
}
