package broadcast

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/s2"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// maxExpansion bounds the size of a list over that of its packed form, so that a short
// message cannot cause much work. Signatures keep a list of transfers below 3.
const maxExpansion = 4

// listBuffers holds the *codec.Writer values in which lists are encoded before their compression.
var listBuffers = sync.Pool{New: func() any { return new(codec.Writer) }}

// packTransactions returns the compressed encoding of transactions, whose ComputeSize is at most MaxSegmentSize.
// Compression removes what they repeat: the genesis hash, the format, leading zeros and frequent accounts.
func packTransactions(transactions sigverify.HintedList, includesHints bool) []byte {
	list := listBuffers.Get().(*codec.Writer)
	defer listBuffers.Put(list)
	if *list = (*list)[:0]; includesHints {
		transactions.EncodeTo(list)
	} else {
		plain, _ := transactions.Unzip()
		plain.EncodeTo(list)
	}
	// The block is compressed in place behind the two fields that precede it.
	const prefixSize = 1 + 4
	packed := make(codec.Writer, 0, prefixSize+s2.MaxEncodedLen(len(*list)))
	block := s2.Encode(packed[prefixSize:cap(packed)], *list)
	packed.Bool(includesHints)
	packed.Uint32(uint32(len(block)))
	packed = packed[:prefixSize+len(block)]
	return append(packed, make([]byte, max(0, len(*list)/maxExpansion-len(packed)))...)
}

// UnpackTransactions decodes the Payload.Data of a packed Format. The result does not alias packed.
func UnpackTransactions(packed []byte) (sigverify.HintedList, error) {
	r := codec.NewReader(packed)
	includesHints, block := r.Bool(), r.Bytes(len(packed))
	if r.Err() != nil {
		return nil, r.Err()
	}
	if size, _ := s2.DecodedLen(block); size > MaxSegmentSize || len(packed) != max(size/maxExpansion, len(packed)-r.Len()) {
		return nil, fmt.Errorf("%w: %d packed bytes with %d of padding expand to %d", codec.ErrMalformed, len(packed), r.Len(), size)
	}
	list, err := s2.Decode(nil, block)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", codec.ErrMalformed, err)
	}
	if includesHints {
		return codec.Decode(list, sigverify.ReadHintedList)
	}
	plain, err := codec.Decode(list, protocol.ReadTransactions)
	transactions := make(sigverify.HintedList, len(plain))
	for index, transaction := range plain {
		transactions[index].Transaction = transaction
	}
	return transactions, err
}

// Format is the encoding of a segment or of a forwarded batch.
type Format uint8

// The formats, in order of decreasing size.
const (
	// FormatPlain is a sigverify.HintedList, which every release reads.
	FormatPlain Format = iota
	FormatPackedWithHints
	FormatPacked
)

// ComputeEntrySize returns what transaction adds to the SegmentHeader.GetListSize of a segment in the format.
func (f Format) ComputeEntrySize(transaction sigverify.Hinted) int {
	if f == FormatPlain {
		return transaction.ComputeSize()
	}
	return 4 + len(transaction.Bytes())
}

// ComputeListSize returns the SegmentHeader.GetListSize of a segment of transactions in the format.
func (f Format) ComputeListSize(transactions sigverify.HintedList) int {
	size := 4
	for _, transaction := range transactions {
		size += f.ComputeEntrySize(transaction)
	}
	return size
}

// Payload is the transaction list of a segment in one Format.
type Payload struct {
	Data []byte
	// unpackedSize is that of the SegmentHeader.
	unpackedSize uint32
}

// EncodePayload returns transactions in the format.
func (f Format) EncodePayload(transactions sigverify.HintedList) Payload {
	if f == FormatPlain {
		return Payload{Data: codec.Encode(transactions)}
	}
	return Payload{Data: packTransactions(transactions, f == FormatPackedWithHints), unpackedSize: uint32(f.ComputeListSize(transactions))}
}
