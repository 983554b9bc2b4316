package model

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
)

// executeAsIssuer calls apply if sender issues asset.
func (l *Ledger) executeAsIssuer(sender protocol.Address, asset protocol.AssetID, apply func()) protocol.ResultCode {
	if int(asset) >= len(l.assets) {
		return protocol.ResultUnknownAsset
	} else if l.assets[asset].Issuer != sender {
		return protocol.ResultUnauthorized
	}
	apply()
	return protocol.ResultSucceeded
}

func (l *Ledger) applyFreeze(freeze account.Freeze) {
	key := protocol.ComputeBalanceKey(freeze.Holder, freeze.Asset)
	if before := l.getCell(key); before.isFrozen != freeze.IsFrozen {
		l.replaceCell(key, before, cell{amount: before.amount, debits: before.debits, wordCount: 2, isFrozen: freeze.IsFrozen})
	}
}

func (l *Ledger) isPaused(p posting) bool { return l.pausedAssets[p.asset] }

func (l *Ledger) debitsFrozenBalance(p posting) bool {
	return p.payer != nil && l.getCell(p.key).isFrozen
}
