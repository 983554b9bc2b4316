// Package conservation checks that a block neither creates nor destroys money:
// for each asset, the balances change by as much as the supply.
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
	// TransactionIndexes lists the transactions whose own effects do not conserve
	// money. It is empty if the defect lies outside any transaction's effects.
	TransactionIndexes []int
}

// Auditor is the rules.StateReader of one execution, which it then checks.
type Auditor struct {
	reader       rules.StateReader
	reads        []read
	transactions protocol.Transactions
	getSheet     func() *balanceSheet
}

type read struct {
	keys   []protocol.Hash
	values [][]byte
}

// NewAuditor returns an auditor of transactions on the state in reader, whose
// values must stay unchanged until CheckBlock returns.
func NewAuditor(reader rules.StateReader, transactions protocol.Transactions) *Auditor {
	getSheet := sync.OnceValue(func() *balanceSheet { return newBalanceSheet(transactions) })
	return &Auditor{reader: reader, transactions: transactions, getSheet: getSheet}
}

// Prepare does the larger part of CheckBlock, which needs only the transactions.
// It is optional, and may run concurrently with the other methods.
func (a *Auditor) Prepare() { a.getSheet() }

// GetMany implements rules.StateReader.
func (a *Auditor) GetMany(keys []protocol.Hash) ([][]byte, error) {
	values, err := a.reader.GetMany(keys)
	a.reads = append(a.reads, read{keys: keys, values: values})
	return values, err
}

// CheckBlock returns nil if execution, which read the state only through a,
// conserves every asset. parent is the system state before the block. It may be called once.
func (a *Auditor) CheckBlock(parent *rules.System, execution *rules.Execution) *Violation {
	sheet := a.getSheet()
	for _, batch := range a.reads {
		for index := range batch.keys {
			sheet.recordRead(&batch.keys[index], batch.values[index])
		}
	}
	for index := range execution.Writes {
		sheet.recordWrite(&execution.Writes[index].Key, execution.Writes[index].Value)
	}
	if execution.System != parent {
		sheet.unrelatedWrites = removeSystemKeys(removeSystemKeys(sheet.unrelatedWrites, execution.System), parent)
	}
	if err := sheet.checkTotals(); err != nil {
		return &Violation{Cause: err, TransactionIndexes: findViolatingTransactions(a.transactions, execution)}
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

func findViolatingTransactions(transactions protocol.Transactions, execution *rules.Execution) (indexes []int) {
	for index := range transactions {
		sheet := newBalanceSheet(transactions[index : index+1])
		for _, effect := range execution.GetEffects(index) {
			sheet.recordRead(&effect.Key, effect.Before)
			sheet.recordWrite(&effect.Key, effect.After)
		}
		if sheet.checkTotals() != nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
