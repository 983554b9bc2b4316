package replica

import (
	"time"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/consensus/peers"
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
	r.table.MeasureClockSkew()
	r.current.round = round{chooseAt: now + timeoutGrace, proposeAt: now + collectionDelay}
	if consensus.IsLeaderless(number) {
		r.current.round.proposeAt = now + timeoutGrace
	} else if consensus.IsLeaderless(number - 1) {
		// The failed leaderless round has used part of the 5 s, so the next two rounds share one timeout.
		r.current.postponeLeaderlessRound(roundTimeout)
	}
	r.logger.Warn("entered a later round", "height", r.current.Height(), "round", number)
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
		h.rankings[round] = consensus.NewRanking(h.Validators(), h.Height(), round)
	}
	return h.rankings[round]
}

// getLivenessTest returns this node's judgment of who can propose in a round.
func (r *Replica) getLivenessTest(h *height, round uint32) func(validatorIndex int) bool {
	if round > 0 {
		return func(index int) bool {
			if round == h.machine.Round() && h.round.isEligible != nil {
				return h.IsAvailable(index) && h.round.isEligible[index]
			}
			return h.IsAvailable(index) && h.machine.HasTimedOut(index, round-1)
		}
	}
	isOffering := func(index int) bool { return h.IsAvailable(index) && h.peers[index].Status().ProposeFrom <= h.Height() }
	isLive := func(index int) bool { return isOffering(index) && h.HasVotedRecently(index) }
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
	return h.IsAvailable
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
		power += h.Validators().At(index).Power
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

// postponeFirstCutoff leaves the other validators, which may be starting too, time to connect.
func (r *Replica) postponeFirstCutoff() {
	r.current.round.proposeAt = max(r.current.round.proposeAt, r.now()+collectionDelay)
	r.current.postponeLeaderlessRound(proposerBudget)
}

func (r *Replica) expectsToPropose() bool {
	return r.chooseProposer(r.current, r.current.machine.Round()) == r.self || r.chooseProposer(r.next, 0) == r.self
}

// measureLag reports whether this node is still executing a block that a quorum decided a while
// ago, or for which a bare quorum waits. The next proposer keeps its turn.
func (r *Replica) measureLag() peers.Lag {
	const maxAwaitedExecution, maxExecutionLag = 400 * time.Millisecond, 30 * time.Millisecond
	h := r.current
	if !h.machine.IsVoting() || h.isCommitting || h.bodyPull.nextAt != 0 || r.chooseProposer(r.next, 0) == r.self {
		return peers.Lag{}
	}
	deadline, isDecided := h.decidedAt+maxExecutionLag, h.machine.CommitCertificate() != nil
	if !isDecided {
		if !h.round.isClosed || !h.isExecuting() || !h.HasBareQuorum() {
			return peers.Lag{}
		}
		deadline = h.round.closedAt + maxAwaitedExecution
	}
	if r.now() < deadline {
		return peers.Lag{RecheckAt: deadline}
	}
	return peers.Lag{IsLagging: isDecided || 5*h.computeLeadingPrevotePower() > 3*h.Validators().TotalPower()}
}
