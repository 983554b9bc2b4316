package sim

import (
	"time"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/internal/testnet/checker/model"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/trie"
)

// sharedAccountIndex is the account whose signers change and whose balance is frozen. It makes no other payments.
const sharedAccountIndex = accountCount - 1

// Only the shared account pays in restrictedAsset, which the account at issuerIndex issues
// until governance names the one at successorIndex.
const restrictedAsset, issuerIndex, successorIndex = 1, 1, 2

// accountControl runs governance and the transactions in restrictedAsset through the checker's
// model. The reference execution cannot check them, because it runs the same rules as the nodes.
type accountControl struct {
	ledger     *model.Ledger
	governance *model.Governance
	isTracked  map[protocol.TransactionID]bool
}

func newAccountControl(system *rules.System) accountControl {
	supply := protocol.NewAmount(openingBalance)
	balances := []trie.Entry{genesis.NewBalanceEntry(getAddress(sharedAccountIndex), restrictedAsset, supply)}
	ledger, err := model.NewLedger([]model.Asset{restrictedAsset: {Issuer: getAddress(issuerIndex), Supply: supply}}, entryfile.IterateSlice(balances), nil)
	requireNoError(err)
	governance := model.NewGovernance(ledger, system.Validators.Validators(), system.Parameters)
	governance.SetGenesisRegions(system.Validators.Validators(), system.Regions.Current)
	return accountControl{ledger: ledger, governance: governance, isTracked: map[protocol.TransactionID]bool{}}
}

// drawSigners returns the original key of the shared account, another key or both.
func drawSigners(r random) []*protocol.PrivateKey {
	keys := []*protocol.PrivateKey{getAccountKeys()[sharedAccountIndex], getAccountKeys()[1]}
	return drawElement(r, keys[:1], keys[1:], keys)
}

// createAccountTransaction ignores the current signers, so changes race with pending payments.
func (s *simulation) createAccountTransaction(r random, transfer protocol.Transfer, validity time.Duration) *protocol.Transaction {
	transfer.Asset = restrictedAsset
	newKeys, signers := protocol.ListPublicKeys(drawSigners(r)), drawSigners(r)
	newSigners, err := protocol.NewSignerSet(len(newKeys), newKeys...)
	requireNoError(err)
	sender, operation := getAddress(sharedAccountIndex), drawElement[protocol.Operation](r, transfer, transfer, account.SetSigners{Signers: newSigners})
	if r.drawBool(30) {
		index := drawElement(r, issuerIndex, issuerIndex, issuerIndex, successorIndex)
		sender, signers = getAddress(index), []*protocol.PrivateKey{getAccountKeys()[index]}
		freeze := account.Freeze{Holder: getAddress(sharedAccountIndex), Asset: transfer.Asset, IsFrozen: r.drawBool(70)}
		operation = drawElement[protocol.Operation](r, freeze, account.Pause{Asset: transfer.Asset, IsPaused: r.drawBool(50)})
	}
	transaction := s.signOperation(payment.AttachAccount(operation, sender, protocol.ListPublicKeys(signers)), validity, signers...)
	s.ledger.control.isTracked[transaction.ID()] = true
	return transaction
}

// proposeIssuerChange has the first validator propose through the format of governance keys.
func (s *simulation) proposeIssuerChange() {
	if s.ledger.system.Version < account.Version {
		return
	}
	change, key := protocol.Propose{Actions: []protocol.Action{protocol.SetIssuer{Asset: restrictedAsset, Issuer: getAddress(successorIndex)}}}, s.hosts[0].key
	proposal := s.signOperation(account.NewDelegatedGovernance(key.PublicKey(), change), longValidity, key)
	s.submitTransaction(proposal)
	s.approveWhenOpen(proposal.ID())
}

func (s *simulation) checkAccountControl(header *protocol.Header, transaction *protocol.Transaction, code protocol.ResultCode) {
	control := s.ledger.control
	if err := control.governance.ApplyResult(header, transaction, code); err != nil {
		s.reportViolation("account_control", "transaction %s: %v", transaction.ID(), err)
	}
	if !control.isTracked[transaction.ID()] {
		return
	}
	if expected, err := control.ledger.ExecuteTransaction(header, transaction); err != nil || code != expected {
		s.reportViolation("account_control", "transaction %s has result %s, expected %s (error: %v)", transaction.ID(), code, expected, err)
	}
	s.incrementCounter("branch/account_" + code.String())
	if transaction.Format() == (account.BurnFrozen{}).Format() {
		s.incrementCounter("branch/frozen_burn_" + code.String())
	}
	if s.ledger.system.Assets[restrictedAsset].Issuer == getAddress(successorIndex) {
		s.incrementCounter("branch/account_under_new_issuer")
	}
}
