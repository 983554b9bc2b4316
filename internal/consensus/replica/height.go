package replica

import (
	"cmp"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/protocol"
)

// Committed executions stay in memory for peers that lag or diverge. Only they
// hold the effects that a divergence report needs, and a defective release
// first executes the blocks that committed while it was being installed.
const (
	minRecentBlocks       = 3
	maxRecentBlocks       = 64
	maxRecentTransactions = 40_000
)

// height holds everything that is discarded when its block commits.
type height struct {
	number     uint64
	validators *protocol.ValidatorSet
	// selfIndex is this node's index in validators, or -1.
	selfIndex int
	// peers is indexed like validators.
	peers     []*peer
	otherKeys []protocol.PublicKey
	rankings  map[uint32]*consensus.Ranking

	draft              draft
	segments           map[protocol.Hash]*segment
	segmentUsage       map[uint16]segmentUsage
	download           download
	unverifiedSegments []*segment
	// backlogCount is the number of transactions that this node withheld from the proposer.
	backlogCount int

	// The remaining fields are used once the height is current.
	machine    *consensus.Machine
	beganAt    time.Duration
	round      round
	proposals  []*proposal
	candidates []*candidate
	bodyPull   pull
	// hasAttempt means that a proposer closed a block, the last one with lastAttemptCount transactions.
	hasAttempt        bool
	lastAttemptCount  int
	executionDuration time.Duration
	ownExecutionCount int
	// leaderlessAt is when the round before the next leaderless round ends at the latest.
	leaderlessAt time.Duration
	// decidedAt is when the commit certificate became known.
	decidedAt time.Duration
	// disputes is indexed like validators.
	disputes [][]wire.Dispute
	// ownVotes holds the latest message of each vote type, for resending.
	ownVotes           [protocol.VoteTimeout + 1]wire.Message
	hasVoteGraceEnded  bool
	isDecisionReported bool
	isCommitting       bool
}

func (r *Replica) newHeight(number uint64, validators *protocol.ValidatorSet) *height {
	h := &height{
		number: number, validators: validators, selfIndex: -1,
		rankings:     map[uint32]*consensus.Ranking{},
		segments:     map[protocol.Hash]*segment{},
		segmentUsage: map[uint16]segmentUsage{},
		draft:        newDraft(),
		disputes:     make([][]wire.Dispute, validators.Len()),
	}
	for index := range validators.Len() {
		member := r.getPeer(validators.At(index).PublicKey)
		h.peers = append(h.peers, member)
		if member == r.self {
			h.selfIndex = index
		} else {
			h.otherKeys = append(h.otherKeys, member.key)
		}
	}
	// Sending to 150 peers takes about 15 ms, so the farthest go first.
	roundTrips := make(map[protocol.PublicKey]time.Duration, len(h.peers))
	for _, member := range h.peers {
		roundTrips[member.key] = r.getRoundTrip(member)
	}
	slices.SortStableFunc(h.otherKeys, func(a, b protocol.PublicKey) int { return cmp.Compare(roundTrips[b], roundTrips[a]) })
	return h
}

func (h *height) isValidator() bool { return h.selfIndex >= 0 }

// isSender reports whether sender is the validator at validatorIndex.
func (h *height) isSender(sender *peer, validatorIndex uint16) bool {
	return int(validatorIndex) < len(h.peers) && h.peers[validatorIndex] == sender
}

func (h *height) sumPower(isIncluded func(validatorIndex int) bool) uint64 {
	var power uint64
	for index := range h.peers {
		if isIncluded(index) {
			power += h.validators.At(index).Power
		}
	}
	return power
}

// findHeight returns the current or the next height, or nil.
func (r *Replica) findHeight(number uint64) *height {
	switch number {
	case r.current.number:
		return r.current
	case r.next.number:
		return r.next
	}
	return nil
}

// beginHeight makes the child of the head the current height, with its proposal due at cutoffAt.
func (r *Replica) beginHeight(cutoffAt time.Duration) {
	h := r.next
	r.current, r.next = h, r.newHeight(h.number+1, r.head.System.NextValidators)
	h.machine = consensus.NewMachine(h.number, r.head.System.Version, h.validators)
	h.beganAt = r.environment.Now()
	h.round = round{proposeAt: max(cutoffAt, h.beganAt)}
	if target := r.forwarder.target; target.height == h.number {
		h.round.proposer = target.proposer
	}
	r.self.status.Height, r.self.status.EarliestHeight = r.head.Header.Height, r.config.Chain.Log().EarliestHeight()
	if err := r.config.Chain.CheckSupport(); err != nil {
		r.halt(nodeinfo.ModeUnsupportedVersion, err.Error())
	}
	r.compareWithCheckpoint()
}

// commitCandidate makes a decided and executed block durable, then begins the next height.
func (r *Replica) commitCandidate(decided *candidate, certificate *protocol.VerifiedCertificate) {
	r.current.isCommitting = true
	// A later start does not look at this certificate again, so the check precedes the write.
	if vote, found := certificate.Certificate().FindVote(r.current.selfIndex); found {
		if r.checkOwnBallot(vote.Ballot); r.isStopped() {
			return
		}
	}
	startedAt := r.environment.Now()
	var head *chain.Head
	r.runAsync(func() (err error) {
		head, err = r.config.Chain.Commit(decided.executed, certificate)
		return err
	}, func() {
		r.observeSince(StageBlockSync, startedAt)
		r.finishHeight(head, decided.executed)
	})
}

func (r *Replica) finishHeight(head *chain.Head, executed *chain.Executed) {
	h := r.current
	r.head, r.progressAt = head, r.environment.Now()
	committedCount := r.config.Pool.RemoveSettled(executed.Results, head.Header.TimeMs)
	r.observer.HandleCommit(head, executed)
	r.addRecent(executed)
	r.downloader.MarkCommitted(h.number)
	r.next.draft.releaseCommitted(executed.Results)
	r.excludeDisputed()
	r.clockSkew = r.measureClockSkew()
	if len(executed.Results) >= r.capacity.blockLimit/2 {
		r.config.Pool.RecordFullBlock(h.number)
	}
	r.updateAdmissionLimit(committedCount, r.config.Pool.Requeue(0, h.number)+h.backlogCount)

	cutoffAt, wasProposed := r.estimateCutoff(head)
	if wasProposed {
		r.observer.ObserveStage(StageCommit, r.progressAt-cutoffAt)
		r.updateCapacity(executed, h.decidedAt-cutoffAt)
	}
	if head.Header.ProposerIndex == protocol.NoProposer {
		r.recordFailedProposals()
		r.beginHeight(r.progressAt + min(collectionDelay, r.getBlockInterval()))
	} else {
		r.beginHeight(cutoffAt + r.getBlockInterval())
		r.current.round.startDelay = r.current.round.proposeAt - max(cutoffAt+r.getBlockInterval(), h.decidedAt)
	}
	r.scheduleLeaderlessRound(h.estimateFirstCommit())
	r.notifyFollowers(h)
	r.requestMissedStatuses(h)
	r.replayDeferred()
}

func (r *Replica) addRecent(executed *chain.Executed) {
	r.recent = append(r.recent, executed)
	transactionCount := 0
	for index, block := range slices.Backward(r.recent) {
		transactionCount += len(block.Transactions)
		if blockCount := len(r.recent) - index; blockCount > maxRecentBlocks || (blockCount > minRecentBlocks && transactionCount > maxRecentTransactions) {
			r.recent = slices.Delete(r.recent, 0, index+1)
			return
		}
	}
}

// estimateCutoff returns the monotonic time at which the proposer closed the
// committed block, and whether its proposal was seen. Block time, less the
// measured offset of the proposer's clock, gives every node the same estimate.
// The arrival of the proposal bounds the error if either is wrong.
func (r *Replica) estimateCutoff(head *chain.Head) (time.Duration, bool) {
	now := r.environment.Now()
	cutoffAt := now - r.computeBlockAge(head.Header.TimeMs)
	for _, proposed := range r.current.proposals {
		if proposed.Vote.BlockHash == head.Hash {
			seenAt := proposed.receivedAt
			if r.current.round.isClosed {
				seenAt = min(seenAt, r.current.round.closedAt)
			}
			proposer := r.current.peers[proposed.Vote.ValidatorIndex]
			if proposer.earlyOutlineHeight == r.current.number {
				seenAt = proposer.earlyOutlineAt
			}
			path, _ := r.environment.GetPeerInfo(proposer.key)
			return min(max(cutoffAt-path.ClockOffset, seenAt-maxProposalDelay), seenAt), true
		}
	}
	return min(cutoffAt, now), false
}

// notifyFollowers announces a commit to the peers that saw no votes for it.
func (r *Replica) notifyFollowers(committed *height) {
	for _, other := range r.peers {
		if _, isValidator := committed.validators.FindIndex(other.key); other.isConnected && !isValidator {
			r.environment.Send(r.self.status, other.key)
		}
	}
}
