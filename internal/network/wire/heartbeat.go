package wire

import "nerova.example/ledger/protocol/codec"

// Heartbeat goes about once a second to each validator that gets the sender's votes from collectors. It is unsigned.
type Heartbeat struct {
	// Height is the sender's last committed height.
	Height uint64
	// AcknowledgedHeight is the highest height of a prevote or precommit of the recipient that the sender has
	// received. It is zero unless the sender's key has signed nothing above Height + 1.
	AcknowledgedHeight uint64
}

// Kind implements Message.
func (Heartbeat) Kind() Kind { return KindHeartbeat }

// EncodeTo implements Message.
func (m Heartbeat) EncodeTo(w *codec.Writer) {
	w.Uint64(m.Height)
	w.Uint64(m.AcknowledgedHeight)
}

func readHeartbeat(r *codec.Reader) Message {
	return Heartbeat{Height: r.Uint64(), AcknowledgedHeight: r.Uint64()}
}
