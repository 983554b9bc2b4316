package lanes

import (
	"fmt"
	"math"

	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// The message kinds and hash domains of lanes.
const (
	KindForward              wire.Kind = 128
	KindBatch                wire.Kind = 129
	KindBatchRequest         wire.Kind = 130
	KindBatchUnavailable     wire.Kind = 131
	KindBatchAcknowledgement wire.Kind = 132

	domainBatch        protocol.Domain = 48
	domainBatchPayload protocol.Domain = 49
)

const (
	// maxMessageUnits bounds a Batch or a Forward. It holds the largest transaction beside a full batch.
	maxMessageUnits = 1024
	// maxPackedSize exceeds the packed size of maxMessageUnits, each of under 384 bytes and a hint.
	maxPackedSize = 512 * maxMessageUnits
	// maxRelayCount exceeds the number of groups of the largest validator set.
	maxRelayCount = 256
	// MaxRanges bounds the lanes of a proposal, and maxRangeLength the batches of each.
	MaxRanges      = 64
	maxRangeLength = 2048
	// maxSequence keeps sums of a sequence and maxRangeLength from overflowing.
	maxSequence = math.MaxInt32
)

// ID names a lane. Owner is an index in the validator set of Term.
type ID struct {
	Term  uint64
	Owner uint16
}

// Position names a batch of a lane. The first has Sequence 1.
type Position struct {
	Lane     ID
	Sequence uint32
}

// EncodeTo implements codec.Encoder.
func (p Position) EncodeTo(w *codec.Writer) {
	w.Uint64(p.Lane.Term)
	w.Uint16(p.Lane.Owner)
	w.Uint32(p.Sequence)
}

const positionSize = 8 + 2 + 4

func readPosition(r *codec.Reader) Position {
	position := Position{Lane: ID{Term: r.Uint64(), Owner: r.Uint16()}, Sequence: r.Uint32()}
	if position.Sequence == 0 || position.Sequence > maxSequence {
		r.Failf("batch sequence is %d, expected 1 to %d", position.Sequence, maxSequence)
	}
	return position
}

// Tips holds the last batch of each lane up to which a validator has no gap.
type Tips []Position

// EncodeTo implements codec.Encoder.
func (t Tips) EncodeTo(w *codec.Writer) { codec.WriteList(w, t) }

// ReadTips decodes Tips.
func ReadTips(r *codec.Reader) Tips { return codec.ReadList(r, MaxRanges, positionSize, readPosition) }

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

// Ranges is the contents of a block, before exclusions.
type Ranges []Range

// EncodeTo implements codec.Encoder.
func (list Ranges) EncodeTo(w *codec.Writer) { codec.WriteList(w, list) }

// ReadRanges decodes Ranges, in which no lane appears twice.
func ReadRanges(r *codec.Reader) Ranges {
	isNamed := map[ID]bool{}
	return codec.ReadList(r, MaxRanges, positionSize+2+protocol.HashSize, func(r *codec.Reader) Range {
		named := Range{Position: readPosition(r), Count: r.Uint16(), Tip: protocol.ReadHash(r)}
		if maxCount := min(named.Sequence, maxRangeLength); named.Count == 0 || uint32(named.Count) > maxCount {
			r.Failf("range has %d batches, expected 1 to %d", named.Count, maxCount)
		}
		if isNamed[named.Lane] {
			r.Failf("lane %v has more than one range", named.Lane)
		}
		isNamed[named.Lane] = true
		return named
	})
}

// contents is a transaction list with its packed encoding.
type contents struct {
	packed       []byte
	transactions protocol.Transactions
	hints        []sigverify.Hints
	// size is that of the transactions in a block.
	units, size int
}

func newContents(list sigverify.HintedList, packed []byte) contents {
	transactions, hints := list.Unzip()
	return contents{
		packed: packed, transactions: transactions, hints: hints,
		units: flowcontrol.CountUnits(transactions...), size: transactions.ComputeSize(),
	}
}

func packContents(list sigverify.HintedList, format broadcast.Format) contents {
	assertInvariant(format != broadcast.FormatPlain, "Format is FormatPlain, expected a packed one")
	packed := newContents(list, format.EncodePayload(list).Data)
	assertInvariant(packed.units > 0 && packed.units <= maxMessageUnits, "message has %d units, expected 1 to %d", packed.units, maxMessageUnits)
	return packed
}

func readContents(r *codec.Reader) contents {
	packed := r.Bytes(maxPackedSize)
	list, err := broadcast.UnpackTransactions(packed)
	if err != nil {
		r.Failf("%v", err)
		return contents{}
	}
	read := newContents(list, packed)
	if read.units == 0 || read.units > maxMessageUnits {
		r.Failf("message has %d units, expected 1 to %d", read.units, maxMessageUnits)
	}
	return read
}

// Transactions returns the list, which the caller must not modify.
func (c contents) Transactions() protocol.Transactions { return c.transactions }

// Header is the signed part of a Batch, apart from its transactions.
type Header struct {
	Position
	// Previous is the hash of the preceding batch, or zero for the first.
	Previous protocol.Hash
	// Settled is the last sequence that the owner has seen in a committed block.
	Settled uint32
	// Relays holds a validator index for each group of the Layout.
	Relays []uint16
}

func (h *Header) encodeTo(w *codec.Writer) {
	h.Position.EncodeTo(w) //nolint:staticcheck // The promoted method would read as the encoding of the whole header.
	h.Previous.EncodeTo(w)
	w.Uint32(h.Settled)
	w.Uint32(uint32(len(h.Relays)))
	for _, relay := range h.Relays {
		w.Uint16(relay)
	}
}

// Batch is a link of a lane's chain. It is both pushed and sent in reply to a BatchRequest.
type Batch struct {
	Header
	contents
	Signature protocol.Signature
	// payloadHash is computed with the contents, off the event loop.
	payloadHash protocol.Hash
}

func signBatch(config *Config, header Header, list sigverify.HintedList) *Batch {
	batch := &Batch{Header: header, contents: packContents(list, config.Format)}
	batch.payloadHash = protocol.ComputeHash(domainBatchPayload, batch.packed)
	batch.Signature = config.Key.Sign(batch.computeHash(config.Genesis))
	return batch
}

// computeHash returns the digest that the owner signs. It covers the packed bytes, so a batch has one encoding.
func (b *Batch) computeHash(genesis protocol.Hash) protocol.Hash {
	w := make(codec.Writer, 0, 192)
	genesis.EncodeTo(&w)
	b.encodeTo(&w)
	b.payloadHash.EncodeTo(&w)
	return protocol.ComputeHash(domainBatch, w)
}

// Kind implements wire.Message.
func (*Batch) Kind() wire.Kind { return KindBatch }

// EncodeTo implements wire.Message.
func (b *Batch) EncodeTo(w *codec.Writer) {
	b.encodeTo(w)
	w.Fixed(b.Signature[:])
	w.Bytes(b.packed)
}

func readBatch(r *codec.Reader) wire.Message {
	batch := &Batch{Header: Header{
		Position: readPosition(r), Previous: protocol.ReadHash(r), Settled: r.Uint32(),
		Relays: codec.ReadList(r, maxRelayCount, 2, (*codec.Reader).Uint16),
	}}
	if batch.Settled >= batch.Sequence {
		r.Failf("settled sequence is %d, expected less than %d", batch.Settled, batch.Sequence)
	}
	r.Fill(batch.Signature[:])
	batch.contents = readContents(r)
	batch.payloadHash = protocol.ComputeHash(domainBatchPayload, batch.packed)
	return batch
}

// Forward carries an origin's transactions for the recipient's lane of Term.
type Forward struct {
	Term uint64
	contents
}

// Kind implements wire.Message.
func (Forward) Kind() wire.Kind { return KindForward }

// EncodeTo implements wire.Message.
func (m Forward) EncodeTo(w *codec.Writer) {
	w.Uint64(m.Term)
	w.Bytes(m.packed)
}

// BatchRequest asks for the batch at Position that has Hash, or for any if Hash is zero.
type BatchRequest struct {
	Position
	Hash protocol.Hash
}

// Kind implements wire.Message.
func (BatchRequest) Kind() wire.Kind { return KindBatchRequest }

// EncodeTo implements wire.Message.
func (m BatchRequest) EncodeTo(w *codec.Writer) {
	m.Position.EncodeTo(w)
	m.Hash.EncodeTo(w)
}

// BatchUnavailable answers a BatchRequest if the sender lacks the batch or the budget to send it.
type BatchUnavailable struct{ Position }

// Kind implements wire.Message.
func (BatchUnavailable) Kind() wire.Kind { return KindBatchUnavailable }

// BatchAcknowledgement tells an owner that a relay has its batch. It is sent
// as bulk data, behind the relay's copies, so that its delay includes theirs.
type BatchAcknowledgement struct {
	Position
	// BacklogMs is how far the relay's verification lags, so that owners also slow down for busy processors.
	BacklogMs uint16
}

// EncodeTo implements wire.Message.
func (m BatchAcknowledgement) EncodeTo(w *codec.Writer) {
	m.Position.EncodeTo(w)
	w.Uint16(m.BacklogMs)
}

// Kind implements wire.Message.
func (BatchAcknowledgement) Kind() wire.Kind { return KindBatchAcknowledgement }

// Decode decodes a message of this package, which may alias payload. It checks limits but no signature.
func Decode(kind wire.Kind, payload []byte) (wire.Message, error) {
	read, isKnown := readers[kind]
	if !isKnown {
		return nil, fmt.Errorf("%w %d", wire.ErrUnknownKind, kind)
	}
	return codec.Decode(payload, read)
}

var readers = map[wire.Kind]func(*codec.Reader) wire.Message{
	KindBatch:   readBatch,
	KindForward: func(r *codec.Reader) wire.Message { return Forward{Term: r.Uint64(), contents: readContents(r)} },
	KindBatchRequest: func(r *codec.Reader) wire.Message {
		return BatchRequest{Position: readPosition(r), Hash: protocol.ReadHash(r)}
	},
	KindBatchAcknowledgement: func(r *codec.Reader) wire.Message {
		return BatchAcknowledgement{Position: readPosition(r), BacklogMs: r.Uint16()}
	},
	KindBatchUnavailable: func(r *codec.Reader) wire.Message { return BatchUnavailable{readPosition(r)} },
}
