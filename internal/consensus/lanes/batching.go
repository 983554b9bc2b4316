package lanes

import (
	"time"

	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/internal/network/wire"
)

const (
	// maxMessageUnits bounds a batch or a forward. It holds the largest transaction beside maxBatchUnits.
	maxMessageUnits = wire.MaxPackedCount
	// A batch is full at minBatchUnits, or at what keeps all lanes within a number of batches a second. Each
	// costs every validator a packet and a signature check, but a relay's copies of a large one block a narrow link.
	minBatchUnits = 64
	maxBatchUnits = maxMessageUnits / 2
	idleBatchRate = 400
	busyBatchRate = 125
	// Processors count as idle while execution takes up to idleUtilization of the time, and as busy from busyUtilization on.
	// That is early, because an owner may be twice as fast as the slowest validator of a quorum.
	idleUtilization = 0.15
	busyUtilization = 0.3
	// minBusyPressure is the result of getPressure from which on isBusy holds.
	minBusyPressure = 0.5
	// On busy processors, a batch waits up to busySchedulingDelay for threads that execute a block, even
	// if the links and the signature checks have spare capacity. With boostDelay, that gives neutralDelay.
	busySchedulingDelay = neutralDelay - boostDelay
	// A busy owner makes up for a delay of busyBurst with one larger batch, and an idle one for FlushInterval.
	busyBurst = BusyFlushInterval
	// A paced link has room if it has spareLinkBytes for each committed unit, which is three times what a transfer needs with hints.
	spareLinkBytes = 650
)

// batching chooses the size and the format of this node's messages. It spends bandwidth to save CPU time as the processors
// fill. A narrow link lowers the rate, and so their utilization, which undoes that even if the send queue has not noticed the link.
type batching struct {
	window *window
	// These are the arguments of SetResources.
	uplinkRate    int
	executionRate float64
	// needsHints is that of Height.
	needsHints bool
}

// getPressure returns 0 for idle processors or a full link, and rises to 1 for busy processors.
func (b *batching) getPressure() float64 {
	rate := b.window.rate
	if rate <= b.window.minRate || b.executionRate == 0 || (b.uplinkRate != sendqueue.Unlimited && float64(b.uplinkRate) < spareLinkBytes*rate) {
		return 0
	}
	return min(max(0, (rate/b.executionRate-idleUtilization)/(busyUtilization-idleUtilization)), 1)
}

func (b *batching) isBusy() bool { return b.getPressure() >= minBusyPressure }

// getSchedulingDelay returns how much of a batch's queueing is no sign of a backlog.
func (b *batching) getSchedulingDelay() time.Duration {
	return time.Duration(b.getPressure() * float64(busySchedulingDelay))
}

// getBoostDelay returns the queueing below which an owner's rate may grow beyond its share of the committed rate.
func (b *batching) getBoostDelay() time.Duration { return boostDelay + b.getSchedulingDelay() }

func (b *batching) getBatchUnits() int {
	batchRate := idleBatchRate + b.getPressure()*(busyBatchRate-idleBatchRate)
	return min(max(minBatchUnits, int(b.window.rate/batchRate)), maxBatchUnits)
}

// getBurstDuration returns how much unused time of its pacing an owner may spend at once.
func (b *batching) getBurstDuration() time.Duration {
	return FlushInterval + time.Duration(b.getPressure()*float64(busyBurst-FlushInterval))
}

// getVerificationGroup returns the units for which received batches wait before their signatures are checked, and the longest wait.
func (b *batching) getVerificationGroup() (units int, delay time.Duration) {
	pressure := b.getPressure()
	return int((1 + 2*pressure) * verificationUnits), time.Duration((1 + pressure) * float64(verificationDelay))
}

// getFormat returns that of forwards and batches. Every validator reads both.
func (b *batching) getFormat() broadcast.Format {
	if b.needsHints && b.isBusy() {
		return broadcast.FormatPackedWithHints
	}
	return broadcast.FormatPacked
}
