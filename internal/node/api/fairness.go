package api

import (
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

const (
	// A client may fill shareNumerator/shareDenominator of the mempool capacity
	// that other clients leave, so a new client always has capacity and competing
	// clients converge on equal shares.
	shareNumerator, shareDenominator = 7, 8
	// minShare entries always reach the node, which may already have their receipts.
	minShare = 64
	// A client is light while it has at most 1/lightClientDivisor of the mempool's
	// entries. It then does not wait behind the backlog of the others.
	lightClientDivisor = 16
	// minBulkEntryCount is the size from which a batch takes the bulk lane.
	minBulkEntryCount = 64
)

// computeShare returns the number of entries that a client may have in flight now.
func (t *tracker) computeShare(inFlightCount int) int {
	pendingCount, limit := t.backend.GetPoolOccupancy()
	occupiedCount := pendingCount + int(t.quota.reservedCount.Load())
	// Copies of a pending transaction and unsent outcomes are in flight, but take only memory.
	outsidePoolCount, otherClientsCount := max(0, inFlightCount-occupiedCount), max(0, occupiedCount-inFlightCount)
	return outsidePoolCount + max(minShare, min(pendingCount, limit)/lightClientDivisor, (limit-otherClientsCount)*shareNumerator/shareDenominator)
}

// submitTransactions gives priority to a light client.
func (t *tracker) submitTransactions(encoded [][]byte, deliver func([]nodeinfo.Outcome), maxBlockTimeMs uint64, ticket *admissionTicket, chargeCopy func(int)) (cancel func()) {
	pendingCount, _ := t.backend.GetPoolOccupancy()
	isLight := t.quota.inFlight.getUsedCount() <= pendingCount/lightClientDivisor
	charges := t.quota.usage.beginBatch(len(encoded))
	chargeAndDeliver := func(outcomes []nodeinfo.Outcome) {
		charges.chargeOutcomes(outcomes)
		t.quota.signatures.recordOutcomes(outcomes)
		deliver(outcomes)
	}
	return t.backend.Submit(encoded, chargeAndDeliver, nodeinfo.SubmitOptions{
		HasPriority: isLight, MaxBlockTimeMs: maxBlockTimeMs, AllowBlockLoad: t.quota.submissions.bulk.debt.allowBlockLoad, Sequencer: ticket,
		ChargeUsage: charges.chargeAdmission, ChargeGrowth: t.quota.chargeGrowth, IsFundedGrowthCharged: t.call.isLimited(), ChargeCopy: chargeCopy,
		SharesSignatures: t.quota.signatures.permitsSharing(len(encoded)),
	})
}

func (t *tracker) watchTransactions(ids []protocol.TransactionID, deliver func([]nodeinfo.Outcome)) (cancel func()) {
	return t.backend.Watch(ids, deliver, t.quota.lookups.bulk.debt.allowBlockLoad)
}
