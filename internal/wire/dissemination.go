package wire

import (
	"nerova.example/ledger/internal/broadcast"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Forward carries admitted transactions to the expected proposer of Height, or
// from a follower to a node that forwards them on.
type Forward struct {
	Height       uint64
	Transactions protocol.Transactions
}

// Kind implements Message.
func (Forward) Kind() Kind { return KindForward }

// EncodeTo implements Message.
func (m Forward) EncodeTo(w *codec.Writer) {
	w.Uint64(m.Height)
	m.Transactions.EncodeTo(w)
}

func readForward(r *codec.Reader) Message {
	return Forward{Height: r.Uint64(), Transactions: protocol.ReadTransactions(r)}
}

// Shard carries one erasure-coded part of a segment.
type Shard struct{ *broadcast.Shard }

// Kind implements Message.
func (Shard) Kind() Kind { return KindShard }

func readShard(r *codec.Reader) Message { return Shard{broadcast.ReadShard(r)} }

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
