package v4

import (
	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
)

// addRestrictions makes payments obey freezes and pauses, and a credit keep a balance frozen.
func addRestrictions(definition *rules.Definition) {
	definition.Config.HasRestrictions = true
	writeUnfrozenBalance := definition.WriteBalance
	definition.WriteBalance = func(w *codec.Writer, update rules.BalanceUpdate) {
		if writeUnfrozenBalance(w, update); protocol.IsBalanceFrozen(update.Previous) {
			w.Bool(true)
		}
	}
}

// freeze sets or clears the flag of its only key, a balance.
type freeze struct {
	sender   protocol.Address
	balance  rules.Account
	isFrozen bool
}

func decodeFreeze(r *codec.Reader, from origin) rules.Instruction {
	operation := account.ReadFreeze(r)
	balance := rules.Account{Address: operation.Holder, Asset: operation.Asset}
	return from.requireAuthority(&freeze{sender: from.sender, balance: balance, isFrozen: operation.IsFrozen})
}

func (f *freeze) AddKeys(keys *protocol.KeyList) {
	f.balance.AddKey(keys)
}

func (f *freeze) DescribeKey(int) string { return f.balance.String() }

func (f *freeze) Admit(system *rules.System, _ [][]byte) *protocol.Refusal {
	return v1.AdmitIssuer(system, f.sender, f.balance.Asset)
}

func (f *freeze) Apply(context *rules.Context) protocol.ResultCode {
	code, previous := v1.CheckIssuer(context.GetSystem(), f.sender, f.balance.Asset), context.GetValue(0)
	if code == protocol.ResultSucceeded && protocol.IsBalanceFrozen(previous) != f.isFrozen {
		value := make(codec.Writer, protocol.FrozenFlagOffset)
		if copy(value, previous); f.isFrozen {
			value.Bool(true)
		}
		context.SetValue(0, value)
	}
	return code
}

// pause changes the paused assets of the system state.
type pause struct {
	sender protocol.Address
	account.Pause
}

func decodePause(r *codec.Reader, from origin) rules.Instruction {
	return from.requireAuthority(&pause{sender: from.sender, Pause: account.ReadPause(r)})
}

func (*pause) AddKeys(*protocol.KeyList) {}

func (*pause) DescribeKey(int) string { return "" }

func (p *pause) Admit(system *rules.System, _ [][]byte) *protocol.Refusal {
	return v1.AdmitIssuer(system, p.sender, p.Asset)
}

func (p *pause) Apply(context *rules.Context) protocol.ResultCode {
	code, paused := v1.CheckIssuer(context.GetSystem(), p.sender, p.Asset), context.GetSystem().PausedAssets
	if code == protocol.ResultSucceeded && paused.Contains(p.Asset) != p.IsPaused {
		context.EditSystem().PausedAssets = paused.ToggleAsset(p.Asset)
	}
	return code
}
