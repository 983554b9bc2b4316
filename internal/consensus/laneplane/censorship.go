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
	// repeatedOverdueDelay replaces the delay and the count after a bypass.
	repeatedOverdueDelay = 800 * time.Millisecond
	// maxSampleAge bounds the number of samples, and the rounds that one of them can fail.
	maxSampleAge = 15 * time.Second
	// Only its origin sends an excluded transaction again, which can miss one standby's block.
	// That origin may be faulty, so such a sample is dropped after maxLaterRoundCount blocks of later rounds.
	maxLaterRoundCount = 2
	// Once a quorum has failed a round for omissions, the standbys propose for minBypass,
	// and bypassFactor times as long as the last time if that ended within maxBypass.
	minBypass    = 10 * time.Second
	maxBypass    = 640 * time.Second
	bypassFactor = 4
	// maxAgreementDelay plus the time of a pull is less than a round takes to fail at its deadline.
	maxAgreementDelay = 200 * time.Millisecond
)

// censorshipDetector notices that the proposers of a preferred region omit transactions. Reports cannot end that, because
// the same proposers omit them too. The samples are secret, so a proposer satisfies the detector only by including most transactions.
type censorshipDetector struct {
	// samples is in order of drawing.
	samples   []watchedSample
	sampledAt time.Duration
	// blockCount and offeredUnits sum the blocks of the watched proposers, and the units that they held or had room for.
	blockCount, offeredUnits int
	// While isBypassing, every round 0 fails and the standbys are watched instead. The last bypass lasts or lasted until bypassUntil.
	isBypassing                 bool
	bypassUntil, bypassDuration time.Duration
}

// updateBypass takes whether most validators gave up round 0 of the committed height together with this node. One that
// errs alone must not keep abstaining: faulty validators could then fail the rounds of correct proposers, and report them.
//
// wasBypassed means that this node gave up that round for a bypass, and not for an overdue sample. The bypass may have ended
// since, because the standbys omit transactions. That round must not begin another, or the preferred proposers would never get a turn.
func (d *censorshipDetector) updateBypass(now time.Duration, isShared, wasBypassed bool) {
	switch {
	case d.isBypassing && (!isShared || now >= d.bypassUntil):
		d.endBypass(now)
	case !d.isBypassing && isShared && !wasBypassed:
		if now >= d.bypassUntil+maxBypass {
			d.bypassDuration = 0
		}
		d.bypassDuration = min(max(minBypass, bypassFactor*d.bypassDuration), maxBypass)
		d.isBypassing, d.bypassUntil, d.samples = true, now+d.bypassDuration, nil
	}
}

func (d *censorshipDetector) endBypass(now time.Duration) {
	d.isBypassing, d.bypassUntil, d.samples = false, now, nil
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
	if d.bypassDuration > 0 && !d.isBypassing && now < d.bypassUntil+maxBypass {
		// Proposers that have been bypassed could otherwise keep every payment waiting just below the usual delay.
		return now >= sample.drawnAt+repeatedOverdueDelay && d.offeredUnits >= sample.dueUnits
	}
	return now >= sample.drawnAt+minOverdueDelay && d.blockCount >= sample.dueBlockCount && d.offeredUnits >= sample.dueUnits
}

// watchCensorship takes a committed block of units before its batches are settled. It sets
// isCensored for the next height during a bypass, or if a transaction is overdue and a block may still hold it.
func (p *Plane) watchCensorship(now time.Duration, block dissemination.CommittedBlock, units int) effect.List {
	d, head, next := &p.censorship, block.Head, p.next
	if len(p.Next.Membership().Regions.Preferred) == 0 || !p.Next.IsValidator() {
		*d = censorshipDetector{}
		return nil
	}
	isFirstRound := head.Certificate.Round == 0
	d.updateBypass(now, p.current.isCensorshipShared, p.current.isBypassed)
	isBypassing := d.isBypassing
	isWatched := isFirstRound || isBypassing && head.Header.ProposerIndex != protocol.NoProposer
	next.isCensored, next.isBypassed, next.censoredAt = isBypassing, isBypassing, now
	if isWatched {
		d.blockCount, d.offeredUnits = d.blockCount+1, d.offeredUnits+max(units, p.getGuaranteedUnits())
	}
	var overdue protocol.Transactions
	var kept []watchedSample
	for _, sample := range d.samples {
		isLaneOpen, isSettled := p.core.ClassifySample(sample.Sample)
		if isSettled && !isWatched {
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
		switch {
		case len(positions) == 0 || isBypassing != d.isBypassing:
			return nil
		case isBypassing:
			// The standbys omit transactions too, and may have provoked the bypass.
			d.endBypass(now)
			return nil
		}
		next.isCensored, next.censoredAt = true, now
		return effect.WakeAt(now)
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
