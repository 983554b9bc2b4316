package account

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Freeze blocks or allows the debits of one balance. The asset's issuer signs it.
type Freeze struct {
	Holder   protocol.Address `json:"holder"`
	Asset    protocol.AssetID `json:"asset"`
	IsFrozen bool             `json:"is_frozen"`
}

// Format implements protocol.Operation.
func (Freeze) Format() protocol.Format { return protocol.Format{Version: Version, Kind: KindFreeze} }

// EncodeTo implements codec.Encoder.
func (f Freeze) EncodeTo(w *codec.Writer) {
	f.Holder.EncodeTo(w)
	w.Uint32(uint32(f.Asset))
	w.Bool(f.IsFrozen)
}

// ReadFreeze decodes a Freeze.
func ReadFreeze(r *codec.Reader) Freeze {
	return Freeze{Holder: protocol.ReadAddress(r), Asset: protocol.AssetID(r.Uint32()), IsFrozen: r.Bool()}
}

// Pause blocks or allows every payment of an asset. Its issuer signs it.
type Pause struct {
	Asset    protocol.AssetID `json:"asset"`
	IsPaused bool             `json:"is_paused"`
}

// Format implements protocol.Operation.
func (Pause) Format() protocol.Format { return protocol.Format{Version: Version, Kind: KindPause} }

// EncodeTo implements codec.Encoder.
func (p Pause) EncodeTo(w *codec.Writer) {
	w.Uint32(uint32(p.Asset))
	w.Bool(p.IsPaused)
}

// ReadPause decodes a Pause.
func ReadPause(r *codec.Reader) Pause {
	return Pause{Asset: protocol.AssetID(r.Uint32()), IsPaused: r.Bool()}
}
