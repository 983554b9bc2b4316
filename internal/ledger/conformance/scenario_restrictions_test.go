package conformance

import (
	"math"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/settlement"
)

func newFreeze(holderIndex int, asset protocol.AssetID, isFrozen bool) account.Freeze {
	return account.Freeze{Holder: DeriveAddress(holderIndex), Asset: asset, IsFrozen: isFrozen}
}

func runFreezes(s *scenario) {
	const succeeded, frozen, holderIndex = protocol.ResultSucceeded, protocol.ResultFrozen, 32
	issuer, holder, other := DeriveAccountKey(0), DeriveAccountKey(holderIndex), DeriveAccountKey(counterparty)
	transfer, details := newTransfer(counterparty, 0, 2), keyed.Details{Key: newKey(9, 0)}
	s.addTransaction(protocol.ResultUnauthorized, newFreeze(holderIndex, 1, true), issuer)
	s.addTransaction(protocol.ResultUnknownAsset, newFreeze(holderIndex, math.MaxUint32, true), issuer)
	s.addTransaction(succeeded, newFreeze(holderIndex, 0, true), issuer)
	s.addTransaction(succeeded, newFreeze(holderIndex, 0, true), issuer)
	s.addTransaction(succeeded, newTransfer(holderIndex, 0, 2), other)
	s.addTransaction(protocol.ResultUnauthorized, newFreeze(holderIndex, 0, false), holder)
	for _, operation := range []protocol.Operation{
		transfer, newTransfer(holderIndex, 0, 5000), reference.Transfer{Transfer: transfer, Reference: "r"},
		keyed.Transfer{Transfer: transfer, Details: details}, delegateOperation(holderIndex, transfer),
	} {
		s.addTransaction(frozen, operation, holder)
	}
	s.addTransaction(frozen, newExchange(holderIndex, counterparty), holder, other)
	from, to := DeriveAddress(holderIndex), DeriveAddress(counterparty)
	debitsWrapToZero := settlement.Settlement{Legs: []settlement.Leg{
		{From: from, To: to, Amount: protocol.MaxAmount()}, {From: from, To: to, Amount: protocol.NewAmount(1)}, {From: to, To: from, Amount: protocol.MaxAmount()},
	}}
	s.addTransaction(frozen, debitsWrapToZero, holder, other)
	s.addTransaction(succeeded, newExchange(counterparty, holderIndex), other, holder)
	s.commitBlock("a frozen balance takes credits and no debit, and the account's other assets are free")
	s.requireKeyStatus(holderIndex, details.Key, keyed.StatusOpen, 0)

	const newHolderIndex, absentIndex = 91, 92
	s.addTransaction(succeeded, newFreeze(holderIndex, 0, false), issuer)
	s.addTransaction(succeeded, keyed.Transfer{Transfer: transfer, Details: details}, holder)
	s.addTransaction(succeeded, newFreeze(newHolderIndex, 0, true), issuer)
	s.addTransaction(succeeded, newTransfer(newHolderIndex, 0, 2), other)
	s.addTransaction(frozen, transfer, DeriveAccountKey(newHolderIndex))
	s.addTransaction(succeeded, newFreeze(absentIndex, 0, false), issuer)
	s.addTransaction(succeeded, newFreeze(0, 0, true), issuer)
	s.addTransaction(frozen, protocol.Burn{Amount: transfer.Amount}, issuer)
	s.addTransaction(succeeded, newFreeze(0, 0, false), issuer)
	s.commitBlock("unfreezing, a freeze before the first credit, and a frozen issuer")
	require.Equal(s.t, []protocol.Amount{protocol.NewAmount(OpeningBalance + 2), transfer.Amount}, s.readBalance(holderIndex, 0))
	require.Empty(s.t, s.readBalance(absentIndex, 0))
}

func runPauses(s *scenario) {
	const succeeded, paused = protocol.ResultSucceeded, protocol.ResultPaused
	issuer, other, transfer := DeriveAccountKey(1), DeriveAccountKey(counterparty), newTransfer(sharedAccount, 1, 2)
	s.addTransaction(protocol.ResultUnauthorized, account.Pause{IsPaused: true}, issuer)
	s.addTransaction(protocol.ResultUnknownAsset, account.Pause{Asset: math.MaxUint32, IsPaused: true}, issuer)
	s.addTransaction(succeeded, account.Pause{Asset: 1, IsPaused: true}, issuer)
	s.addTransaction(succeeded, account.Pause{Asset: 1, IsPaused: true}, issuer)
	s.addTransaction(paused, transfer, other)
	s.addTransaction(paused, protocol.Mint(transfer), issuer)
	s.addTransaction(paused, protocol.Burn{Asset: 1, Amount: transfer.Amount}, issuer)
	s.addTransaction(succeeded, newTransfer(sharedAccount, 0, 2), other)
	s.commitBlock("a pause blocks every payment of one asset")

	s.addTransaction(succeeded, newFreeze(counterparty, 0, true), DeriveAccountKey(0))
	s.addTransaction(paused, newExchange(counterparty, 1), other, issuer)
	s.addTransaction(succeeded, newFreeze(counterparty, 0, false), DeriveAccountKey(0))
	s.addTransaction(succeeded, account.Pause{Asset: 1}, issuer)
	s.addTransaction(succeeded, transfer, other)
	s.commitBlock("a pause takes precedence over a freeze, and lasts until it is lifted")
}

func runReplacedIssuerSigners(s *scenario) {
	original, successor := DeriveAccountKey(0), DeriveAccountKey(firstCosigner)
	mint, burn := protocol.Mint(newTransfer(0, 0, 2)), protocol.Burn{Amount: protocol.NewAmount(2)}
	s.addTransaction(protocol.ResultSucceeded, s.newSetSigners(1, successor), original)
	for _, operation := range []protocol.Operation{
		mint, burn, keyed.Mint{Mint: mint, Details: keyed.Details{Reference: "r"}}, keyed.Burn{Burn: burn, Details: keyed.Details{Key: newKey(9, 0)}},
		newFreeze(counterparty, 0, true), account.Pause{IsPaused: true},
	} {
		s.addTransaction(protocol.ResultUnauthorized, operation, original)
	}
	s.addTransaction(protocol.ResultSucceeded, delegateOperation(0, account.Pause{}), successor)
	s.addTransaction(protocol.ResultSucceeded, delegateOperation(0, s.newSetSigners(1, original)), successor)
	s.commitBlock("the replaced key of an issuer can neither issue nor restrict")
}
