package wire

import "nerova.example/ledger/protocol/codec"

// Lease answers the Hello of a follower: the state at Height, and any later one,
// counts as current for DurationMs from the time at which that Hello was sent.
type Lease struct {
	Nonce      uint64
	Height     uint64
	DurationMs uint32
}

// Kind implements Message.
func (Lease) Kind() Kind { return KindLease }

// EncodeTo implements codec.Encoder.
func (m Lease) EncodeTo(w *codec.Writer) {
	w.Uint64(m.Nonce)
	w.Uint64(m.Height)
	w.Uint32(m.DurationMs)
}

func readLease(r *codec.Reader) Message {
	return Lease{Nonce: r.Uint64(), Height: r.Uint64(), DurationMs: r.Uint32()}
}
