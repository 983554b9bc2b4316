package wire

import (
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Forward carries admitted transactions to the expected proposer of Height, or
// from a follower to a node that forwards them on.
type Forward struct {
	Height uint64
	// IsLast means that the sender has nothing more for the cutoff of Height.
	IsLast bool
	// RequestedCount is the Credit that the sender asks for.
	RequestedCount uint32
	Transactions   sigverify.HintedList
	// Packed, unless it is nil, is Transactions in a packed broadcast.Format, and is sent in their place.
	Packed []byte
}

// Kind implements Message.
func (m Forward) Kind() Kind {
	if m.Packed != nil {
		return KindPackedForward
	}
	return KindForward
}

// EncodeTo implements Message.
func (m Forward) EncodeTo(w *codec.Writer) {
	w.Uint64(m.Height)
	w.Bool(m.IsLast)
	w.Uint32(m.RequestedCount)
	if m.Packed != nil {
		w.Fixed(m.Packed)
	} else {
		m.Transactions.EncodeTo(w)
	}
}

func readForward(r *codec.Reader) Message {
	return Forward{Height: r.Uint64(), IsLast: r.Bool(), RequestedCount: r.Uint32(), Transactions: sigverify.ReadHintedList(r)}
}

func readPackedForward(r *codec.Reader) Message {
	message := Forward{Height: r.Uint64(), IsLast: r.Bool(), RequestedCount: r.Uint32(), Packed: r.Fixed(r.Len())}
	var err error
	if message.Transactions, err = broadcast.UnpackTransactions(message.Packed); err != nil {
		r.Failf("%v", err)
	}
	return message
}

// Credit lets its recipient forward Count more transactions to the proposer of Height.
type Credit struct {
	Height uint64
	Count  uint32
}

// Kind implements Message.
func (Credit) Kind() Kind { return KindCredit }

// EncodeTo implements Message.
func (m Credit) EncodeTo(w *codec.Writer) {
	w.Uint64(m.Height)
	w.Uint32(m.Count)
}

func readCredit(r *codec.Reader) Message { return Credit{Height: r.Uint64(), Count: r.Uint32()} }

// Shard carries one erasure-coded part of a segment.
type Shard struct {
	*broadcast.Shard
	// Priority is local to the sender, and not encoded. It defaults to sendqueue.PriorityOrigin.
	Priority sendqueue.Priority
}

// Kind implements Message.
func (m Shard) Kind() Kind {
	if m.Header.IsPacked() {
		return KindPackedShard
	}
	return KindShard
}

func readShard(r *codec.Reader) Message { return Shard{Shard: broadcast.ReadShard(r)} }

func readPackedShard(r *codec.Reader) Message { return Shard{Shard: broadcast.ReadPackedShard(r)} }

// Reference names a block or a segment of a height.
type Reference struct {
	Height uint64
	Hash   protocol.Hash
}

// EncodeTo implements codec.Encoder.
func (m Reference) EncodeTo(w *codec.Writer) {
	w.Uint64(m.Height)
	m.Hash.EncodeTo(w)
}

func readReference(r *codec.Reader) Reference {
	return Reference{Height: r.Uint64(), Hash: protocol.ReadHash(r)}
}

// SegmentRequest asks for enough shards to decode a segment.
type SegmentRequest struct{ Reference }

// Kind implements Message.
func (SegmentRequest) Kind() Kind { return KindSegmentRequest }

func readSegmentRequest(r *codec.Reader) Message { return SegmentRequest{readReference(r)} }

// BodyRequest asks for an uncommitted block that has a certificate.
type BodyRequest struct{ Reference }

// Kind implements Message.
func (BodyRequest) Kind() Kind { return KindBodyRequest }

func readBodyRequest(r *codec.Reader) Message { return BodyRequest{readReference(r)} }

// Body answers BodyRequest.
type Body struct{ *protocol.Block }

// Kind implements Message.
func (Body) Kind() Kind { return KindBody }

func readBody(r *codec.Reader) Message { return Body{protocol.ReadBlock(r)} }
