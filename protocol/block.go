package protocol

import (
	"crypto/sha256"
	"slices"

	"nerova.example/ledger/protocol/codec"
)

// Limits of a block's payload, the same in every protocol version.
const (
	MaxBlockTransactions = 1 << 17
	MaxPayloadSize       = 28 << 20
)

// Transactions is an ordered list of transactions, such as a block's payload.
type Transactions []*Transaction

// ComputeSize returns the length of the encoding in bytes.
func (list Transactions) ComputeSize() int {
	size := 4
	for _, transaction := range list {
		size += 4 + len(transaction.encoded)
	}
	return size
}

// EncodeTo implements codec.Encoder.
func (list Transactions) EncodeTo(w *codec.Writer) {
	*w = slices.Grow(*w, list.ComputeSize())
	w.Uint32(uint32(len(list)))
	for _, transaction := range list {
		w.Bytes(transaction.encoded)
	}
}

// ComputeHash returns the hash of the encoding, for Header.PayloadHash, without
// allocating the whole encoding.
func (list Transactions) ComputeHash() Hash {
	const flushSize = 4 << 10
	hasher := sha256.New()
	w := codec.Writer{byte(DomainPayload)}
	w.Uint32(uint32(len(list)))
	for _, transaction := range list {
		if w.Bytes(transaction.encoded); len(w) >= flushSize {
			hasher.Write(w)
			w = w[:0]
		}
	}
	hasher.Write(w)
	return Hash(hasher.Sum(nil))
}

// ReadTransactions decodes a list. The transactions alias the input and share one allocation.
func ReadTransactions(r *codec.Reader) Transactions {
	storage := make([]Transaction, r.Count(MaxBlockTransactions, minTransactionSize))
	list := slices.Grow(Transactions(nil), len(storage))
	for index := range storage {
		if err := storage[index].decodeEnvelope(r.Bytes(MaxTransactionSize)); err != nil {
			r.Failf("%v", err)
			return nil
		}
		list = append(list, &storage[index])
	}
	list.completeIDs()
	return list
}

// Block is a header with its payload.
type Block struct {
	Header       Header
	Transactions Transactions
}

// EncodeTo implements codec.Encoder.
func (b *Block) EncodeTo(w *codec.Writer) {
	b.Header.EncodeTo(w)
	b.Transactions.EncodeTo(w)
}

// HasMatchingPayload reports whether the header commits to the transactions.
func (b *Block) HasMatchingPayload() bool {
	return int(b.Header.TransactionCount) == len(b.Transactions) && b.Header.PayloadHash == b.Transactions.ComputeHash()
}

// ReadBlock decodes a Block and requires HasMatchingPayload.
func ReadBlock(r *codec.Reader) *Block {
	block := &Block{Header: ReadHeader(r), Transactions: ReadTransactions(r)}
	if r.Err() == nil && !block.HasMatchingPayload() {
		r.Failf("payload of height %d does not match its header", block.Header.Height)
	}
	return block
}
