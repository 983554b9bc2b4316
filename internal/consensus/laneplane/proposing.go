package laneplane

import (
	"cmp"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/lanes"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

const (
	// maxReportWait is how long a proposer, once its block is due, waits for the tips of a majority.
	maxReportWait = 150 * time.Millisecond
	// From verificationLead before the cutoff, a proposer verifies each batch at once, so that little remains afterwards.
	verificationLead = 15 * time.Millisecond
)

// closingBlock is this node's block of the current round, from its cutoff until its batches are verified.
type closingBlock struct {
	parentHash protocol.Hash
	ranges     wire.Ranges
	timeMs     uint64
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
	return p.closeBlock(now, cutoffAt, wallTimeMs, p.Parent)
}

// CloseNextBlock implements dissemination.OverlappingPlane. If the ranges of parent are unknown, the block waits for its commit.
func (p *Plane) CloseNextBlock(now, cutoffAt time.Duration, wallTimeMs uint64, parent *chain.Head) effect.List {
	if _, isParentKnown := p.current.rangesByBlock[parent.Hash]; !isParentKnown {
		return nil
	}
	return p.closeBlock(now, cutoffAt, wallTimeMs, parent)
}

func (p *Plane) closeBlock(now, cutoffAt time.Duration, wallTimeMs uint64, parent *chain.Head) effect.List {
	state, effects := p.findHeightState(parent.Header.Height+1), p.core.PublishEvidence(p.Current.OtherKeys())
	if state.cutoffAt = cutoffAt; state.closing == nil {
		switch {
		case now < cutoffAt-verificationLead:
			return append(effects, effect.Wake{At: cutoffAt - verificationLead})
		case now < cutoffAt:
			return append(append(effects, p.core.VerifyNow(now)...), effect.Wake{At: cutoffAt})
		case state.hasFailedWithRanges && !p.hasMajorityReported():
			// A replacement for the expected proposer learns of its turn after the cutoff, and so do those who report to it.
			if state.reportDeadline = cmp.Or(state.reportDeadline, now+maxReportWait); now < state.reportDeadline {
				return append(effects, effect.Wake{At: state.reportDeadline})
			}
		}
		ranges, excessUnits := p.selectRanges(now, state, parent, &effects)
		state.closing = &closingBlock{parentHash: parent.Hash, ranges: ranges, timeMs: wallTimeMs, excessUnits: excessUnits}
	}
	effects.Add(p.core.RequireRanges(now, p.getOwnSource(), state.closing.ranges)...)
	if payload, isVerified := p.FindPayload(wire.Contents{Ranges: state.closing.ranges}, true); isVerified {
		// An origin may have sent a transaction to two lanes.
		effects.Add(dissemination.Closed{Payload: payload.ExcludeInvalidSignatures().ExcludeRepeatedIDs(), TimeMs: state.closing.timeMs})
	}
	return effects
}

func (p *Plane) selectRanges(now time.Duration, state *heightState, parent *chain.Head, effects *effect.List) (ranges wire.Ranges, excessUnits int) {
	limits := lanes.SelectionLimits{MaxUnits: p.blockLimit.getUnits(), Validators: state.view.Validators(), RequiresReports: state.hasFailedWithRanges}
	if !state.hasFailedWithRanges {
		limits.Prefix = p.findOwnPrefix(now, state, parent.Hash, effects)
	}
	if state == p.next {
		limits.Parent = p.current.rangesByBlock[parent.Hash]
		ranges, _ = p.core.SelectRanges(limits)
		// A validator that has committed parent cannot resolve the ranges of a term that parent closes.
		openTerms := lanes.ListTerms(parent.Header.TimeMs, state.view.Membership().ChangeCount)
		return slices.DeleteFunc(ranges, func(named wire.Range) bool { return !slices.Contains(openTerms[:], named.Lane.Term) }), 0
	}
	// After a second failure, the validators may have failed to execute those ranges.
	if p.State.Round() == 1 && len(limits.Prefix) == 0 && state.executed.parentHash == parent.Hash {
		limits.Executed = state.executed.ranges
	}
	ranges, units := p.core.SelectRanges(limits)
	if len(limits.Executed) > 0 {
		excessUnits = max(0, units-limits.MaxUnits)
	}
	return ranges, excessUnits
}

func (p *Plane) getOwnSource() lanes.Source { return lanes.Source{Proposer: p.Current.Self().Key()} }

func (p *Plane) hasMajorityReported() bool {
	power := p.Current.SumPower(func(index int) bool {
		return index == p.Current.SelfIndex() || p.core.HasReported(p.Current.At(index).Key())
	})
	return 2*power > p.Current.Validators().TotalPower()
}
