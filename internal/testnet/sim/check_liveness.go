package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

const (
	// MinHeight is the least number of blocks in a schedule.
	MinHeight = 50
	// maxBlockGap is the promised bound. Against Byzantine validators the promise is
	// only probabilistic, and maxByzantineBlockGap applies, as it does over long paths.
	maxBlockGap          = 5 * time.Second
	maxByzantineBlockGap = 20 * time.Second
	// maxSettlementDelay bounds the time from admission to commit while a quorum is online.
	maxSettlementDelay = 20 * time.Second
	// clockConfirmationHeights is the number of heights after its start within which a process sees a proposal commit.
	clockConfirmationHeights = 3
	// maxPrevotingClockOffset is the offset up to which a clock accepts the block times of every correct one.
	maxPrevotingClockOffset = 8 * time.Second
	// maxCatchUpDelay bounds the time that a connected node takes to reach the network's height.
	maxCatchUpDelay = 20 * time.Second
	// maxRecoveryDelay bounds the time from the end of the fault phase to the end of
	// the schedule. It allows for two activations that were each postponed.
	maxRecoveryDelay = 120 * time.Second
)

// livenessProperties bound a delay. Every other property is one of safety.
var livenessProperties = []string{"block_gap", "settlement", "release", "catch_up", "recovery"}

func (s *simulation) checkLiveness() {
	s.updateConnectedHosts()
	for _, target := range s.hosts {
		s.updateOnlineStatus(target)
	}
	quorumSince, hasQuorum := s.findQuorumStart(func(member *host) time.Duration { return member.onlineSince })
	if !hasQuorum || !s.canObtainLastBlock() {
		s.quorumMissingAt = s.now
		return
	}
	gap, bound := s.now-max(quorumSince, s.quorumMissingAt, s.ledger.committedAt), maxByzantineBlockGap
	if (len(s.plan.behaviors) == 0 || s.ledger.committedAt > s.plan.faultsEndAt) && s.longPathAt <= s.now-gap {
		s.result.MaxBlockGap, bound = max(s.result.MaxBlockGap, gap), maxBlockGap
	}
	if gap > bound {
		s.reportViolation("block_gap", "height %d is not committed after %s with a quorum online", s.ledger.header.Height+1, gap)
	}
	// A validator that started with a wrong clock may prevote only the empty block, so it counts for block_gap alone.
	quorumSince, _ = s.findQuorumStart(func(member *host) time.Duration { return max(member.onlineSince, member.wrongClockAt) })
	if len(s.plan.behaviors) > 0 {
		quorumSince = max(quorumSince, s.plan.faultsEndAt)
	}
	s.checkSettlement(max(quorumSince, s.quorumMissingAt), maxSettlementDelay)
	s.checkByzantineSettlement()
}

// canObtainLastBlock reports whether the online hosts hold the last block, or are a quorum
// of its validator set. After a change of the set, a quorum of the next height may be neither.
func (s *simulation) canObtainLastBlock() bool {
	validators := s.ledger.getValidators(s.ledger.header.Height)
	var power uint64
	for _, member := range s.hosts {
		if member.onlineSince == 0 {
			continue
		}
		if power += getPower(validators, member); member.process.height == s.ledger.header.Height || 3*power > 2*validators.TotalPower() {
			return true
		}
	}
	return false
}

func (s *simulation) checkSettlement(quorumSince, maxDelay time.Duration) {
	s.checkReleases(quorumSince, maxDelay)
	for _, pending := range s.workload.pending {
		holder := pending.holder
		if holder == nil || holder.host.onlineSince == 0 || pending.isDisputed || pending.transaction.ID().ExpiryMs() < s.getTrueTimeMs() {
			continue
		}
		if delay := s.now - max(quorumSince, pending.admittedAt, holder.host.onlineSince); delay > maxDelay {
			s.reportViolation("settlement", "transaction %s, admitted by %s at %s, is not committed after %s with a quorum online",
				pending.transaction.ID(), holder.host, pending.admittedAt, delay)
		}
	}
}

// updateOnlineStatus classifies a host by the injected faults, not by what it says of
// itself. A connected host is online once it has caught up, unless it may be fenced.
func (s *simulation) updateOnlineStatus(target *host) {
	p := target.process
	if target.connectedSince == 0 {
		return
	}
	if target.clockStep == 0 && p.votedHeight > p.startHeight+clockConfirmationHeights {
		target.hasConfirmedClock = true
	}
	if target.getClockOffset().Abs() > maxPrevotingClockOffset && !target.hasConfirmedClock {
		target.wrongClockAt = s.now
	}
	if target.hasLostDisk && p.isPastFence() {
		target.hasLostDisk = false
	}
	if target.onlineSince == 0 && !target.hasLostDisk && p.height+1 >= s.ledger.header.Height {
		target.onlineSince = s.now
	}
	// It cannot vote, but stays connected so that catch_up bounds its time to stop as diverged.
	if p.hasRejectedCommittedBlock() {
		target.onlineSince = 0
	}
	if p.height+1 >= s.ledger.header.Height {
		p.caughtUpAt = s.now
	} else if delay := s.now - max(target.connectedSince, p.caughtUpAt, s.findSourceStart(p)); delay > maxCatchUpDelay {
		s.reportViolation("catch_up", "%s is at height %d of %d after %s", target, p.height, s.ledger.header.Height, delay)
	}
}

// isDiverging reports whether the process has diverged, or has a defective build that rejected a block with
// a prevote quorum. The other validators may be locked on that block, so it cannot help to commit this height.
func (p *process) isDiverging() bool {
	s := p.simulation
	return p.availability.Mode == nodeinfo.ModeDiverged || (p.build.isDefective && slices.ContainsFunc(p.rejectedBlocks,
		func(hash protocol.Hash) bool { return s.votes.certifiedHeights[hash] > s.ledger.header.Height }))
}

func (p *process) hasRejectedCommittedBlock() bool {
	s := p.simulation
	return p.build.isDefective && slices.ContainsFunc(p.rejectedBlocks,
		func(hash protocol.Hash) bool { return s.ledger.hashes[s.votes.certifiedHeights[hash]] == hash })
}

// findSourceStart returns since when a host that is ahead of p has been connected.
func (s *simulation) findSourceStart(p *process) time.Duration {
	since := s.now
	for _, other := range s.hosts {
		if other.connectedSince != 0 && other.process.height == s.ledger.header.Height && other.process != p {
			since = min(since, max(other.connectedSince, other.onlineSince))
		}
	}
	return since
}

// isPastFence reports whether the process is above every height at which its key
// may have voted from a lost disk, and above its fence.
func (p *process) isPastFence() bool {
	record, mode := p.signer.Record(), p.availability.Mode
	return mode == nodeinfo.ModeVoting && p.votedHeight > p.host.lostHeight+2 && !record.IsStale && p.height >= record.FenceHeight
}

// findQuorumStart returns since when one group with more than two thirds of power has been online.
func (s *simulation) findQuorumStart(getStart func(*host) time.Duration) (time.Duration, bool) {
	online := slices.DeleteFunc(slices.Clone(s.hosts), func(target *host) bool { return target.onlineSince == 0 })
	slices.SortFunc(online, func(a, b *host) int { return cmp.Compare(getStart(a), getStart(b)) })
	validators := s.ledger.system.Validators
	var power uint64
	for _, member := range online {
		if power += getPower(validators, member); 3*power > 2*validators.TotalPower() {
			return getStart(member), true
		}
	}
	return 0, false
}

// isFinished reports whether the network has fully recovered from the fault phase.
func (s *simulation) isFinished() bool {
	if s.isFaultPhase() {
		return false
	}
	unmet := s.findUnmetGoal()
	if unmet != "" && s.now > s.plan.faultsEndAt+maxRecoveryDelay {
		s.reportViolation("recovery", "%s, %s after the fault phase", unmet, maxRecoveryDelay)
	}
	return unmet == ""
}

func (s *simulation) findUnmetGoal() string {
	height, system := s.ledger.header.Height, s.ledger.system
	for index, power := range s.plan.changedPowers {
		switch target := s.hosts[index]; {
		case target.process == nil || target.process.build != target.build || target.process.height+1 < height:
			return fmt.Sprintf("%s has not reached height %d on its installed release", target, height)
		case getPower(system.Validators, target) != power:
			return "the validator set change is not active"
		case power > 0 && target.process.votedHeight+2 < height:
			return fmt.Sprintf("%s last prevoted at height %d of %d", target, target.process.votedHeight, height)
		}
	}
	switch {
	case height < MinHeight || s.ledger.committedAt < s.plan.faultsEndAt:
		return fmt.Sprintf("the height is only %d", height)
	case int(system.Version) != s.plan.targetVersion:
		return fmt.Sprintf("version %d is active, expected %d", system.Version, s.plan.targetVersion)
	case len(s.ledger.openHolds) > 0:
		return fmt.Sprintf("hold %q is not released", s.ledger.openHolds[0].ID)
	case len(s.workload.pending) > 0:
		return fmt.Sprintf("transaction %s is not settled", s.workload.pending[0].transaction.ID())
	}
	return ""
}
