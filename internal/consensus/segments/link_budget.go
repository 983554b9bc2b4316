package segments

import (
	"time"

	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/sendqueue"
)

const (
	// shardPercent of a paced uplink is planned for shards. Headers, batches and the pauses between blocks take the rest.
	shardPercent = 85
	// priorBytesPerUnit, with the weight of priorUnits, is the payload of a transfer until segments have shown it.
	priorBytesPerUnit, priorUnits = 200, minSegmentCount
	// maxUploadBacklog bounds what a proposer selects ahead of its uplink, and so the work after its cutoff.
	maxUploadBacklog = 250 * time.Millisecond
)

// linkBudget converts the rate of this node's uplink into transactions. A proposer sends each shard once, every
// validator receives it once, and the mean relay sends as much. So on similar links one rate limits all three.
type linkBudget struct {
	bytesPerSecond int
	// payloadBytes and units are decaying sums over the segments of recent heights.
	payloadBytes, units int
	// uploadedAt is when the selected transactions of this node's blocks will have left.
	uploadedAt time.Duration
}

func (b *linkBudget) isPaced() bool { return b.bytesPerSecond != sendqueue.Unlimited }

func (b *linkBudget) recordSegments(finished *segmentSet) {
	b.payloadBytes, b.units = b.payloadBytes*3/4, b.units*3/4
	for _, held := range finished.ordered {
		if held.decoding == effect.TaskDone && held.err == nil {
			b.payloadBytes, b.units = b.payloadBytes+int(held.collector.Header().Size), b.units+flowcontrol.CountUnits(held.transactions...)
		}
	}
}

// computeUnitRate returns the units per second that a paced uplink carries, or else sendqueue.Unlimited.
func (b *linkBudget) computeUnitRate(validatorCount int) int {
	if !b.isPaced() {
		return sendqueue.Unlimited
	}
	bytesPerUnit := float64(b.payloadBytes+priorBytesPerUnit*priorUnits) / float64(b.units+priorUnits) * broadcast.ComputeRedundancy(validatorCount-1)
	return 1 + int(float64(b.bytesPerSecond*shardPercent/100)/bytesPerUnit)
}

// SetUplinkRate takes the result of the environment's GetUplinkRate. It returns
// the units per second that blocks can have on such links, or sendqueue.Unlimited.
func (r *Receiver) SetUplinkRate(bytesPerSecond int) (unitsPerSecond int) {
	r.store.link.bytesPerSecond = bytesPerSecond
	return r.store.link.computeUnitRate(r.store.current.view.Len())
}
