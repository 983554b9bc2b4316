package signer

import (
	"cmp"
	"math"

	"nerova.example/ledger/protocol"
)

// earlyTypeShift is the position of signingStep.EarlyType in the stored byte. Release 5 reads every step without one.
const earlyTypeShift = 4

// signingStep says how far a record has come at both of its heights. The highest ballot alone would not: later
// rounds of the parent follow an early ballot, so a backup can hold that ballot and lack a lock (model/takeover.pml).
type signingStep struct {
	Height uint64
	// Round is math.MaxUint32 for a fence.
	Round uint32
	Type  protocol.VoteType
	// EarlyType is that of the last early ballot at Height+1, or zero.
	EarlyType protocol.VoteType
}

func newSigningStep(height uint64, round uint32, types uint8) signingStep {
	return signingStep{height, round, protocol.VoteType(types & (1<<earlyTypeShift - 1)), protocol.VoteType(types >> earlyTypeShift)}
}

// packTypes returns the last argument of newSigningStep.
func (s signingStep) packTypes() uint8 { return uint8(s.Type) | uint8(s.EarlyType)<<earlyTypeShift }

func (s signingStep) isFence() bool { return s.Round == math.MaxUint32 }

func (s signingStep) getLastBallot() protocol.Ballot {
	return protocol.Ballot{Height: s.Height, Round: s.Round, Type: s.Type}
}

// compare orders the steps of one record by time, because EarlyType never decreases within a height.
func (s signingStep) compare(other signingStep) int {
	return cmp.Or(s.getLastBallot().CompareStep(other.getLastBallot()), cmp.Compare(s.EarlyType, other.EarlyType))
}

// reaches reports whether s is behind other at neither height.
func (s signingStep) reaches(other signingStep) bool {
	if s.getLastBallot().CompareStep(other.getLastBallot()) < 0 {
		return false
	}
	if s.Height == other.Height {
		return s.isFence() || s.EarlyType >= other.EarlyType
	}
	return s.getLastBallot().CompareStep(protocol.Ballot{Height: other.Height + 1, Type: other.EarlyType}) >= 0
}

// getHighestStep returns the last step that the record's ballots or its fence account for.
func (r Record) getHighestStep() signingStep {
	last := r.GetLastBallot()
	if r.FenceHeight > 0 && r.FenceHeight >= last.Height {
		return signingStep{Height: r.FenceHeight, Round: math.MaxUint32, Type: protocol.VoteTimeout}
	}
	step := signingStep{Height: last.Height, Round: last.Round, Type: last.Type}
	if count := len(r.EarlyBallots); count > 0 {
		step.EarlyType = r.EarlyBallots[count-1].Type
	}
	return step
}

// Precedes reports whether r is behind other at either height.
func (r Record) Precedes(other Record) bool {
	return !r.getHighestStep().reaches(other.getHighestStep())
}
