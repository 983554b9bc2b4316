package sigverify

import (
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Hinted is a transaction with the hints that accompany it from the node that
// admitted it to every validator. Hints may be nil.
type Hinted struct {
	*protocol.Transaction
	Hints Hints
}

// ComputeSize returns the length of the entry in an encoded HintedList.
func (h Hinted) ComputeSize() int { return 4 + len(h.Bytes()) + h.SignerCount()*HintSize }

// HintedList is encoded as its transaction list, followed by the hints of every
// signer in order. Missing hints are encoded as zeros.
type HintedList []Hinted

// AttachHints computes the hints of transactions.
func AttachHints(transactions ...*protocol.Transaction) HintedList {
	list := make(HintedList, len(transactions))
	for index, transaction := range transactions {
		list[index] = Hinted{Transaction: transaction, Hints: ComputeHints(transaction)}
	}
	return list
}

// Unzip returns the arguments of Verifier.FindInvalid.
func (list HintedList) Unzip() (protocol.Transactions, []Hints) {
	transactions, hints := make(protocol.Transactions, len(list)), make([]Hints, len(list))
	for index, entry := range list {
		transactions[index], hints[index] = entry.Transaction, entry.Hints
	}
	return transactions, hints
}

// ReplaceWithCopies makes the entries independent of the input from which they were decoded.
func (list HintedList) ReplaceWithCopies() {
	for index, entry := range list {
		transaction, _ := protocol.DecodeTransaction(slices.Clone(entry.Bytes())) // The same bytes were decoded before.
		list[index] = Hinted{Transaction: transaction, Hints: slices.Clone(entry.Hints)}
	}
}

// ComputeSize returns the length of the encoding.
func (list HintedList) ComputeSize() int {
	size := 4
	for _, entry := range list {
		size += entry.ComputeSize()
	}
	return size
}

// EncodeTo implements codec.Encoder.
func (list HintedList) EncodeTo(w *codec.Writer) {
	*w = slices.Grow(*w, list.ComputeSize())
	transactions, _ := list.Unzip()
	transactions.EncodeTo(w)
	for _, entry := range list {
		if size := entry.SignerCount() * HintSize; len(entry.Hints) != size {
			entry.Hints = make(Hints, size)
		}
		w.Fixed(entry.Hints)
	}
}

// ReadHintedList decodes a HintedList, which aliases the input.
func ReadHintedList(r *codec.Reader) HintedList {
	transactions := protocol.ReadTransactions(r)
	if r.Err() != nil {
		return nil
	}
	list := make(HintedList, len(transactions))
	for index, transaction := range transactions {
		list[index] = Hinted{Transaction: transaction, Hints: r.Fixed(transaction.SignerCount() * HintSize)}
	}
	return list
}
