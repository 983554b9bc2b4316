// Package settlement defines the formats that protocol version 3 adds: the
// atomic settlement and the header field that counts settlements.
package settlement

import (
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Kind identifies a Settlement.
const Kind protocol.Kind = 8

// Limits of Settlement.Legs.
const (
	MinLegs = 2
	MaxLegs = 16
)

// Leg is one payment of a Settlement.
type Leg struct {
	From   protocol.Address `json:"from"`
	To     protocol.Address `json:"to"`
	Asset  protocol.AssetID `json:"asset"`
	Amount protocol.Amount  `json:"amount"`
}

// EncodeTo implements codec.Encoder.
func (l Leg) EncodeTo(w *codec.Writer) {
	l.From.EncodeTo(w)
	protocol.Transfer{To: l.To, Asset: l.Asset, Amount: l.Amount}.EncodeTo(w)
}

func readLeg(r *codec.Reader) Leg {
	from, transfer := protocol.ReadAddress(r), protocol.ReadTransfer(r)
	return Leg{From: from, To: transfer.To, Asset: transfer.Asset, Amount: transfer.Amount}
}

// Settlement applies all its legs or none. It succeeds if no balance is
// negative after netting. Its signers are the keys of ListSigners, in order.
type Settlement struct {
	Legs []Leg `json:"legs"`
}

// ListSigners returns the distinct debited accounts in order of first appearance.
func (s Settlement) ListSigners() []protocol.Address {
	signers := make([]protocol.Address, 0, len(s.Legs))
	for _, leg := range s.Legs {
		if !slices.Contains(signers, leg.From) {
			signers = append(signers, leg.From)
		}
	}
	return signers
}

// Format implements protocol.Operation.
func (Settlement) Format() protocol.Format { return protocol.Format{Version: 3, Kind: Kind} }

// EncodeTo implements codec.Encoder.
func (s Settlement) EncodeTo(w *codec.Writer) { codec.WriteList(w, s.Legs) }

// ReadSettlement decodes a Settlement.
func ReadSettlement(r *codec.Reader) Settlement {
	legCount := r.Uint32()
	if legCount < MinLegs || legCount > MaxLegs {
		r.Failf("settlement has %d legs, expected %d to %d", legCount, MinLegs, MaxLegs)
		return Settlement{}
	}
	legs := make([]Leg, legCount)
	for index := range legs {
		legs[index] = readLeg(r)
	}
	return Settlement{Legs: legs}
}

// HeaderExtension is the content of protocol.Header.Extension in version 3.
type HeaderExtension struct {
	// SettlementCount is the number of settlements that succeeded in the
	// block, so a reader of headers can skip blocks that have none.
	// In version 4 it omits delegated settlements.
	SettlementCount uint32 `json:"settlement_count"`
}

// EncodeTo implements codec.Encoder.
func (e HeaderExtension) EncodeTo(w *codec.Writer) { w.Uint32(e.SettlementCount) }

// ReadHeaderExtension decodes a HeaderExtension.
func ReadHeaderExtension(r *codec.Reader) HeaderExtension {
	return HeaderExtension{SettlementCount: r.Uint32()}
}
