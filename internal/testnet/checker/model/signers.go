package model

import (
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// hasAuthority does not use SignerSet.Authorizes, so that a defect in it shows as a difference.
func (l *Ledger) hasAuthority(accounts, signers []protocol.Address) bool {
	for _, account := range accounts {
		set, hasSet := l.signerSets[account]
		signed := slices.DeleteFunc(slices.Clone(set.Keys), func(key protocol.PublicKey) bool { return !slices.Contains(signers, key.Address()) })
		if len(signed) < int(set.Threshold) || !hasSet && !slices.Contains(signers, account) {
			return false
		}
	}
	return true
}

func (l *Ledger) replaceSigners(account protocol.Address, set protocol.SignerSet) {
	stateKey := protocol.ComputeSignersKey(account)
	if before, hasSet := l.signerSets[account]; hasSet {
		l.digest -= ComputeEntryDigest(stateKey, codec.Encode(before))
	}
	l.signerSets[account] = set
	l.digest += ComputeEntryDigest(stateKey, codec.Encode(set))
}
