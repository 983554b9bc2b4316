package account

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// SetSigners replaces the signers of an account, for every asset.
type SetSigners struct {
	Signers protocol.SignerSet `json:"signers"`
	// Asset is any asset that the account has held or issues. Nodes refuse a
	// change from an account without one, unless it is a validator's. It does not limit the change.
	Asset protocol.AssetID `json:"asset"`
}

// Format implements protocol.Operation.
func (SetSigners) Format() protocol.Format {
	return protocol.Format{Version: Version, Kind: KindSetSigners}
}

// EncodeTo implements codec.Encoder.
func (s SetSigners) EncodeTo(w *codec.Writer) {
	s.Signers.EncodeTo(w)
	w.Uint32(uint32(s.Asset))
}

// ReadSetSigners decodes a SetSigners.
func ReadSetSigners(r *codec.Reader) SetSigners {
	return SetSigners{Signers: protocol.ReadSignerSet(r), Asset: protocol.AssetID(r.Uint32())}
}
