package lanes

import (
	"math/rand/v2"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// Sample is a transaction of the batch at Position.
type Sample struct {
	Transaction *protocol.Transaction
	Position    wire.Position
}

// DrawSamples returns count of the transactions that this node could propose at now, with repetition, and the units of all of those.
func (p *Plane) DrawSamples(now time.Duration, random *rand.Rand, count int) (samples []Sample, units int) {
	batches, transactionCount := p.selector.listOverdue(now), 0
	for _, held := range batches {
		units, transactionCount = units+held.units, transactionCount+len(held.Transactions)
	}
	for range min(count, transactionCount) {
		index := random.IntN(transactionCount)
		for _, held := range batches {
			if index < len(held.Transactions) {
				samples = append(samples, Sample{Transaction: held.Transactions[index], Position: held.Position})
				break
			}
			index -= len(held.Transactions)
		}
	}
	return samples, units
}

// ClassifySample reports whether the lane of sample is still one from which a correct
// proposer takes batches, and whether a committed block has named the batch of sample.
func (p *Plane) ClassifySample(sample Sample) (isLaneOpen, isSettled bool) {
	held := p.store.laneByID[sample.Position.Lane]
	if held == nil || held.ownership.isFaulty || held.ownership.isWithheld() {
		return false, false
	}
	return true, sample.Position.Sequence <= held.settled
}
