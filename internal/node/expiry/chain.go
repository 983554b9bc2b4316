package expiry

import (
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/record"
)

// BuildForHead is BuildTransactions for the latest block of committed, whose height it returns. It builds none unless key is that of a validator.
func (e *Expirer) BuildForHead(committed *chain.Chain, key protocol.PublicKey) (height uint64, transactions protocol.Transactions, err error) {
	head, view := committed.AcquireView()
	defer view.Release()
	system := head.System
	if index, isValidator := system.NextValidators.FindIndex(key); isValidator && system.Version >= record.Version {
		transactions, err = e.BuildTransactions(State{
			Genesis: system.Genesis, BlockHash: head.Hash, TimeMs: head.Header.TimeMs, BlockIntervalMs: system.Parameters.BlockIntervalMs,
			ValidatorIndex: index, ValidatorCount: system.NextValidators.Len(), Reader: view, ListEntries: view.Entries,
			IsExecuted: func(id protocol.TransactionID) (bool, error) {
				_, isFound, err := committed.Log().FindTransaction(id)
				return isFound, err
			},
		})
	}
	return head.Header.Height, transactions, err
}
