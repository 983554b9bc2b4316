package flowcontrol

import "nerova.example/ledger/protocol"

// unitSize is the number of bytes that cost about as much to disseminate, hash and store as one transfer.
const unitSize = 256

// CountUnits returns the cost of transactions in the unit of every limit. A transaction
// costs its number of signatures, or its size in multiples of unitSize if that is more.
func CountUnits(transactions ...*protocol.Transaction) (units int) {
	for _, transaction := range transactions {
		units += max(transaction.SignerCount(), (len(transaction.Bytes())+unitSize/2)/unitSize)
	}
	return units
}
