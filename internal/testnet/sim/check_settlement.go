package sim

import "time"

// maxByzantineSettlementDelay replaces maxSettlementDelay while Byzantine validators
// are active. Each of their consecutive turns can cost one more maxBlockGap.
const maxByzantineSettlementDelay = 30 * time.Second

// checkByzantineSettlement bounds the time from admission to commit while the correct validators alone are a quorum.
func (s *simulation) checkByzantineSettlement() {
	if len(s.plan.behaviors) == 0 {
		return
	}
	quorumSince, hasQuorum := s.findQuorumStart(func(member *host) time.Duration { return max(member.onlineSince, member.wrongClockAt) })
	if hasQuorum {
		s.checkSettlement(quorumSince, maxByzantineSettlementDelay)
	}
}
