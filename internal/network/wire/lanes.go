package wire

import (
	"math"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// MaxPackedCount bounds the transactions of a Batch or a LaneForward.
	MaxPackedCount = 1024
	// maxPackedSize exceeds the packed size of MaxPackedCount transfers, or of the largest transaction beside half as many.
	maxPackedSize = 512 * MaxPackedCount
	// maxBatchRelayCount exceeds the number of relay groups of the largest validator set.
	maxBatchRelayCount = 256
	// MaxRanges bounds the entries of Ranges and of Tips, and MaxRangeLength the batches of a Range.
	MaxRanges      = 256
	MaxRangeLength = 2048
	// maxSequence keeps the sum of a sequence and MaxRangeLength from overflowing.
	maxSequence  = math.MaxInt32
	positionSize = 8 + 2 + 4 + 4
)

// LaneID names a chain of batches.
type LaneID struct {
	Term uint64
	// Owner is an index in the validator set of Term.
	Owner uint16
	// Nonce differs between the owner's processes, so that a restart never contradicts an earlier batch.
	Nonce uint32
}

// Position names a batch of a lane. The first has Sequence 1.
type Position struct {
	Lane     LaneID
	Sequence uint32
}

// EncodeTo implements codec.Encoder.
func (p Position) EncodeTo(w *codec.Writer) {
	w.Uint64(p.Lane.Term)
	w.Uint16(p.Lane.Owner)
	w.Uint32(p.Lane.Nonce)
	w.Uint32(p.Sequence)
}

func readPosition(r *codec.Reader) Position {
	position := Position{Lane: LaneID{Term: r.Uint64(), Owner: r.Uint16(), Nonce: r.Uint32()}, Sequence: r.Uint32()}
	if position.Sequence == 0 || position.Sequence > maxSequence {
		r.Failf("batch sequence is %d, expected 1 to %d", position.Sequence, maxSequence)
	}
	return position
}

// Range names Count batches of a lane that end at Position. Tip is the hash of the last, and so fixes all.
type Range struct {
	Position
	Count uint16
	Tip   protocol.Hash
}

// EncodeTo implements codec.Encoder.
func (r Range) EncodeTo(w *codec.Writer) {
	r.Position.EncodeTo(w)
	w.Uint16(r.Count)
	r.Tip.EncodeTo(w)
}

// Ranges names a concatenation of batches. The ranges of one lane ascend, so no batch appears twice.
type Ranges []Range

func readRanges(r *codec.Reader) Ranges {
	lastSequences := map[LaneID]uint32{}
	return codec.ReadList(r, MaxRanges, positionSize+2+protocol.HashSize, func(r *codec.Reader) Range {
		named := Range{Position: readPosition(r), Count: r.Uint16(), Tip: protocol.ReadHash(r)}
		previous := min(lastSequences[named.Lane], named.Sequence)
		if maxCount := min(named.Sequence-previous, MaxRangeLength); named.Count == 0 || uint32(named.Count) > maxCount {
			r.Failf("range up to batch %d has %d batches, expected 1 to %d", named.Sequence, named.Count, maxCount)
		}
		lastSequences[named.Lane] = named.Sequence
		return named
	})
}

// PackedList is a list of transactions with its encoding in a packed broadcast.Format.
type PackedList struct {
	Data         []byte
	Transactions protocol.Transactions
	// Hints is parallel to Transactions.
	Hints []sigverify.Hints
}

// PackList returns list in format, which must be a packed one.
func PackList(list sigverify.HintedList, format broadcast.Format) PackedList {
	transactions, hints := list.Unzip()
	return PackedList{Data: format.EncodePayload(list).Data, Transactions: transactions, Hints: hints}
}

func readPackedList(r *codec.Reader) (packed PackedList) {
	packed.Data = r.Bytes(maxPackedSize)
	list, err := broadcast.UnpackTransactions(packed.Data)
	if err != nil {
		r.Failf("%v", err)
	} else if len(list) == 0 || len(list) > MaxPackedCount {
		r.Failf("packed list has %d transactions, expected 1 to %d", len(list), MaxPackedCount)
	}
	packed.Transactions, packed.Hints = list.Unzip()
	return packed
}

// LaneLimit is what delays the batch that follows an owner's current one.
type LaneLimit uint8

// The values of LaneLimit.
const (
	// LimitNone means that no full batch waits.
	LimitNone LaneLimit = iota
	// LimitWindow means that the owner cuts no further batch until a block commits.
	LimitWindow
	// LimitOwner means that the owner verifies and signs more slowly than its pacing permits.
	LimitOwner
	// LimitQueueing means that batches are queued in the links, or for the relays' signature checks.
	LimitQueueing
	// LimitBlock means that the lane carries its share of the largest block that the owner executes in time.
	LimitBlock
	// LimitRamp means that the rate of the lane is still growing from the committed rate.
	LimitRamp
	LaneLimitCount
)

// BatchHeader is what the owner states about a Batch.
type BatchHeader struct {
	Position
	// Previous is the hash of the preceding batch, or zero for the first.
	Previous protocol.Hash
	// Settled is the last sequence that the owner has seen in a committed block.
	Settled uint32
	// CutAtMs is the owner's monotonic time modulo 2³², from which recipients measure the queueing on the way.
	CutAtMs uint32
	Limit   LaneLimit
	// Relays holds a validator index for each relay group.
	Relays []uint16
}

// EncodeTo implements codec.Encoder.
func (h BatchHeader) EncodeTo(w *codec.Writer) {
	h.Position.EncodeTo(w)
	h.Previous.EncodeTo(w)
	w.Uint32(h.Settled)
	w.Uint32(h.CutAtMs)
	w.Uint8(uint8(h.Limit))
	w.Uint32(uint32(len(h.Relays)))
	for _, relay := range h.Relays {
		w.Uint16(relay)
	}
}

// Batch is a link of a lane's chain. It is pushed through relays, and sent in reply to a BatchRequest.
type Batch struct {
	BatchHeader
	PackedList
	Signature protocol.Signature
	// Priority is local to the sender, and not encoded. It defaults to sendqueue.PriorityOrigin.
	Priority sendqueue.Priority
	// payloadHash is computed with the decoding, off the event loop.
	payloadHash protocol.Hash
}

// NewBatch returns a batch without its signature.
func NewBatch(header BatchHeader, list PackedList) Batch {
	return Batch{BatchHeader: header, PackedList: list, payloadHash: protocol.ComputeHash(protocol.DomainBatchPayload, list.Data)}
}

// EncodeSigned returns the value that the owner signs in protocol.DomainBatch. It covers the packed bytes, so a batch has one encoding.
func (m Batch) EncodeSigned(genesis protocol.Hash) []byte {
	w := make(codec.Writer, 0, 192)
	genesis.EncodeTo(&w)
	m.BatchHeader.EncodeTo(&w)
	m.payloadHash.EncodeTo(&w)
	return w
}

// ComputeHash returns the digest that the owner signs, by which ranges and the next batch refer to this one.
func (m Batch) ComputeHash(genesis protocol.Hash) protocol.Hash {
	return protocol.ComputeHash(protocol.DomainBatch, m.EncodeSigned(genesis))
}

// Kind implements Message.
func (Batch) Kind() Kind { return KindBatch }

// EncodeTo implements Message.
func (m Batch) EncodeTo(w *codec.Writer) {
	m.BatchHeader.EncodeTo(w)
	w.Fixed(m.Signature[:])
	w.Bytes(m.Data)
}

func readBatch(r *codec.Reader) Message {
	header := BatchHeader{
		Position: readPosition(r), Previous: protocol.ReadHash(r), Settled: r.Uint32(), CutAtMs: r.Uint32(), Limit: LaneLimit(r.Uint8()),
		Relays: codec.ReadList(r, maxBatchRelayCount, 2, (*codec.Reader).Uint16),
	}
	if header.Settled >= header.Sequence {
		r.Failf("settled sequence is %d, expected less than %d", header.Settled, header.Sequence)
	}
	if header.Limit >= LaneLimitCount {
		r.Failf("lane limit is %d, expected less than %d", header.Limit, LaneLimitCount)
	}
	var signature protocol.Signature
	r.Fill(signature[:])
	batch := NewBatch(header, readPackedList(r))
	batch.Signature = signature
	return batch
}

// LaneForward carries the sender's admitted transactions for the recipient's lane of Term.
type LaneForward struct {
	Term uint64
	PackedList
}

// Kind implements Message.
func (LaneForward) Kind() Kind { return KindLaneForward }

// EncodeTo implements Message.
func (m LaneForward) EncodeTo(w *codec.Writer) {
	w.Uint64(m.Term)
	w.Bytes(m.Data)
}

func readLaneForward(r *codec.Reader) Message {
	return LaneForward{Term: r.Uint64(), PackedList: readPackedList(r)}
}

// BatchRequest asks for the batch at Position that has Hash, or for any if Hash is zero.
type BatchRequest struct {
	Position
	Hash protocol.Hash
}

// Kind implements Message.
func (BatchRequest) Kind() Kind { return KindBatchRequest }

// EncodeTo implements Message.
func (m BatchRequest) EncodeTo(w *codec.Writer) {
	m.Position.EncodeTo(w)
	m.Hash.EncodeTo(w)
}

func readBatchRequest(r *codec.Reader) Message {
	return BatchRequest{Position: readPosition(r), Hash: protocol.ReadHash(r)}
}

// BatchUnavailable answers a BatchRequest if the sender lacks the batch or the budget to send it.
type BatchUnavailable struct{ Position }

// Kind implements Message.
func (BatchUnavailable) Kind() Kind { return KindBatchUnavailable }

func readBatchUnavailable(r *codec.Reader) Message { return BatchUnavailable{readPosition(r)} }

// BatchAcknowledgement tells an owner that a relay has its batch. It is queued
// with the relay's copies, so that its delay includes theirs.
type BatchAcknowledgement struct {
	Position
	// BacklogMs is how long batches are queued before they reach the relay, or before it verifies them, whichever is longer.
	BacklogMs uint16
}

// Kind implements Message.
func (BatchAcknowledgement) Kind() Kind { return KindBatchAcknowledgement }

// EncodeTo implements Message.
func (m BatchAcknowledgement) EncodeTo(w *codec.Writer) {
	m.Position.EncodeTo(w)
	w.Uint16(m.BacklogMs)
}

func readBatchAcknowledgement(r *codec.Reader) Message {
	return BatchAcknowledgement{Position: readPosition(r), BacklogMs: r.Uint16()}
}

// Tips tells a proposer of Height the last batch of each lane up to which the sender has no gap.
type Tips struct {
	Height    uint64
	Positions []Position
}

// Kind implements Message.
func (Tips) Kind() Kind { return KindTips }

// EncodeTo implements Message.
func (m Tips) EncodeTo(w *codec.Writer) {
	w.Uint64(m.Height)
	codec.WriteList(w, m.Positions)
}

func readTips(r *codec.Reader) Message {
	return Tips{Height: r.Uint64(), Positions: codec.ReadList(r, MaxRanges, positionSize, readPosition)}
}

// Prefix announces the ranges with which the sender's block of round 0 will begin, so that
// their execution can precede the cutoff. A later Prefix repeats them. It is a hint, and unsigned.
type Prefix struct {
	Height     uint64
	ParentHash protocol.Hash
	Ranges     Ranges
}

// Kind implements Message.
func (Prefix) Kind() Kind { return KindPrefix }

// EncodeTo implements Message.
func (m Prefix) EncodeTo(w *codec.Writer) {
	w.Uint64(m.Height)
	m.ParentHash.EncodeTo(w)
	codec.WriteList(w, m.Ranges)
}

func readPrefix(r *codec.Reader) Message {
	return Prefix{Height: r.Uint64(), ParentHash: protocol.ReadHash(r), Ranges: readRanges(r)}
}
