package replica

import (
	"time"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/protocol"
)

// plausibleProposerCount is how many of the best-ranked live validators may
// make this node verify and execute their blocks. It exceeds one because nodes
// can briefly disagree on who is live.
const plausibleProposerCount = 3

// round holds the timers and choices of the current round.
type round struct {
	// chooseAt is when the proposer of a later round is chosen.
	chooseAt time.Duration
	// proposeAt is the cutoff: the time at which the proposal is due.
	proposeAt time.Duration
	// startDelay is by how much local execution of the parent postponed proposeAt.
	startDelay time.Duration
	// replacedAt is when another validator took over from the expected proposer.
	proposer   *peer
	replacedAt time.Duration
	resentAt   time.Duration
	votedAt    time.Duration
	// isEligible records, from chooseAt on, whose timeout opened the round.
	isEligible []bool
	// isClosed is set, with closedAt and transactionCount, once the outline or the
	// proposal of an accepted proposer has arrived.
	isClosed         bool
	closedAt         time.Duration
	transactionCount int
	outline          *outline
	// hasProposal is set once a proposal from an accepted proposer has arrived.
	hasProposal bool
	// cutoffTimeMs is the wall time at which this node sent the last segment of its block.
	cutoffTimeMs uint64
	// isBuilding is set once this node has begun its own or the empty block.
	isBuilding bool
	// isResumed means that an earlier process voted in this round. Its proposals and segments are lost.
	isResumed bool
}

// getCutoff returns proposeAt, or a slightly later time if a replacement proposer
// has yet to receive the transactions. The round's timeouts do not move.
func (current *round) getCutoff() time.Duration {
	return min(max(current.proposeAt, current.replacedAt+collectionDelay-timeoutGrace), current.proposeAt+collectionDelay)
}

// trackProposer notes a change of the current round's expected proposer.
func (r *Replica) trackProposer() {
	h := r.current
	if !r.isProposerChosen() {
		return
	}
	proposer := r.chooseProposer(h, h.machine.Round())
	if h.round.proposer != proposer && h.round.proposer != nil {
		h.round.replacedAt = r.environment.Now()
	}
	h.round.proposer = proposer
}

func (r *Replica) enterRound(number uint32) {
	now := r.environment.Now()
	// A round that was skipped says nothing about the size of its block.
	if now >= r.current.round.proposeAt+proposalTimeout {
		r.recordFailedRound()
	}
	// The local clock may have failed the round, which the peers must learn before the height ends.
	r.clockSkew = r.measureClockSkew()
	r.current.round = round{chooseAt: now + timeoutGrace, proposeAt: now + collectionDelay}
	if consensus.IsLeaderless(number) {
		r.current.round.proposeAt = now + timeoutGrace
	} else if consensus.IsLeaderless(number - 1) {
		// The failed leaderless round has used part of the 5 s, so the next two rounds share one timeout.
		r.current.postponeLeaderlessRound(roundTimeout)
	}
	r.logger.Warn("entered a later round", "height", r.current.number, "round", number)
	r.requestAdvance()
	r.replayDeferred()
}

// isProposerChosen reports whether the grace period of the current round is
// over, and fixes the eligible validators when it ends.
func (r *Replica) isProposerChosen() bool {
	h := r.current
	if h.machine.Round() == 0 || h.round.isEligible != nil {
		return true
	}
	if !r.isDue(h.round.chooseAt) {
		return false
	}
	h.round.isEligible = make([]bool, len(h.peers))
	for index := range h.peers {
		h.round.isEligible[index] = h.machine.HasTimedOut(index, h.machine.Round()-1)
	}
	r.excludeDisputed()
	return true
}

func (h *height) getRanking(round uint32) *consensus.Ranking {
	if h.rankings[round] == nil {
		h.rankings[round] = consensus.NewRanking(h.validators, h.number, round)
	}
	return h.rankings[round]
}

// isAvailable reports whether the validator is connected and offers to propose.
func (h *height) isAvailable(validatorIndex int) bool {
	return h.peers[validatorIndex].isConnected && h.peers[validatorIndex].status.ProposeUntil >= h.number
}

// hasVotedRecently reports whether the validator is connected and voted at the
// parent of h or, while those votes may still be in flight, at the height before.
func (r *Replica) hasVotedRecently(h *height, validatorIndex int) bool {
	validator := h.peers[validatorIndex]
	if !validator.isConnected || validator.votedHeight+2 < h.number {
		return false
	}
	return validator.votedHeight+1 >= h.number || !h.hasVoteGraceEnded
}

// isVotingSteadily reports whether the validator voted recently and is not draining.
func (r *Replica) isVotingSteadily(h *height, validatorIndex int) bool {
	return h.peers[validatorIndex].status.ProposeUntil == noProposeLimit && r.hasVotedRecently(h, validatorIndex)
}

// getLivenessTest returns this node's judgment of who can propose in a round.
func (r *Replica) getLivenessTest(h *height, round uint32) func(validatorIndex int) bool {
	if round > 0 {
		return func(index int) bool {
			if round == h.machine.Round() && h.round.isEligible != nil {
				return h.isAvailable(index) && h.round.isEligible[index]
			}
			return h.isAvailable(index) && h.machine.HasTimedOut(index, round-1)
		}
	}
	isOffering := func(index int) bool { return h.isAvailable(index) && h.peers[index].status.ProposeFrom <= h.number }
	isLive := func(index int) bool { return isOffering(index) && r.hasVotedRecently(h, index) }
	// A node that has just started has seen no votes. It must still defer to the offers of
	// the others, who would accept its block although they forwarded nothing to it.
	for _, test := range [...]func(int) bool{isLive, isOffering} {
		for index := range h.peers {
			if test(index) {
				return test
			}
		}
	}
	// No offer has begun at genesis or after a restart of the whole network.
	return h.isAvailable
}

// chooseProposer returns the best-ranked live validator, or nil.
func (r *Replica) chooseProposer(h *height, round uint32) *peer {
	if consensus.IsLeaderless(round) {
		return nil
	}
	index, found := h.getRanking(round).FindFirst(r.getLivenessTest(h, round))
	if !found {
		return nil
	}
	return h.peers[index]
}

// ranksWithin reports whether fewer than liveCount live validators outrank a proposer.
func (r *Replica) ranksWithin(liveCount int, h *height, round uint32, proposerIndex uint16) bool {
	return !consensus.IsLeaderless(round) &&
		h.getRanking(round).IsWithinFirst(liveCount, int(proposerIndex), r.getLivenessTest(h, round))
}

func (h *height) sumPrevotePower(round uint32, blockHash protocol.Hash) uint64 {
	var power uint64
	for _, index := range h.machine.ListPrevoters(round, blockHash) {
		power += h.validators.At(index).Power
	}
	return power
}

// computeLeadingPrevotePower returns the most power that has prevoted one proposal in the current round.
func (h *height) computeLeadingPrevotePower() (power uint64) {
	for _, proposed := range h.proposals {
		power = max(power, h.sumPrevotePower(h.machine.Round(), proposed.Vote.BlockHash))
	}
	return power
}
