package wire

import "nerova.example/ledger/protocol/codec"

// Complaint says that the sender's timer for Round has expired. Unlike a timeout it
// is unsigned, and the sender still votes in Round. It also counts for earlier rounds.
type Complaint struct {
	Height uint64
	Round  uint32
}

// Kind implements Message.
func (Complaint) Kind() Kind { return KindComplaint }

// EncodeTo implements Message.
func (m Complaint) EncodeTo(w *codec.Writer) {
	w.Uint64(m.Height)
	w.Uint32(m.Round)
}

func readComplaint(r *codec.Reader) Message { return Complaint{Height: r.Uint64(), Round: r.Uint32()} }

// ProposalIntent says that the sender is preparing a proposal for Height.
type ProposalIntent struct{ Height uint64 }

// Kind implements Message.
func (ProposalIntent) Kind() Kind { return KindProposalIntent }

// EncodeTo implements Message.
func (m ProposalIntent) EncodeTo(w *codec.Writer) { w.Uint64(m.Height) }

func readProposalIntent(r *codec.Reader) Message { return ProposalIntent{Height: r.Uint64()} }
