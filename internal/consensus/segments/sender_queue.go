package segments

import (
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/sigverify"
)

// senderQueue holds one sender's transactions for one pendingBlock. A transaction
// waits, is then selected for the block, and is then sent in a segment.
type senderQueue struct {
	sender *peers.Peer
	// waitingSystem precedes waitingPayments, so that client load cannot block an upgrade.
	waitingSystem, waitingPayments, selected sigverify.HintedList
	// load is the part of pendingBlock.load that this sender has supplied.
	load                        float64
	receivedUnits, receivedSize int
	waitingUnits, creditUnits   int
	// These count signatures: those of selected, and those in segments that are being verified.
	unsentCount, unverifiedCount int
	hasLastBatch                 bool
	// isFlooding means that the sender has exceeded Limits.GetFloodThreshold.
	isFlooding bool
}

func (q *senderQueue) addTransaction(transaction sigverify.Hinted, units int) {
	q.receivedUnits, q.waitingUnits = q.receivedUnits+units, q.waitingUnits+units
	if rules.IsSystemTransaction(transaction.Transaction) {
		q.waitingSystem = append(q.waitingSystem, transaction)
	} else {
		q.waitingPayments = append(q.waitingPayments, transaction)
	}
}

// getNextList returns the list whose first transaction is selected next.
func (q *senderQueue) getNextList() *sigverify.HintedList {
	if len(q.waitingSystem) > 0 {
		return &q.waitingSystem
	}
	return &q.waitingPayments
}

// countSendable returns how many unsent signatures maxUnverifiedPerSender admits to the next segment.
func (q *senderQueue) countSendable() int {
	return min(q.unsentCount, max(0, maxUnverifiedPerSender-q.unverifiedCount))
}
