package main

import (
	"context"
	"slices"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"

	"nerova.example/ledger/protocol"
)

// applicationMempool adds to application the methods of the mempool type "app", with
// which CometBFT gossips batches and leaves the pending transactions to the application.
type applicationMempool struct {
	*application
	maxPendingCount int
	// shouldGossip selects the transactions that this node sends to all its peers.
	shouldGossip func(nonce uint64) bool

	poolMutex sync.Mutex
	pending   protocol.Transactions
	unreaped  [][]byte
}

// InsertTx is called once for each transaction from a client or a peer.
func (m *applicationMempool) InsertTx(_ context.Context, request *abci.RequestInsertTx) (*abci.ResponseInsertTx, error) {
	transaction, isValid := m.admitTransfer(request.Tx)
	if !isValid {
		return &abci.ResponseInsertTx{Code: uint32(codeInvalid)}, nil
	}
	m.poolMutex.Lock()
	defer m.poolMutex.Unlock()
	if len(m.pending) >= m.maxPendingCount {
		return &abci.ResponseInsertTx{Code: uint32(codeNotAdmitted)}, nil
	}
	if m.pending = append(m.pending, transaction); m.shouldGossip(transaction.Nonce()) {
		m.unreaped = append(m.unreaped, request.Tx)
	}
	return &abci.ResponseInsertTx{}, nil
}

func (m *applicationMempool) ReapTxs(context.Context, *abci.RequestReapTxs) (*abci.ResponseReapTxs, error) {
	m.poolMutex.Lock()
	defer m.poolMutex.Unlock()
	reaped := m.unreaped
	m.unreaped = nil
	return &abci.ResponseReapTxs{Txs: reaped}, nil
}

// removeExecuted runs on the consensus connection, which alone writes executed. The result
// stays valid until the next call, because InsertTx only appends.
func (m *applicationMempool) removeExecuted() protocol.Transactions {
	m.poolMutex.Lock()
	defer m.poolMutex.Unlock()
	m.pending = slices.DeleteFunc(m.pending, func(transaction *protocol.Transaction) bool {
		_, isExecuted := m.executed[transaction.ID().Digest()]
		return isExecuted
	})
	return m.pending
}

func (m *applicationMempool) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	m.removeExecuted()
	return &abci.ResponseCommit{}, nil
}

// PrepareProposal also omits the transactions whose gossip arrived after their block.
func (m *applicationMempool) PrepareProposal(_ context.Context, request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	const protobufPrefixBytes = 3
	var selected [][]byte
	remainingBytes := request.MaxTxBytes
	for _, transaction := range m.removeExecuted() {
		if remainingBytes -= int64(protobufPrefixBytes + len(transaction.Bytes())); remainingBytes < 0 {
			break
		}
		selected = append(selected, transaction.Bytes())
	}
	return &abci.ResponsePrepareProposal{Txs: selected}, nil
}
