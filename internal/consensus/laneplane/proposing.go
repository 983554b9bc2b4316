package laneplane

import (
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/lanes"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
)

const (
	// maxReportWait is how long after the cutoff a proposer waits for the tips of a majority.
	maxReportWait = 150 * time.Millisecond
	// From verificationLead before the cutoff, a proposer verifies each batch at once, so that little remains afterwards.
	verificationLead = 15 * time.Millisecond
)

// closingBlock is this node's block of the current round, from its cutoff until its batches are verified.
type closingBlock struct {
	ranges wire.Ranges
	timeMs uint64
	// excessUnits is what repeated ranges add beyond the block limit.
	excessUnits int
}

// PrepareNextBlock implements dissemination.DataPlane.
func (p *Plane) PrepareNextBlock(_, cutoffAt time.Duration) effect.List {
	p.next.cutoffAt = cutoffAt
	return nil
}

// CloseBlock implements dissemination.DataPlane.
func (p *Plane) CloseBlock(now, cutoffAt time.Duration, wallTimeMs uint64) effect.List {
	state, effects := p.current, p.core.PublishEvidence(p.Current.OtherKeys())
	if state.cutoffAt = cutoffAt; state.closing == nil {
		switch {
		case now < cutoffAt-verificationLead:
			return append(effects, effect.Wake{At: cutoffAt - verificationLead})
		case now < cutoffAt:
			return append(append(effects, p.core.VerifyNow(now)...), effect.Wake{At: cutoffAt})
		case state.hasFailedWithRanges && now < cutoffAt+maxReportWait && !p.hasMajorityReported():
			return append(effects, effect.Wake{At: cutoffAt + maxReportWait})
		}
		limits := lanes.SelectionLimits{MaxUnits: p.blockLimit.getUnits(), Validators: p.Current.Validators(), RequiresReports: state.hasFailedWithRanges}
		if !state.hasFailedWithRanges {
			limits.Prefix = p.findOwnPrefix(now, state, p.Parent.Hash, &effects)
		}
		// After a second failure, the validators may have failed to execute those ranges.
		if p.State.Round() == 1 && len(limits.Prefix) == 0 && state.executed.parentHash == p.Parent.Hash {
			limits.Executed = state.executed.ranges
		}
		ranges, units := p.core.SelectRanges(limits)
		state.closing = &closingBlock{ranges: ranges, timeMs: wallTimeMs}
		if len(limits.Executed) > 0 {
			state.closing.excessUnits = max(0, units-limits.MaxUnits)
		}
	}
	effects.Add(p.core.RequireRanges(now, p.getOwnSource(), state.closing.ranges)...)
	if payload, isVerified := p.FindPayload(wire.Contents{Ranges: state.closing.ranges}, true); isVerified {
		// An origin may have sent a transaction to two lanes.
		effects.Add(dissemination.Closed{Payload: payload.ExcludeInvalidSignatures().ExcludeRepeatedIDs(), TimeMs: state.closing.timeMs})
	}
	return effects
}

func (p *Plane) getOwnSource() lanes.Source { return lanes.Source{Proposer: p.Current.Self().Key()} }

func (p *Plane) hasMajorityReported() bool {
	power := p.Current.SumPower(func(index int) bool {
		return index == p.Current.SelfIndex() || p.core.HasReported(p.Current.At(index).Key())
	})
	return 2*power > p.Current.Validators().TotalPower()
}
