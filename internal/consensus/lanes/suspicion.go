package lanes

import (
	"maps"
	"slices"

	"nerova.example/ledger/protocol"
)

const (
	// A complete range counts as withheld if minWithheldCount of its batches were requested and a holder lacked them too.
	minWithheldCount = 16
	// A suspicion lasts minSuspicionMs of block time, and suspicionFactor times as long as the last if that ended within maxSuspicionMs.
	minSuspicionMs  = 10_000
	maxSuspicionMs  = 640_000
	suspicionFactor = 4
)

// suspicion follows a round that waited while this node pulled an owner's batches. An owner can send a proposer a
// whole window that nobody else has, so proposers take from a suspect's lanes only what a majority has reported.
// It outlasts the term, because a faulty owner could otherwise fail a round in each. A correct one loses a block interval at most.
type suspicion struct{ endMs, durationMs uint64 }

// listWithholders returns the owners, other than the proposer, of the demanded ranges that few validators seem to hold.
// A signed batch that a holder lacked is required, so a proposer cannot accuse an owner with an invented range.
func (c *collector) listWithholders() (owners []protocol.PublicKey) {
	for _, known := range c.demands {
		for index, walk := range known.walks {
			held, scarceCount := c.store.laneByID[known.ranges[index].Lane], 0
			for _, batch := range walk.batches {
				if batch.wasScarce {
					scarceCount++
				}
			}
			if held == nil || scarceCount == 0 || (walk.isComplete && scarceCount < minWithheldCount) {
				continue
			}
			if key := held.ownership.getKey(); key != known.source.Proposer && !known.source.IsCopy && !slices.Contains(owners, key) {
				owners = append(owners, key)
			}
		}
	}
	return owners
}

func (s *selector) suspectOwners(owners []protocol.PublicKey) {
	timeMs := s.store.window.getHeadTimeMs()
	maps.DeleteFunc(s.suspicions, func(_ protocol.PublicKey, earlier suspicion) bool { return timeMs >= earlier.endMs+maxSuspicionMs })
	for _, key := range owners {
		if !s.isSuspect(key) {
			durationMs := min(max(minSuspicionMs, suspicionFactor*s.suspicions[key].durationMs), maxSuspicionMs)
			s.suspicions[key] = suspicion{endMs: timeMs + durationMs, durationMs: durationMs}
		}
	}
}

func (s *selector) isSuspect(key protocol.PublicKey) bool {
	return s.store.window.getHeadTimeMs() < s.suspicions[key].endMs
}

// HasWithheldRanges reports whether another owner than the proposer has made this node wait for the block of this round.
func (p *Plane) HasWithheldRanges() bool { return len(p.collector.listWithholders()) > 0 }
