package nodeinfo

import "nerova.example/ledger/protocol"

// StatementQuery selects an account's transactions from index FromIndex of
// FromHeight through ToHeight. FromHeight 0 selects the earliest retained height.
type StatementQuery struct {
	Address              protocol.Address
	FromHeight, ToHeight uint64
	FromIndex            uint32
	MaxEntryCount        int
	// MinHeight is the height for which the query waits.
	MinHeight uint64
}

// StatementEntry is a committed transaction.
type StatementEntry struct {
	Transaction *protocol.Transaction
	Receipt     *protocol.Receipt
}

// StatementPage holds entries in the order of execution.
type StatementPage struct {
	Entries []StatementEntry
	HasMore bool
	// EarliestHeight and LatestHeight are the range that the index covers.
	EarliestHeight, LatestHeight uint64
}
