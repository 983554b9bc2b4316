package chain

import (
	"slices"
	"sync"

	"nerova.example/ledger/protocol"
)

type hashedPayload struct {
	transactions protocol.Transactions
	getHash      func() protocol.Hash
}

// computePayloadHash returns transactions.ComputeHash(), which is serial and precedes a vote.
// The assembly and the execution of a block share one computation, even if they overlap.
func (c *Chain) computePayloadHash(transactions protocol.Transactions) protocol.Hash {
	payload := c.latestPayload.Load()
	if payload == nil || !slices.Equal(payload.transactions, transactions) {
		transactions = slices.Clone(transactions)
		payload = &hashedPayload{transactions: transactions, getHash: sync.OnceValue(transactions.ComputeHash)}
		c.latestPayload.Store(payload)
	}
	return payload.getHash()
}

// HasMatchingPayload is block.HasMatchingPayload.
func (c *Chain) HasMatchingPayload(block *protocol.Block) bool {
	return int(block.Header.TransactionCount) == len(block.Transactions) && block.Header.PayloadHash == c.computePayloadHash(block.Transactions)
}
