// Package api serves a node's client API over gRPC and JSON. It authenticates
// clients, bounds what each can consume, and puts the node's canonical bytes
// into protobuf messages. docs/api.md is its manual.
package api

import (
	"context"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// Backend is the node behind the API. Its methods are called concurrently. A
// *protocol.Refusal reaches the client; any other error is logged and hidden.
type Backend interface {
	// Submit admits transactions. For each, deliver gets exactly one receipt or
	// refusal, possibly after a dispute and possibly before Submit returns.
	// deliver never blocks. cancel stops only the delivery; it is never called
	// from deliver, and need not be called after the last final outcome.
	Submit(encoded [][]byte, deliver func([]nodeinfo.Outcome), options nodeinfo.SubmitOptions) (cancel func())
	// Watch is like Submit for transactions that were submitted anywhere.
	Watch(ids []protocol.TransactionID, deliver func([]nodeinfo.Outcome), allowLoad nodeinfo.BlockLoadLimit) (cancel func())
	// GetPoolOccupancy returns the number of pending transactions and its current limit.
	GetPoolOccupancy() (count, limit int)
	// CountPoolRefusals takes the number of transactions that exceeded a client's share of that limit.
	CountPoolRefusals(count int)

	// GetHealth is called for every heartbeat, and must not block.
	GetHealth() nodeinfo.Health
	GetStatus() nodeinfo.Status
	GetSystem() *rules.System
	// GetHead returns the last header together with the system state after it.
	GetHead() (protocol.Header, *rules.System)
	GetGenesis() protocol.Checkpoint
	// GetLastHeader returns the header of the state that admission uses. It is
	// called for every batch, and is updated before "expired" is delivered.
	// A block's receipts can be delivered earlier.
	GetLastHeader() *protocol.CertifiedHeader

	// ProveKey waits for minHeight and proves key in the latest state.
	ProveKey(ctx context.Context, key protocol.Hash, minHeight uint64) (*trie.Proof, *protocol.CertifiedHeader, error)
	// ProveKeys is ProveKey for several keys in one state.
	ProveKeys(ctx context.Context, keys []protocol.Hash, minHeight uint64) ([]*trie.Proof, *protocol.CertifiedHeader, error)

	WaitForHeight(ctx context.Context, height uint64) error
	ReadHeader(height uint64) (protocol.CertifiedHeader, error)
	// ReadEncodedBlock returns a CertifiedHeader followed by its Transactions.
	ReadEncodedBlock(height uint64) ([]byte, error)
	ReadResults(height uint64) ([]protocol.Result, error)
	ReadTransitions(afterHeight uint64, maxCount int) ([]protocol.Checkpoint, error)
}
