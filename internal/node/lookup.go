package node

import (
	"cmp"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// expiryToleranceMs admits an expiry slightly beyond the validity window, for
// clients whose clock is ahead. The transaction waits until it is valid.
const expiryToleranceMs = 2_000

// FindTransaction is Watch for one ID, without waiting.
func (n *Node) FindTransaction(id protocol.TransactionID) nodeinfo.TransactionState {
	// A transaction leaves the pool after it enters the log, so this order cannot miss it.
	isInPool, entry := n.pool.Contains(id), submission{id: id}
	n.lookUpOutcome(&entry, n.chain.Head(), n.checkAvailability(), nil)
	return nodeinfo.TransactionState{Receipt: entry.Receipt, Refusal: entry.Refusal, IsPending: isInPool && entry.isUndecided()}
}

// lookUpOutcome decides an entry by its ID alone, if possible. head must have
// been read before the call, so that the index includes every block up to it.
func (n *Node) lookUpOutcome(entry *submission, head *chain.Head, unavailable *protocol.Refusal, allowLoad nodeinfo.BlockLoadLimit) {
	// A transaction leaves the pool after it enters the log, so this order cannot miss it.
	isHeld := unavailable != nil && n.pool.Contains(entry.id)
	receipt, err := n.receipts.findReceipt(entry.id, allowLoad)
	isTooFarFrom := func(timeMs uint64) bool { return entry.id.ExpiryMs() > timeMs+protocol.MaxValidityMs+expiryToleranceMs }
	switch {
	case err != nil:
		// A block may hold the transaction, although its receipt cannot be loaded now.
		entry.Refusal, entry.WasAdmitted = convertToRefusal(err), true
	case receipt != nil:
		entry.Receipt = receipt
	case unavailable == nil && isTooFarFrom(head.Header.TimeMs) && isTooFarFrom(n.loop.WallTimeMs()):
		entry.Refusal = protocol.NewRefusal(protocol.RefusalExpiryTooFar,
			"expiry %d is more than %d ms ahead of the current time", entry.id.ExpiryMs(), protocol.MaxValidityMs)
	default:
		entry.Refusal, entry.WasAdmitted = cmp.Or(n.checkExpired(entry.id, head), unavailable), isHeld
	}
}

// checkExpired returns the final answer for an ID that is in no block up to head,
// or nil if a later block can include it or head may be abandoned.
func (n *Node) checkExpired(id protocol.TransactionID, head *chain.Head) *protocol.Refusal {
	switch {
	case id.ExpiryMs() >= head.Header.TimeMs, n.fork.checkHeight(head.Header.Height) != nil:
		return nil
	case !n.chain.Log().CoversValidityWindow(id):
		return protocol.NewRefusal(protocol.RefusalUnknown, "this node does not hold every block before expiry %d", id.ExpiryMs())
	}
	return protocol.NewRefusal(protocol.RefusalExpired, "expiry %d is before block time %d, and no block holds the transaction",
		id.ExpiryMs(), head.Header.TimeMs)
}
