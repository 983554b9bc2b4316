// Package conservation checks that a block neither creates nor destroys money:
// for each asset, the available and the held balances together change by as much as the supply.
//
// It shares no code with the rules that it checks. It takes the asset of each
// state key from the signed transactions, the old values from the state store,
// and the new ones from the writes that the state root will cover. A violation
// withholds a vote and never invalidates a block, because a node must be able to
// replay whatever a quorum committed.
package conservation

import (
	"slices"
	"sync"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// Violation describes a block that does not conserve money.
type Violation struct {
	Cause error
	// TransactionIndexes lists the transactions whose own state changes do not conserve
	// money. It is empty if the defect lies outside any transaction's state changes.
	TransactionIndexes []int
}

// Auditor is the rules.StateReader of one execution, which it then checks.
type Auditor struct {
	reader       rules.StateReader
	reads        []read
	transactions protocol.Transactions
	firstIndex   int
	getSheet     func() *balanceSheet
}

type read struct {
	keys   []protocol.Hash
	values [][]byte
}

// NewAuditor returns an auditor of transactions, which start at firstIndex in their block,
// on the state in reader. Its values must stay unchanged until CheckChanges returns.
func NewAuditor(reader rules.StateReader, transactions protocol.Transactions, firstIndex int) *Auditor {
	getSheet := sync.OnceValue(func() *balanceSheet { return newBalanceSheet(transactions) })
	return &Auditor{reader: reader, transactions: transactions, firstIndex: firstIndex, getSheet: getSheet}
}

// Prepare does the larger part of CheckChanges, which needs only the transactions.
// It is optional, and may run concurrently with the other methods.
func (a *Auditor) Prepare() { a.getSheet() }

// GetMany implements rules.StateReader.
func (a *Auditor) GetMany(keys []protocol.Hash) ([][]byte, error) {
	values, err := a.reader.GetMany(keys)
	a.reads = append(a.reads, read{keys: keys, values: values})
	return values, err
}

// CheckChanges returns nil if changes, whose execution read the state only through a,
// conserve every asset. parent is the system state before the block. It may be called once.
func (a *Auditor) CheckChanges(parent *rules.System, changes *rules.Changes) *Violation {
	sheet := a.getSheet()
	for _, batch := range a.reads {
		for index := range batch.keys {
			sheet.recordRead(&batch.keys[index], batch.values[index])
		}
	}
	for index := range changes.Writes {
		sheet.recordWrite(&changes.Writes[index].Key, changes.Writes[index].Value)
	}
	if changes.System != parent {
		sheet.unrelatedWrites = removeSystemKeys(removeSystemKeys(sheet.unrelatedWrites, changes.System), parent)
	}
	if err := sheet.checkTotals(); err != nil {
		return &Violation{Cause: err, TransactionIndexes: a.findViolatingTransactions(changes)}
	}
	return nil
}

func removeSystemKeys(keys []protocol.Hash, system *rules.System) []protocol.Hash {
	if len(keys) == 0 {
		return nil
	}
	entries := system.ListEntries()
	return slices.DeleteFunc(keys, func(key protocol.Hash) bool {
		_, isSystemKey := slices.BinarySearchFunc(entries, trie.Entry{Key: key}, trie.CompareEntries)
		return isSystemKey
	})
}

func (a *Auditor) findViolatingTransactions(changes *rules.Changes) (indexes []int) {
	for index := range a.transactions {
		sheet := newBalanceSheet(a.transactions[index : index+1])
		for _, change := range changes.GetStateChanges(a.firstIndex + index) {
			sheet.recordRead(&change.Key, change.Before)
			sheet.recordWrite(&change.Key, change.After)
		}
		if sheet.checkTotals() != nil {
			indexes = append(indexes, a.firstIndex+index)
		}
	}
	return indexes
}
