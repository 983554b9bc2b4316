package payment

import (
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
)

func init() {
	systemKinds[account.DelegatedGovernance{}.Format()] = "governance"
	readers[account.Delegated{}.Format()] = readDelegated
	readers[account.SetSigners{}.Format()] = func(_ *Decoder, r *codec.Reader) Payment {
		return Payment{Kind: "set_signers", NewSigners: new(account.ReadSetSigners(r).Signers)}
	}
	readers[account.Freeze{}.Format()] = func(_ *Decoder, r *codec.Reader) Payment {
		freeze := account.ReadFreeze(r)
		return newRestriction("freeze", freeze.IsFrozen, Restriction{Asset: freeze.Asset, Holder: &freeze.Holder})
	}
	readers[account.Pause{}.Format()] = func(_ *Decoder, r *codec.Reader) Payment {
		pause := account.ReadPause(r)
		return newRestriction("pause", pause.IsPaused, Restriction{Asset: pause.Asset})
	}

	systemKinds[protocol.Format{Version: 5, Kind: protocol.KindPropose}] = "propose"
	systemKinds[protocol.Format{Version: 5, Kind: protocol.KindDelegatedGovernance}] = "governance"
	readers[protocol.Format{Version: 5, Kind: account.KindDelegated}] = readDelegated
	readers[account.BurnFrozen{}.Format()] = func(_ *Decoder, r *codec.Reader) Payment {
		burn := account.ReadBurnFrozen(r)
		return Payment{Kind: "burn_frozen", Legs: []Leg{{From: &burn.Holder, Asset: burn.Asset, Amount: burn.Amount}}}
	}
}

func newRestriction(kind string, isRestricted bool, restriction Restriction) Payment {
	if !isRestricted {
		kind = "un" + kind
	}
	return Payment{Kind: kind, Restriction: &restriction}
}

func readDelegated(d *Decoder, r *codec.Reader) Payment {
	var format protocol.Format
	d.sender, format = account.ReadDelegatedPrefix(r)
	if read := readers[format]; read != nil && format.Kind != account.KindDelegated {
		return read(d, r)
	}
	r.Failf("kind %d of protocol version %d cannot be delegated", format.Kind, format.Version)
	return Payment{}
}

// AttachAccount returns the oldest operation with which signers perform operation for
// sender. A settlement names its own accounts, so it ignores sender.
func AttachAccount(operation protocol.Operation, sender protocol.Address, signers []protocol.PublicKey) protocol.Operation {
	accounts := ListAuthorizingAccounts(operation, sender)
	if slices.EqualFunc(accounts, signers, func(address protocol.Address, key protocol.PublicKey) bool { return address == key.Address() }) {
		return operation
	}
	return account.NewDelegated(accounts[0], operation)
}

// AttachValidator is AttachAccount for a proposal, an approval or a withdrawal by validator.
func AttachValidator(operation protocol.Operation, validator protocol.PublicKey, signers []protocol.PublicKey) protocol.Operation {
	if len(signers) == 1 && signers[0] == validator {
		return operation
	}
	return account.NewDelegatedGovernance(validator, operation)
}
