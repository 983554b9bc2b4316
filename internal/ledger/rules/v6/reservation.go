package v6

import (
	"fmt"

	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
)

// The first key indexes of every operation on a hold.
const (
	availableKey = iota
	heldKey
	deadlineKey
	heldFundsKeyCount
)

// heldFunds names the entries that change when a hold begins and when it ends.
type heldFunds struct {
	// entry has the payer.
	entry  hold.DeadlineEntry
	asset  protocol.AssetID
	amount protocol.Amount
}

func newHeldFunds(held *hold.Hold, series protocol.Series) heldFunds {
	return heldFunds{entry: hold.DeadlineEntry{DeadlineMs: held.DeadlineMs, Payer: held.Payer, Series: series}, asset: held.Asset, amount: held.Amount}
}

func (f *heldFunds) AddKeys(keys *protocol.KeyList) {
	keys.AddBalanceKey(&f.entry.Payer, f.asset)
	keys.AddHeldKey(&f.entry.Payer, f.asset)
	f.entry.AddKey(keys)
}

func (f *heldFunds) DescribeKey(keyIndex int) string {
	switch balance := (&rules.Account{Address: f.entry.Payer, Asset: f.asset}); keyIndex {
	case availableKey:
		return balance.String()
	case heldKey:
		return "held " + balance.String()
	default:
		return fmt.Sprintf("deadline %d of a hold of %s", f.entry.DeadlineMs, f.entry.Payer)
	}
}

// reservation is the operation of a recordedPayment that begins a hold.
type reservation struct {
	heldFunds
	durationMs uint64
}

func decodeReservation(r *codec.Reader, from origin) rules.Instruction {
	size := r.Len()
	operation := hold.ReadReserve(r, from.sender)
	if r.Err() != nil {
		return nil
	}
	p, held := newSingleAccountPayment(from, &operation.Details), operation.BuildHold(from.sender)
	p.operation = from.authorize(r, &reservation{heldFunds: newHeldFunds(&held, p.key.Series), durationMs: held.DurationMs})
	p.holdContents = make(codec.Writer, 0, size)
	held.EncodeContents(&p.holdContents)
	return p
}

func (v *reservation) Admit(system *rules.System, values [][]byte) *protocol.Refusal {
	if refusal := v1.AdmitAsset(system, v.asset); refusal != nil {
		return refusal
	}
	if values[availableKey] == nil {
		return protocol.NewRefusal(protocol.RefusalUnknownSender, "%s has never held asset %d", v.entry.Payer, v.asset)
	}
	return nil
}

func (*reservation) PredictEntry(_ *rules.System, keyIndex int, _ [][]byte) rules.NewEntry {
	if keyIndex == heldKey {
		return rules.FundedEntry
	}
	return rules.NoEntry
}

func (v *reservation) Apply(context *rules.Context) protocol.ResultCode {
	deadlineMs, maxRemainingMs := v.entry.DeadlineMs, v.durationMs+hold.MaxDeadlineLeadMs
	if context.IsTimeAfter(deadlineMs) || deadlineMs > maxRemainingMs && !context.IsTimeAfter(deadlineMs-maxRemainingMs-1) {
		return protocol.ResultInvalidDeadline
	}
	if !context.GetSystem().HasAsset(v.asset) {
		return protocol.ResultUnknownAsset
	}
	if code := context.CheckRestrictions(availableKey, v.asset, true); code != protocol.ResultSucceeded {
		return code
	}
	available, hasFunds := context.GetAmount(availableKey).Sub(v.amount)
	if !hasFunds {
		return protocol.ResultInsufficientFunds
	}
	held, isInRange := context.GetAmount(heldKey).Add(v.amount)
	if !isInRange {
		return protocol.ResultOverflow
	}
	context.SetBalance(availableKey, available, protocol.Amount{})
	rules.SetEncoded(context, heldKey, held)
	rules.SetEncoded(context, deadlineKey, &v.entry)
	return protocol.ResultSucceeded
}

// findHoldCode returns the result code that names the state of the hold with the record stored. It
// compares the block time only with the deadline, which keeps an early execution valid on either side of it.
func findHoldCode(context *rules.Context, stored *record.Record) protocol.ResultCode {
	switch {
	case stored.Status == record.StatusSettled:
		return protocol.ResultHoldSettled
	case stored.Status == record.StatusRejected:
		return protocol.ResultHoldRejected
	case stored.Status == record.StatusExpired || context.IsTimeAfter(codec.NewReader(stored.HoldContents).Uint64()):
		return protocol.ResultHoldExpired
	default:
		return protocol.ResultHoldReserved
	}
}
