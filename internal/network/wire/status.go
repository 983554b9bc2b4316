package wire

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const maxStatusVersions = 64

// Hello starts the restart handshake. Every node answers it, in any mode.
type Hello struct {
	// Nonce is fresh in each process, so a delayed reply to an earlier process
	// cannot pass for current.
	Nonce uint64
}

// Kind implements Message.
func (Hello) Kind() Kind { return KindHello }

// EncodeTo implements Message.
func (m Hello) EncodeTo(w *codec.Writer) { w.Uint64(m.Nonce) }

func readHello(r *codec.Reader) Message { return Hello{Nonce: r.Uint64()} }

// HelloReply answers Hello.
type HelloReply struct {
	Nonce uint64
	// Height is the sender's last committed height.
	Height uint64
	// LastVote is the latest vote that the sender received from the recipient's key.
	LastVote *protocol.Vote
	// ParentVote is the latest one of the height before. It is set only if LastVote can be early, and so may be the older of the two.
	ParentVote *protocol.Vote
}

// Kind implements Message.
func (m HelloReply) Kind() Kind {
	if m.ParentVote != nil {
		return KindOverlapHelloReply
	}
	return KindHelloReply
}

// EncodeTo implements Message.
func (m HelloReply) EncodeTo(w *codec.Writer) {
	w.Uint64(m.Nonce)
	w.Uint64(m.Height)
	writeOptional(w, m.LastVote)
	if m.ParentVote != nil {
		m.ParentVote.EncodeTo(w)
	}
}

func readOverlapHelloReply(r *codec.Reader) Message {
	message, _ := readHelloReply(r).(HelloReply)
	message.ParentVote = new(protocol.ReadVote(r))
	return message
}

func readHelloReply(r *codec.Reader) Message {
	return HelloReply{Nonce: r.Uint64(), Height: r.Uint64(), LastVote: readOptional(r, protocol.ReadVote)}
}

// Status describes the sender. It is sent on connection and on change rather
// than periodically, because votes already imply the sender's height.
type Status struct {
	// Height is the last committed height.
	Height uint64
	// EarliestHeight is the first block that the sender can serve.
	EarliestHeight uint64
	// ProposeFrom and ProposeUntil bound, inclusively, the heights at which the
	// sender will propose. Announcing them ahead lets all validators agree on
	// the proposer while the sender starts or drains.
	ProposeFrom, ProposeUntil uint64
	Release                   uint16
	// Versions lists the rules for which the running process signals readiness.
	Versions []protocol.VersionDigest
}

// Kind implements Message.
func (Status) Kind() Kind { return KindStatus }

// EncodeTo implements Message.
func (m Status) EncodeTo(w *codec.Writer) {
	w.Uint64(m.Height)
	w.Uint64(m.EarliestHeight)
	w.Uint64(m.ProposeFrom)
	w.Uint64(m.ProposeUntil)
	w.Uint16(m.Release)
	codec.WriteList(w, m.Versions)
}

func readStatus(r *codec.Reader) Message {
	return Status{
		Height: r.Uint64(), EarliestHeight: r.Uint64(), ProposeFrom: r.Uint64(), ProposeUntil: r.Uint64(),
		Release:  r.Uint16(),
		Versions: codec.ReadList(r, maxStatusVersions, protocol.HashSize, protocol.ReadVersionDigest),
	}
}

// FollowerStatus follows the Status that a follower sends at each commit.
type FollowerStatus struct {
	// CanSign means that the sender's signing record would let it vote if it joined the validator set.
	CanSign bool
}

// Kind implements Message.
func (FollowerStatus) Kind() Kind { return KindFollowerStatus }

// EncodeTo implements Message.
func (m FollowerStatus) EncodeTo(w *codec.Writer) { w.Bool(m.CanSign) }

func readFollowerStatus(r *codec.Reader) Message { return FollowerStatus{CanSign: r.Bool()} }
