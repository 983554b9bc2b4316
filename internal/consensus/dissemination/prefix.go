package dissemination

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/network/effect"
)

// PrefixExtended reports further verified segments with which the current height's block is expected to start.
type PrefixExtended struct {
	Payload Payload
	// IsFirst is set unless the segments follow those of the previous report.
	IsFirst bool
}

// reportedPrefix is the segments of one proposer that PrefixExtended has reported.
type reportedPrefix struct {
	proposerIndex, segmentCount uint16
}

// AdvancePrefix reports the next segments of an accepted proposer, in their order, from startAt on.
func (a *Assembler) AdvancePrefix(now, startAt time.Duration) effect.List {
	set := a.store.current
	if len(set.ordered) > 0 && now < startAt {
		return effect.WakeAt(startAt)
	}
	isAccepted := func(proposerIndex uint16) bool {
		return a.proposers.IsAccepted(set.view, a.state.Round(), proposerIndex)
	}
	if set.prefix.segmentCount == 0 || !isAccepted(set.prefix.proposerIndex) {
		index := slices.IndexFunc(set.ordered, func(held *segment) bool { return held.isVerified && isAccepted(held.collector.Header().ProposerIndex) })
		if index < 0 {
			return nil
		}
		set.prefix = reportedPrefix{proposerIndex: set.ordered[index].collector.Header().ProposerIndex}
	}
	isFirst := set.prefix.segmentCount == 0
	var segments []*segment
	for {
		index := slices.IndexFunc(set.ordered, set.prefix.isContinuedBy)
		if index < 0 {
			break
		}
		segments = append(segments, set.ordered[index])
		set.prefix.segmentCount++
	}
	if len(segments) == 0 {
		return nil
	}
	return effect.List{PrefixExtended{Payload: newValidPayload(segments), IsFirst: isFirst}}
}

func (p reportedPrefix) isContinuedBy(held *segment) bool {
	header := held.collector.Header()
	return held.isVerified && header.ProposerIndex == p.proposerIndex && header.Sequence == p.segmentCount
}
