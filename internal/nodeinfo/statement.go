package nodeinfo

import "nerova.example/ledger/protocol"

// StatementQuery selects an account's transactions from index FromIndex of
// FromHeight through ToHeight.
type StatementQuery struct {
	Address              protocol.Address
	FromHeight, ToHeight uint64
	FromIndex            uint32
	MaxEntryCount        int
	// Reference, unless empty, selects the transactions with exactly this reference.
	Reference string
	// PaymentID, unless empty, selects the transactions that carry this ID in any letter case.
	PaymentID string
	// SelectsMints selects the mints that Address issued, instead of the transactions that debit or credit it.
	SelectsMints bool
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
	// The page is complete up to, and excluding, index NextIndex of NextHeight.
	NextHeight uint64
	NextIndex  uint32
	// EarliestHeight and Latest delimit the node's blocks.
	EarliestHeight uint64
	Latest         *protocol.CertifiedHeader
}
