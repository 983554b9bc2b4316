package replica

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/consensus/peers"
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
	*peers.View
	// peers is indexed like validators.
	peers    []*peer
	rankings map[uint32]*consensus.Ranking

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
	isDecisionReported bool
	isCommitting       bool
}

func (r *Replica) newHeight(number uint64, validators *protocol.ValidatorSet) *height {
	h := &height{
		View:         r.table.NewView(number, validators),
		rankings:     map[uint32]*consensus.Ranking{},
		segments:     map[protocol.Hash]*segment{},
		segmentUsage: map[uint16]segmentUsage{},
		draft:        newDraft(),
		disputes:     make([][]wire.Dispute, validators.Len()),
	}
	for index := range validators.Len() {
		h.peers = append(h.peers, r.getPeer(validators.At(index).PublicKey))
	}
	return h
}

// isSender reports whether sender is the validator at validatorIndex.
func (h *height) isSender(sender *peer, validatorIndex uint16) bool {
	return int(validatorIndex) < len(h.peers) && h.peers[validatorIndex] == sender
}

// findHeight returns the current or the next height, or nil.
func (r *Replica) findHeight(number uint64) *height {
	switch number {
	case r.current.Height():
		return r.current
	case r.next.Height():
		return r.next
	}
	return nil
}

// beginHeight makes the child of the head the current height, with its proposal due at cutoffAt.
func (r *Replica) beginHeight(cutoffAt time.Duration) {
	h := r.next
	r.current, r.next = h, r.newHeight(h.Height()+1, r.head.System.NextValidators)
	h.machine = consensus.NewMachine(h.Height(), r.head.System.Version, h.Validators())
	h.beganAt = r.environment.Now()
	h.round = round{proposeAt: max(cutoffAt, h.beganAt)}
	if target := r.forwarder.target; target.height == h.Height() {
		h.round.proposer = target.proposer
	}
	r.table.BeginHeight(h.beganAt, h.View)
	r.table.SetEarliestHeight(r.config.Chain.Log().EarliestHeight())
	if err := r.config.Chain.CheckSupport(); err != nil {
		r.halt(nodeinfo.ModeUnsupportedVersion, err.Error())
	}
	r.compareWithCheckpoint()
}

// commitCandidate makes a decided and executed block durable, then begins the next height.
func (r *Replica) commitCandidate(decided *candidate, certificate *protocol.VerifiedCertificate) {
	r.current.isCommitting = true
	// A later start does not look at this certificate again, so the check precedes the write.
	if vote, found := certificate.Certificate().FindVote(r.current.SelfIndex()); found {
		if r.perform(r.guard.HandleOwnBallot(vote.Ballot)); r.isStopped() {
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
	now := r.now()
	r.head = head
	r.table.RecordProgress(now)
	committedCount := r.config.Pool.RemoveSettled(executed.Results, head.Header.TimeMs)
	r.observer.HandleCommit(head, executed)
	r.addRecent(executed)
	r.downloader.MarkCommitted(h.Height())
	r.next.draft.releaseCommitted(executed.Results)
	r.excludeDisputed()
	r.table.MeasureClockSkew()
	if len(executed.Results) >= r.capacity.blockLimit/2 {
		r.config.Pool.RecordFullBlock(h.Height())
	}
	r.updateAdmissionLimit(committedCount, r.config.Pool.Requeue(0, h.Height())+h.backlogCount)

	cutoffAt, wasProposed := r.estimateCutoff(head)
	if wasProposed {
		r.observer.ObserveStage(StageCommit, now-cutoffAt)
		r.updateCapacity(executed, h.decidedAt-cutoffAt)
	}
	if head.Header.ProposerIndex == protocol.NoProposer {
		r.recordFailedProposals()
		r.beginHeight(now + min(collectionDelay, r.getBlockInterval()))
	} else {
		r.beginHeight(cutoffAt + r.getBlockInterval())
		r.current.round.startDelay = r.current.round.proposeAt - max(cutoffAt+r.getBlockInterval(), h.decidedAt)
	}
	r.scheduleLeaderlessRound(h.estimateFirstCommit())
	r.perform(r.table.NotifyFollowers(h.View))
	for _, key := range r.table.ListMissedStatuses(h.View) {
		r.perform(r.guard.SendHello(key))
	}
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
			if proposer.earlyOutlineHeight == r.current.Height() {
				seenAt = proposer.earlyOutlineAt
			}
			path, _ := r.environment.GetPeerInfo(proposer.Key())
			return min(max(cutoffAt-path.ClockOffset, seenAt-maxProposalDelay), seenAt), true
		}
	}
	return min(cutoffAt, now), false
}
