package sim

import (
	"time"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/protocol"
)

// shortBlockInterval is shorter than a height across regions takes.
const shortBlockInterval = 100 * time.Millisecond

// addShortBlocks makes a schedule reach the latest version with preferred regions, and change its block interval under faults.
func (p *plan) addShortBlocks(r random) {
	p.genesisVersion, p.targetVersion = release.Number-1, release.Number
	p.blockInterval, p.faultsEndAt = drawElement(r, shortBlockInterval, shortBlockInterval, 250*time.Millisecond, time.Second), 30*time.Second
	p.regions = regionPlan{isRecorded: true, preferred: r.Perm(len(regionNames))[:r.IntN(len(regionNames))]}
	p.intervalChangeCount = r.IntN(4)
	if r.drawBool(60) {
		p.genesisVersion, p.hasLaggard = release.Number, false
	}
}

// scheduleIntervalChanges alternates between short blocks and the default interval.
func (s *simulation) scheduleIntervalChanges() {
	r, expectedMs := s.getStream("interval"), uint64(s.plan.blockInterval.Milliseconds())
	proposeChange := func() {
		// A proposer has few open proposals, and the change of the set needs one of them.
		if s.ledger.system.Parameters.BlockIntervalMs != expectedMs {
			return
		}
		interval := time.Second
		if expectedMs == uint64(interval.Milliseconds()) {
			interval = shortBlockInterval
		}
		expectedMs = uint64(interval.Milliseconds())
		s.incrementCounter("fault/interval_change")
		s.enactActions(protocol.UpdateParameters{Parameters: protocol.Parameters{BlockIntervalMs: expectedMs}})
	}
	for number := range s.plan.intervalChangeCount {
		period := s.plan.faultsEndAt / time.Duration(s.plan.intervalChangeCount)
		s.scheduleAt(time.Duration(number)*period+r.drawDuration(0, period), proposeChange)
	}
}
