package laneplane

import (
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/lanes"
	"nerova.example/ledger/internal/consensus/pacemaker"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

const (
	// hopMargin covers the work and the short link from an origin to its owner, or from the owner through a relay to the proposer.
	hopMargin = 6 * time.Millisecond
	// A replica advances every 200 ms, so minPause without a call means that its process was stopped.
	minPause = time.Second
	// A block is late once lateBlockDelay has passed since its cutoff without an outline or a proposal.
	lateBlockDelay = 400 * time.Millisecond
	// Below maxSparseRate units a second, a batch of each lanes.FlushInterval is less than half full.
	maxSparseRate  = 6000
	sparseInterval = 4 * lanes.FlushInterval
)

// sender is the progress of moving transactions from the mempool into lanes.
type sender struct {
	// flushAt is the time of the next flush, or zero while nothing is pending.
	flushAt      time.Duration
	isOverloaded bool
}

// AdvanceSending implements dissemination.DataPlane.
func (p *Plane) AdvanceSending(now time.Duration, conditions dissemination.SendingConditions) (effects effect.List) {
	p.detectPause(now)
	p.core.SetResources(conditions.UplinkRate, p.blockLimit.getExecutionRate())
	if p.Current.IsValidator() {
		deadline := p.announceProposers(now, conditions.Cutoffs)
		effects = append(p.flushPool(now, deadline-hopMargin), p.reportTips(now, conditions)...)
	}
	p.core.SuspendRepairs(now, conditions.IsDownloading)
	p.core.SuspendVerification(now, conditions.IsDownloading)
	return append(effects, p.core.Advance(now)...)
}

func (p *Plane) detectPause(now time.Duration) {
	if p.activeAt != 0 && now >= p.activeAt+minPause {
		p.core.RecordPause(now)
	}
	p.activeAt = now
}

// announceProposers returns when a batch must leave this node to be in the first block that it can still reach.
func (p *Plane) announceProposers(now time.Duration, cutoffs []pacemaker.Cutoff) (deadline time.Duration) {
	var proposers []protocol.PublicKey
	for index, cutoff := range cutoffs {
		if cutoff.Proposer == nil {
			continue
		}
		if cutoff.Height == p.Current.Height() && now > cutoff.At+lateBlockDelay {
			p.core.RecordLateBlock(now)
		}
		sendAt := cutoff.At - cutoff.Proposer.RoundTrip()/2 - hopMargin
		if len(proposers) == 0 && sendAt < now && index < len(cutoffs)-1 && cutoff.Proposer != p.Current.Self() {
			continue
		}
		if proposers = append(proposers, cutoff.Proposer.Key()); deadline < now {
			deadline = sendAt
		}
	}
	p.core.SetProposers(now, deadline, proposers)
	return deadline
}

// flushPool forwards the admitted transactions at times that are aligned with deadline, and limits the admission of more.
func (p *Plane) flushPool(now, deadline time.Duration) (effects effect.List) {
	if now < p.sender.flushAt {
		return effect.WakeAt(p.sender.flushAt)
	}
	// Once the mempool has returned nothing, its next admission causes a call.
	for _, admitted := range p.config.Pool.TakeAdmitted() {
		p.core.Submit(now, admitted.Hinted, admitted.HasPriority || rules.IsSystemTransaction(admitted.Transaction))
	}
	effects = p.core.Flush(now)
	pendingUnits, freeUnits := p.core.GetStatus().PendingUnits, p.core.CountFreeUnits(now)
	p.config.Pool.SetAdmissionLimit(pendingUnits + freeUnits)
	if p.sender = (sender{isOverloaded: freeUnits == 0}); pendingUnits > 0 {
		p.sender.flushAt = scheduleFlush(now, deadline, chooseFlushInterval(p.core.GetStatus(), p.isLoadLight))
		effects.Add(effect.Wake{At: p.sender.flushAt})
	}
	return effects
}

// chooseFlushInterval skips flushes under a light load. All origins then flush at about the same times, so the owners cut fewer batches,
// each of which costs every validator a packet. Busy processors skip them because each forward costs its owner a packet.
func chooseFlushInterval(status lanes.Status, isLoadLight bool) time.Duration {
	switch {
	case isLoadLight && !status.HasQueued:
		return sparseInterval
	case status.HasSmallForwards:
		return lanes.BusyFlushInterval
	}
	return lanes.FlushInterval
}

// scheduleFlush returns the next flush at interval. It skips none once deadline is near, because only the last ones affect the latency.
func scheduleFlush(now, deadline, interval time.Duration) time.Duration {
	flushAt := lanes.AlignFlush(now, deadline)
	if deadline-flushAt > interval {
		return flushAt + (deadline-flushAt)%interval
	}
	return flushAt
}
