package wire

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// Limits of a SnapshotOffer.
const (
	MaxOfferTransitions = 32
	MaxOfferSnapshots   = 8
)

// RequestID is chosen by a requester and repeated in the reply.
type RequestID uint64

// GetRequestID implements SnapshotMessage.
func (id RequestID) GetRequestID() RequestID { return id }

// SnapshotMessage is a request or a reply of snapshot synchronization, which
// runs outside the replica.
type SnapshotMessage interface {
	Message
	GetRequestID() RequestID
}

// SnapshotQuery asks for a SnapshotOffer. Both use another lane than chunks, so
// that a lease is renewed while the link is saturated.
type SnapshotQuery struct {
	RequestID
	// AfterHeight excludes the transitions up to that height.
	AfterHeight uint64
	// RetainHeight, if set, asks the peer to keep the state of that height from
	// the time that it commits it. It replaces the sender's previous request.
	RetainHeight *uint64
}

// Kind implements Message.
func (SnapshotQuery) Kind() Kind { return KindSnapshotQuery }

// EncodeTo implements Message.
func (m SnapshotQuery) EncodeTo(w *codec.Writer) {
	w.Uint64(uint64(m.RequestID))
	w.Uint64(m.AfterHeight)
	if w.Bool(m.RetainHeight != nil); m.RetainHeight != nil {
		w.Uint64(*m.RetainHeight)
	}
}

func readSnapshotQuery(r *codec.Reader) Message {
	query := SnapshotQuery{RequestID: RequestID(r.Uint64()), AfterHeight: r.Uint64()}
	if r.Bool() {
		query.RetainHeight = new(r.Uint64())
	}
	return query
}

// SnapshotOffer describes the sender's history and the states that it retains.
type SnapshotOffer struct {
	RequestID
	// Transitions is in ascending order. More follow if it has MaxOfferTransitions elements.
	Transitions []protocol.Checkpoint
	Head        protocol.CertifiedHeader
	// EarliestHeight is the first block that the sender holds with its transactions.
	EarliestHeight uint64
	Snapshots      []protocol.CertifiedHeader
}

// Kind implements Message.
func (SnapshotOffer) Kind() Kind { return KindSnapshotOffer }

// EncodeTo implements Message.
func (m SnapshotOffer) EncodeTo(w *codec.Writer) {
	w.Uint64(uint64(m.RequestID))
	codec.WriteList(w, m.Transitions)
	m.Head.EncodeTo(w)
	w.Uint64(m.EarliestHeight)
	codec.WriteList(w, m.Snapshots)
}

func readSnapshotOffer(r *codec.Reader) Message {
	return SnapshotOffer{
		RequestID:   RequestID(r.Uint64()),
		Transitions: codec.ReadList(r, MaxOfferTransitions, protocol.HashSize, protocol.ReadCheckpoint),
		Head:        protocol.ReadCertifiedHeader(r), EarliestHeight: r.Uint64(),
		Snapshots: codec.ReadList(r, MaxOfferSnapshots, protocol.HashSize, protocol.ReadCertifiedHeader),
	}
}

// MaxKnownLeaves covers the pages of the largest chunk.
const MaxKnownLeaves = trie.MaxChunkSize / 4096

// ChunkRequest asks for the first chunk under Prefix of the retained state at Height.
type ChunkRequest struct {
	RequestID
	Height uint64
	Prefix trie.Prefix
	// Known holds the sender's first leaves under Prefix, from another state.
	Known []trie.KnownLeaf
}

// Kind implements Message.
func (ChunkRequest) Kind() Kind { return KindChunkRequest }

// EncodeTo implements Message.
func (m ChunkRequest) EncodeTo(w *codec.Writer) {
	w.Uint64(uint64(m.RequestID))
	w.Uint64(m.Height)
	m.Prefix.EncodeTo(w)
	codec.WriteList(w, m.Known)
}

func readChunkRequest(r *codec.Reader) Message {
	return ChunkRequest{
		RequestID: RequestID(r.Uint64()), Height: r.Uint64(), Prefix: trie.ReadPrefix(r),
		Known: codec.ReadList(r, MaxKnownLeaves, protocol.HashSize, trie.ReadKnownLeaf),
	}
}

// Chunk answers ChunkRequest.
type Chunk struct {
	RequestID
	Chunk *trie.Chunk
	// Omitted holds the indexes in ChunkRequest.Known of the leaves whose entries Chunk lacks.
	Omitted Bitmap
}

// Kind implements Message.
func (Chunk) Kind() Kind { return KindChunk }

// EncodeTo implements Message.
func (m Chunk) EncodeTo(w *codec.Writer) {
	w.Uint64(uint64(m.RequestID))
	m.Chunk.EncodeTo(w)
	w.Bytes(m.Omitted)
}

func readChunk(r *codec.Reader) Message {
	return Chunk{RequestID: RequestID(r.Uint64()), Chunk: trie.ReadChunk(r), Omitted: readBitmap(r)}
}

// RecordRequest asks for what the peer stores about a committed height.
type RecordRequest struct {
	RequestID
	Height               uint64
	IncludesTransactions bool
}

// Kind implements Message.
func (RecordRequest) Kind() Kind { return KindRecordRequest }

// EncodeTo implements Message.
func (m RecordRequest) EncodeTo(w *codec.Writer) {
	w.Uint64(uint64(m.RequestID))
	w.Uint64(m.Height)
	w.Bool(m.IncludesTransactions)
}

func readRecordRequest(r *codec.Reader) Message {
	return RecordRequest{RequestID: RequestID(r.Uint64()), Height: r.Uint64(), IncludesTransactions: r.Bool()}
}

// Record answers RecordRequest.
type Record struct {
	RequestID
	Block protocol.CertifiedHeader
	// Transactions is empty unless it was requested.
	Transactions protocol.Transactions
	Results      []protocol.Result
	// NextValidators is set if and only if the header is a transition.
	NextValidators *protocol.ValidatorSet
}

// Kind implements Message.
func (Record) Kind() Kind { return KindRecord }

// EncodeTo implements Message.
func (m Record) EncodeTo(w *codec.Writer) {
	w.Uint64(uint64(m.RequestID))
	m.Block.EncodeTo(w)
	m.Transactions.EncodeTo(w)
	codec.WriteList(w, m.Results)
	if m.Block.Header.IsTransition() {
		m.NextValidators.EncodeTo(w)
	}
}

func readRecord(r *codec.Reader) Message {
	record := Record{
		RequestID: RequestID(r.Uint64()), Block: protocol.ReadCertifiedHeader(r),
		Transactions: protocol.ReadTransactions(r), Results: protocol.ReadResults(r),
	}
	if record.Block.Header.IsTransition() {
		record.NextValidators = protocol.ReadValidatorSet(r)
	}
	return record
}

// SnapshotRefusal answers a request for data that the sender does not hold.
type SnapshotRefusal struct{ RequestID }

// Kind implements Message.
func (SnapshotRefusal) Kind() Kind { return KindSnapshotRefusal }

// EncodeTo implements Message.
func (m SnapshotRefusal) EncodeTo(w *codec.Writer) { w.Uint64(uint64(m.RequestID)) }

func readSnapshotRefusal(r *codec.Reader) Message { return SnapshotRefusal{RequestID(r.Uint64())} }
