package sim

import "time"

// maxStateDelay plus the block interval is the promised bound on the age of a current state.
const maxStateDelay = 4 * time.Second

// checkFreshness requires that a node which answers reads lacks at most one of the blocks
// that are older than the bound.
func (s *simulation) checkFreshness() {
	for _, target := range s.hosts {
		p := target.process
		if p == nil || target.isFaultyByRole || !p.isCurrent() || p.height+2 > s.ledger.header.Height {
			continue
		}
		interval := time.Duration(p.chain.Head().System.Parameters.BlockIntervalMs) * time.Millisecond
		if age := s.now - s.ledger.commitTimes[p.height+1]; age > interval+maxStateDelay {
			s.reportViolation("fresh_reads", "%s answers clients at height %d, %s after height %d committed", target, p.height, age, p.height+2)
		}
	}
}
