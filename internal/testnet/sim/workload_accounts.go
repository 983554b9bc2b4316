package sim

import (
	"slices"
	"time"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/payment"
)

// sharedAccountIndex is the account whose signers change and whose balance is frozen. It makes no other payments.
const sharedAccountIndex = accountCount - 1

// Only the shared account pays in restrictedAsset, which the account at issuerIndex issues at genesis.
const restrictedAsset, issuerIndex = 1, 1

// accountControl follows the committed operations of the shared account.
type accountControl struct {
	operations         map[protocol.TransactionID]protocol.Operation
	signers            protocol.SignerSet
	isFrozen, isPaused bool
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
	transfer.Asset = restrictedAsset
	newKeys, signers := protocol.ListPublicKeys(s.drawSigners()), s.drawSigners()
	newSigners, err := protocol.NewSignerSet(len(newKeys), newKeys...)
	requireNoError(err)
	sender, operation := getAddress(sharedAccountIndex), drawElement[protocol.Operation](s.random, transfer, transfer, account.SetSigners{Signers: newSigners})
	if s.random.drawBool(30) {
		sender, signers = getAddress(issuerIndex), []*protocol.PrivateKey{getAccountKeys()[issuerIndex]}
		freeze := account.Freeze{Holder: getAddress(sharedAccountIndex), Asset: transfer.Asset, IsFrozen: s.random.drawBool(70)}
		operation = drawElement[protocol.Operation](s.random, freeze, account.Pause{Asset: transfer.Asset, IsPaused: s.random.drawBool(50)})
	}
	transaction := s.signOperation(payment.AttachAccount(operation, sender, protocol.ListPublicKeys(signers)), validity, signers...)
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
	if expected := control.predictResult(operation, transaction.Body().Signers); code != expected &&
		(expected != protocol.ResultSucceeded || code != protocol.ResultInsufficientFunds) {
		s.reportViolation("account_control", "transaction %s, a %T, has result %s, expected %s", transaction.ID(), operation, code, expected)
	}
	if s.incrementCounter("branch/account_" + code.String()); code != protocol.ResultSucceeded {
		return
	}
	switch operation := operation.(type) {
	case account.SetSigners:
		control.signers = operation.Signers
	case account.Freeze:
		control.isFrozen = operation.IsFrozen
	case account.Pause:
		control.isPaused = operation.IsPaused
	}
}

// predictResult assumes that the funds suffice.
func (c *accountControl) predictResult(operation protocol.Operation, signers []protocol.PublicKey) protocol.ResultCode {
	members := slices.DeleteFunc(signers, func(key protocol.PublicKey) bool { return !slices.Contains(c.signers.Keys, key) })
	switch kind := operation.Format().Kind; {
	case kind != account.KindFreeze && kind != account.KindPause && len(members) < int(c.signers.Threshold):
		return protocol.ResultUnauthorized
	case kind == protocol.KindTransfer && c.isPaused:
		return protocol.ResultPaused
	case kind == protocol.KindTransfer && c.isFrozen:
		return protocol.ResultFrozen
	default:
		return protocol.ResultSucceeded
	}
}
