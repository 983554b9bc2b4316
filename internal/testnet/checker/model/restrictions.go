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

func (l *Ledger) burnFrozenBalance(timeMs uint64, sender protocol.Address, burn account.BurnFrozen) protocol.ResultCode {
	if code := l.executeAsIssuer(sender, burn.Asset, func() {}); code != protocol.ResultSucceeded {
		return code
	} else if l.governance == nil {
		return protocol.ResultUnknownProposal
	}
	return l.governance.executeAuthorizedBurn(timeMs, burn, func() protocol.ResultCode {
		if !l.getCell(protocol.ComputeBalanceKey(burn.Holder, burn.Asset)).isFrozen {
			return protocol.ResultNotFrozen
		}
		return l.applyPostings(burn.Format().Version, postBurn(burn.Holder, protocol.Burn{Asset: burn.Asset, Amount: burn.Amount}))
	})
}

func (l *Ledger) isPaused(p posting) bool { return l.pausedAssets[p.asset] }

func (l *Ledger) debitsFrozenBalance(p posting) bool {
	return p.payer != nil && l.getCell(p.key).isFrozen
}
