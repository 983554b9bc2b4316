package laneplane

import (
	"math/rand/v2"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/lanes"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/protocol"
)

const (
	// A censorshipDetector draws watchedSampleCount transactions at most once in samplingInterval.
	samplingInterval   = 500 * time.Millisecond
	watchedSampleCount = 4
	// A sample is overdue after minOverdueDelay and minOverdueBlockCount blocks, if those
	// had room for backlogFactor times the units that were waiting when it was drawn.
	minOverdueDelay      = 2500 * time.Millisecond
	minOverdueBlockCount = 3
	backlogFactor        = 2
	// maxSampleAge bounds the number of samples, and the rounds that one of them can fail.
	maxSampleAge = 15 * time.Second
	// Only its origin sends an excluded transaction again, which can miss one standby's block.
	// That origin may be faulty, so such a sample is dropped after maxLaterRoundCount blocks of later rounds.
	maxLaterRoundCount = 2
)

// censorshipDetector notices that the proposers of a preferred region omit transactions. Reports cannot end that, because
// the same proposers omit them too. The samples are secret, so a proposer satisfies the detector only by including most transactions.
type censorshipDetector struct {
	// samples is in order of drawing.
	samples   []watchedSample
	sampledAt time.Duration
	// blockCount and offeredUnits sum the blocks that committed in round 0, and the units that they held or had room for.
	blockCount, offeredUnits int
}

// watchedSample is overdue once each of the detector's sums has reached its due value.
type watchedSample struct {
	lanes.Sample
	drawnAt                 time.Duration
	dueBlockCount, dueUnits int
	// laterRoundCount is the number of blocks of later rounds since its batch was settled.
	laterRoundCount int
}

func (d *censorshipDetector) isOverdue(now time.Duration, sample watchedSample) bool {
	return now >= sample.drawnAt+minOverdueDelay && d.blockCount >= sample.dueBlockCount && d.offeredUnits >= sample.dueUnits
}

// watchCensorship takes a committed block of units before its batches are settled. It sets
// isCensored for the next height if a transaction is overdue, and a block may still hold it.
func (p *Plane) watchCensorship(now time.Duration, block dissemination.CommittedBlock, units int) effect.List {
	d, head, next := &p.censorship, block.Head, p.next
	if len(p.Next.Membership().Regions.Preferred) == 0 || !p.Next.IsValidator() {
		*d = censorshipDetector{}
		return nil
	}
	isFirstRound := head.Certificate.Round == 0
	if isFirstRound {
		d.blockCount, d.offeredUnits = d.blockCount+1, d.offeredUnits+max(units, p.getGuaranteedUnits())
	}
	var overdue protocol.Transactions
	var kept []watchedSample
	for _, sample := range d.samples {
		isLaneOpen, isSettled := p.core.ClassifySample(sample.Sample)
		if isSettled && !isFirstRound {
			sample.laterRoundCount++
		}
		if !isLaneOpen || sample.laterRoundCount >= maxLaterRoundCount || now > sample.drawnAt+maxSampleAge {
			continue
		}
		if kept = append(kept, sample); d.isOverdue(now, sample) {
			overdue = append(overdue, sample.Transaction)
		}
	}
	d.samples = kept
	if now >= d.sampledAt+samplingInterval {
		p.drawWatchedSamples(now, head.Header.Height)
	}
	if !isFirstRound {
		// The standby's block holds the samples so far. The next block of a faulty region may be the last for over a second.
		d.sampledAt = 0
	}
	if len(overdue) == 0 {
		return nil
	}
	var positions []int
	return effect.List{effect.Run{Name: "find censored", Work: func() (err error) {
		positions, err = p.config.Chain.FindEligible(head, head.Header.TimeMs, overdue)
		return err
	}, Done: func(now time.Duration) effect.List {
		d.samples = slices.DeleteFunc(d.samples, func(sample watchedSample) bool {
			position := slices.Index(overdue, sample.Transaction)
			return position >= 0 && !slices.Contains(positions, position)
		})
		if next.isCensored = len(positions) > 0; next.isCensored {
			return effect.WakeAt(now)
		}
		return nil
	}}}
}

func (p *Plane) drawWatchedSamples(now time.Duration, height uint64) {
	d := &p.censorship
	drawn, backlogUnits := p.core.DrawSamples(now, rand.New(rand.NewPCG(height, p.nonce)), watchedSampleCount)
	for _, sample := range drawn {
		d.sampledAt, d.samples = now, append(d.samples, watchedSample{
			Sample: sample, drawnAt: now, dueBlockCount: d.blockCount + minOverdueBlockCount, dueUnits: d.offeredUnits + backlogFactor*backlogUnits,
		})
	}
}
