package protocol

import "nerova.example/ledger/protocol/codec"

// Transfer moves Amount from the account of its only signer to To.
type Transfer struct {
	To     Address `json:"to"`
	Asset  AssetID `json:"asset"`
	Amount Amount  `json:"amount"`
}

// Format implements Operation.
func (Transfer) Format() Format { return Format{Version: 1, Kind: KindTransfer} }

// EncodeTo implements codec.Encoder.
func (t Transfer) EncodeTo(w *codec.Writer) {
	t.To.EncodeTo(w)
	w.Uint32(uint32(t.Asset))
	t.Amount.EncodeTo(w)
}

// ReadTransfer decodes a Transfer.
func ReadTransfer(r *codec.Reader) Transfer {
	return Transfer{To: ReadAddress(r), Asset: AssetID(r.Uint32()), Amount: ReadPositiveAmount(r)}
}

// Mint adds Amount to the supply and to the balance of To. The issuer signs it.
type Mint Transfer

// Format implements Operation.
func (Mint) Format() Format { return Format{Version: 1, Kind: KindMint} }

// EncodeTo implements codec.Encoder.
func (m Mint) EncodeTo(w *codec.Writer) { Transfer(m).EncodeTo(w) }

// ReadMint decodes a Mint.
func ReadMint(r *codec.Reader) Mint { return Mint(ReadTransfer(r)) }

// Burn removes Amount from the supply and from the balance of the issuer, who signs it.
type Burn struct {
	Asset  AssetID `json:"asset"`
	Amount Amount  `json:"amount"`
}

// Format implements Operation.
func (Burn) Format() Format { return Format{Version: 1, Kind: KindBurn} }

// EncodeTo implements codec.Encoder.
func (b Burn) EncodeTo(w *codec.Writer) {
	w.Uint32(uint32(b.Asset))
	b.Amount.EncodeTo(w)
}

// ReadBurn decodes a Burn.
func ReadBurn(r *codec.Reader) Burn {
	return Burn{Asset: AssetID(r.Uint32()), Amount: ReadPositiveAmount(r)}
}
