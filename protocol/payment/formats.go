package payment

import (
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/reference"
	"nerova.example/ledger/protocol/settlement"
)

// readFunc overwrites d.sender if the payload names another account.
type readFunc func(d *Decoder, r *codec.Reader) Payment

// readers has the operations of accounts, each of which can be delegated.
var readers = addHoldReaders(addRecordedReaders(map[protocol.Format]readFunc{
	protocol.Transfer{}.Format(): func(d *Decoder, r *codec.Reader) Payment {
		return d.newCredit("transfer", &d.sender, protocol.ReadTransfer(r))
	},
	protocol.Mint{}.Format(): func(d *Decoder, r *codec.Reader) Payment {
		return d.newCredit("mint", nil, protocol.Transfer(protocol.ReadMint(r)))
	},
	protocol.Burn{}.Format(): func(d *Decoder, r *codec.Reader) Payment {
		return newBurn(&d.sender, protocol.ReadBurn(r))
	},
	reference.Transfer{}.Format(): func(d *Decoder, r *codec.Reader) Payment {
		transfer := reference.ReadTransfer(r)
		return addDetails(d.newCredit("transfer", &d.sender, transfer.Transfer), keyed.Details{Reference: transfer.Reference})
	},
	settlement.Settlement{}.Format(): func(_ *Decoder, r *codec.Reader) Payment {
		return newSettlement(settlement.ReadSettlement(r))
	},
	keyed.Transfer{}.Format(): func(d *Decoder, r *codec.Reader) Payment {
		transfer := keyed.ReadTransfer(r)
		return addDetails(d.newCredit("transfer", &d.sender, transfer.Transfer), transfer.Details)
	},
	keyed.Mint{}.Format(): func(d *Decoder, r *codec.Reader) Payment {
		mint := keyed.ReadMint(r)
		return addDetails(d.newCredit("mint", nil, protocol.Transfer(mint.Mint)), mint.Details)
	},
	keyed.Burn{}.Format(): func(d *Decoder, r *codec.Reader) Payment {
		burn := keyed.ReadBurn(r)
		return addDetails(newBurn(&d.sender, burn.Burn), burn.Details)
	},
	keyed.Settlement{}.Format(): func(_ *Decoder, r *codec.Reader) Payment {
		operation := keyed.ReadSettlement(r)
		return addDetails(newSettlement(operation.Settlement), operation.Details)
	},
	keyed.Cancel{}.Format(): func(_ *Decoder, r *codec.Reader) Payment {
		return Payment{Kind: "cancel", Key: keyed.ReadCancel(r).Key}
	},
	account.SetSigners{}.Format(): func(_ *Decoder, r *codec.Reader) Payment {
		return Payment{Kind: "set_signers", NewSigners: new(account.ReadSetSigners(r).Signers)}
	},
	account.Freeze{}.Format(): func(_ *Decoder, r *codec.Reader) Payment {
		freeze := account.ReadFreeze(r)
		return newRestriction("freeze", freeze.IsFrozen, Restriction{Asset: freeze.Asset, Holder: &freeze.Holder})
	},
	account.Pause{}.Format(): func(_ *Decoder, r *codec.Reader) Payment {
		pause := account.ReadPause(r)
		return newRestriction("pause", pause.IsPaused, Restriction{Asset: pause.Asset})
	},
	account.BurnFrozen{}.Format(): func(_ *Decoder, r *codec.Reader) Payment {
		burn := account.ReadBurnFrozen(r)
		return Payment{Kind: "burn_frozen", Legs: []Leg{{From: &burn.Holder, Asset: burn.Asset, Amount: burn.Amount}}}
	},
}))

// delegatedFormats wrap an operation of readers.
var delegatedFormats = []protocol.Format{account.Delegated{}.Format(), {Version: 5, Kind: account.KindDelegated}, {Version: 6, Kind: account.KindDelegated}}

// systemKinds names the operations of validators, whose payloads are not decoded.
var systemKinds = map[protocol.Format]string{
	{Version: 1, Kind: protocol.KindSignal}:              "signal",
	{Version: 1, Kind: protocol.KindPropose}:             "propose",
	{Version: 1, Kind: protocol.KindApprove}:             "approve",
	{Version: 1, Kind: protocol.KindWithdraw}:            "withdraw",
	{Version: 4, Kind: protocol.KindPropose}:             "propose",
	protocol.ProposerReport{}.Format():                   "proposer_report",
	account.DelegatedGovernance{}.Format():               "governance",
	{Version: 5, Kind: protocol.KindPropose}:             "propose",
	{Version: 5, Kind: protocol.KindDelegatedGovernance}: "governance",
	{Version: 6, Kind: protocol.KindSignal}:              "signal",
	{Version: 6, Kind: protocol.KindPropose}:             "propose",
	{Version: 6, Kind: protocol.KindDelegatedGovernance}: "governance",
	record.Prune{}.Format():                              "prune",
}

// findReader returns nil unless format is an operation of accounts.
func findReader(format protocol.Format) readFunc {
	if slices.Contains(delegatedFormats, format) {
		return readDelegated
	}
	return readers[format]
}

func readDelegated(d *Decoder, r *codec.Reader) Payment {
	var format protocol.Format
	d.sender, format = account.ReadDelegatedPrefix(r)
	if read := readers[format]; read != nil && format != (hold.Expire{}).Format() {
		return read(d, r)
	}
	r.Failf("kind %d of protocol version %d cannot be delegated", format.Kind, format.Version)
	return Payment{}
}

func (d *Decoder) newCredit(kind string, from *protocol.Address, transfer protocol.Transfer) Payment {
	d.recipient, d.legs[0] = transfer.To, Leg{From: from, To: &d.recipient, Asset: transfer.Asset, Amount: transfer.Amount}
	return Payment{Kind: kind, Legs: d.legs[:]}
}

func newBurn(from *protocol.Address, burn protocol.Burn) Payment {
	return Payment{Kind: "burn", Legs: []Leg{{From: from, Asset: burn.Asset, Amount: burn.Amount}}}
}

func newSettlement(operation settlement.Settlement) Payment {
	decoded := Payment{Kind: "settlement"}
	for _, leg := range operation.Legs {
		decoded.Legs = append(decoded.Legs, Leg{From: &leg.From, To: &leg.To, Asset: leg.Asset, Amount: leg.Amount})
	}
	return decoded
}

func newRestriction(kind string, isRestricted bool, restriction Restriction) Payment {
	if !isRestricted {
		kind = "un" + kind
	}
	return Payment{Kind: kind, Restriction: &restriction}
}

func addDetails(decoded Payment, details keyed.Details) Payment {
	decoded.Key, decoded.Reference = details.Key, details.Reference
	return decoded
}
