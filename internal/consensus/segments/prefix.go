package segments

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// reportedPrefix is the segments of one proposer that PrefixExtended has reported.
type reportedPrefix struct {
	parentHash                  protocol.Hash
	proposerIndex, segmentCount uint16
}

// AdvancePrefix reports the next segments of an accepted proposer, in their order, from startAt on.
// parent is the head or a block of the current height.
func (r *Receiver) AdvancePrefix(now, startAt time.Duration, parent *chain.Head) effect.List {
	set, round := r.store.current, r.state.Round()
	if parent.Header.Height == set.view.Height() {
		set, round = r.store.next, 0
	}
	if len(set.ordered) > 0 && now < startAt {
		return effect.WakeAt(startAt)
	}
	isAccepted := func(proposerIndex uint16) bool {
		return r.config.Schedule.IsAccepted(set.view, round, proposerIndex)
	}
	if set.prefix.segmentCount == 0 || set.prefix.parentHash != parent.Hash || !isAccepted(set.prefix.proposerIndex) {
		index := slices.IndexFunc(set.ordered, func(held *segment) bool { return held.isVerified && isAccepted(held.collector.Header().ProposerIndex) })
		if index < 0 {
			return nil
		}
		set.prefix = reportedPrefix{parentHash: parent.Hash, proposerIndex: set.ordered[index].collector.Header().ProposerIndex}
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
	return effect.List{dissemination.PrefixExtended{Parent: parent, Payload: newValidPayload(segments), IsFirst: isFirst}}
}

func (p reportedPrefix) isContinuedBy(held *segment) bool {
	header := held.collector.Header()
	return held.isVerified && header.ProposerIndex == p.proposerIndex && header.Sequence == p.segmentCount
}
