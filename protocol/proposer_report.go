package protocol

import "nerova.example/ledger/protocol/codec"

// KindProposerReport identifies a ProposerReport.
const KindProposerReport Kind = 16

// ProposerReport states that its signer, a validator, saw Proposer fail its turn
// at Height. Reports of one turn from more than half of the power suspend the proposer.
type ProposerReport struct {
	Height   uint64    `json:"height"`
	Proposer PublicKey `json:"proposer"`
}

// Format implements Operation.
func (ProposerReport) Format() Format { return Format{Version: 4, Kind: KindProposerReport} }

// EncodeTo implements codec.Encoder.
func (p ProposerReport) EncodeTo(w *codec.Writer) {
	w.Uint64(p.Height)
	p.Proposer.EncodeTo(w)
}

// ReadProposerReport decodes a ProposerReport.
func ReadProposerReport(r *codec.Reader) ProposerReport {
	return ProposerReport{Height: r.Uint64(), Proposer: ReadPublicKey(r)}
}
