package timeline

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"nerova.example/ledger/protocol"
)

// stage is an event of a round. The values are in the usual order of time.
type stage int

const (
	stageStarted stage = iota
	stageCutoff
	stageProposal
	stagePayload
	stageExecuted
	stagePrevote
	stagePrevoteCertificate
	stagePrecommit
	stageCommitCertificate
	stageReceipts
	stageCommitted
	stageTimeout
	stageEnded
	stageCount
)

// The names of the stages in the API. docs/monitoring.md defines them.
const (
	NameStarted            = "started"
	NameCutoff             = "cutoff"
	NameProposal           = "proposal"
	NamePayload            = "payload"
	NameExecuted           = "executed"
	NamePrevote            = "prevote"
	NamePrevoteCertificate = "prevote_certificate"
	NamePrecommit          = "precommit"
	NameCommitCertificate  = "commit_certificate"
	NameReceipts           = "receipts"
	NameCommitted          = "committed"
	NameTimeout            = "timeout"
	NameEnded              = "ended"
)

var stageNames = [stageCount]string{
	NameStarted, NameCutoff, NameProposal, NamePayload, NameExecuted, NamePrevote, NamePrevoteCertificate,
	NamePrecommit, NameCommitCertificate, NameReceipts, NameCommitted, NameTimeout, NameEnded,
}

const (
	noProposer = -1
	// maxSkippedProposers bounds roundRecord.skippedProposers.
	maxSkippedProposers = 8
	// lateVoteDelay is how long after its certificate a vote is still on time. Up to a third of
	// all votes follow every certificate, so without it every round would have late voters.
	lateVoteDelay = 100 * time.Millisecond
	// missingDelayMs is the delay of a vote that has not arrived.
	missingDelayMs = math.MaxFloat32
)

type roundRecord struct {
	number uint32
	// proposer is a validator index or noProposer.
	proposer           int32
	proposalHashPrefix uint64
	skippedProposers   []uint16
	// times is 0 for a stage that was not reached. The time of stageCutoff may lie ahead.
	times [stageCount]time.Duration
	// arrivals is nil before the first vote, and again once sealing has replaced it with lateVotes.
	arrivals  *voteArrivals
	lateVotes []lateVote
}

// voteArrivals is indexed by vote type and validator. A type is nil before its first vote, and a time is 0 for a missing vote.
type voteArrivals [protocol.VoteTimeout + 1][]time.Duration

type lateVote struct {
	delayMs   float32
	validator uint16
	voteType  protocol.VoteType
}

func getHashPrefix(hash protocol.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

func (r *roundRecord) hasStage(reached stage) bool { return r.times[reached] != 0 }

func (r *roundRecord) reachStage(reached stage, at time.Duration) {
	r.times[reached] = cmp.Or(r.times[reached], at)
}

// isReached is false for a round of which the node has only heard votes.
func (r *roundRecord) isReached() bool {
	return r.hasStage(stageStarted) || r.hasStage(stageCommitCertificate)
}

func (r *roundRecord) recordSchedule(now, cutoffAt time.Duration, proposerIndex int) {
	if r.hasStage(stageProposal) || r.hasStage(stageTimeout) || r.hasStage(stageCommitCertificate) {
		return
	}
	r.times[stageCutoff] = cutoffAt
	r.replaceProposer(now, proposerIndex)
}

func (r *roundRecord) replaceProposer(now time.Duration, proposerIndex int) {
	wasDue := r.hasStage(stageCutoff) && now >= r.times[stageCutoff]
	if previous := uint16(r.proposer); wasDue && r.proposer != noProposer && int(r.proposer) != proposerIndex &&
		len(r.skippedProposers) < maxSkippedProposers && !slices.Contains(r.skippedProposers, previous) {
		r.skippedProposers = append(r.skippedProposers, previous)
	}
	r.proposer = int32(proposerIndex)
}

func (r *roundRecord) recordProposal(now time.Duration, proposal Proposal) {
	hashPrefix := getHashPrefix(proposal.Vote.BlockHash)
	if !r.hasStage(stageProposal) {
		r.replaceProposer(now, int(proposal.Vote.ValidatorIndex))
		r.times[stageProposal], r.proposalHashPrefix = proposal.ReceivedAt, hashPrefix
	}
	if hashPrefix == r.proposalHashPrefix && proposal.HasPayload {
		r.reachStage(stagePayload, now)
	}
	if hashPrefix == r.proposalHashPrefix && proposal.IsExecuted {
		r.reachStage(stageExecuted, now)
	}
}

var ownVoteStages = [...]stage{protocol.VotePrevote: stagePrevote, protocol.VotePrecommit: stagePrecommit, protocol.VoteTimeout: stageTimeout}

// recordVote requires a prevote, a precommit or a timeout, with an index below validatorCount.
func (r *roundRecord) recordVote(now time.Duration, vote protocol.Vote, validatorCount int, isOwn bool) {
	if r.arrivals == nil {
		r.arrivals = new(voteArrivals)
	}
	if r.arrivals[vote.Type] == nil {
		r.arrivals[vote.Type] = make([]time.Duration, validatorCount)
	}
	arrival := &r.arrivals[vote.Type][vote.ValidatorIndex]
	*arrival = cmp.Or(*arrival, now)
	if isOwn {
		r.reachStage(ownVoteStages[vote.Type], now)
	}
}

// expectedVote is a type of vote that a round needs from every validator.
type expectedVote struct {
	voteType protocol.VoteType
	// certifiedAt is 0 without a certificate.
	certifiedAt time.Duration
	// mayBeOmitted is set for the precommits of a decided round: a validator that already has their certificate signs none.
	mayBeOmitted bool
}

func (r *roundRecord) listExpectedVotes() []expectedVote {
	prevoteCertifiedAt, decidedAt := r.times[stagePrevoteCertificate], r.times[stageCommitCertificate]
	prevote := expectedVote{voteType: protocol.VotePrevote, certifiedAt: cmp.Or(prevoteCertifiedAt, decidedAt)}
	switch {
	case prevote.certifiedAt != 0:
		return []expectedVote{prevote, {voteType: protocol.VotePrecommit, certifiedAt: decidedAt, mayBeOmitted: decidedAt != 0}}
	case r.arrivals[protocol.VotePrevote] != nil:
		return []expectedVote{prevote}
	default: // Nobody could prevote without a block, so only the timeouts show who took part.
		return []expectedVote{{voteType: protocol.VoteTimeout}}
	}
}

// listLateVotes returns the first late vote of each validator as of now, by decreasing delay.
// A type of which no vote has arrived, as in a downloaded height, says nothing about any validator.
func (r *roundRecord) listLateVotes(now time.Duration) (late []lateVote) {
	if r.arrivals == nil {
		return r.lateVotes
	}
	var isListed [protocol.MaxValidators]bool
	for _, expected := range r.listExpectedVotes() {
		arrivals := r.arrivals[expected.voteType]
		if arrivals == nil {
			continue
		}
		// A round in progress waits for the validators that are behind the last one to vote.
		dueAt := cmp.Or(expected.certifiedAt, r.times[stageEnded], slices.Max(arrivals))
		for index, arrival := range arrivals {
			delayMs := float32(missingDelayMs)
			if arrival != 0 {
				delayMs = float32(convertToMilliseconds(arrival - dueAt))
			}
			if !isListed[index] && cmp.Or(arrival, now) > dueAt+lateVoteDelay && (arrival != 0 || !expected.mayBeOmitted) {
				late, isListed[index] = append(late, lateVote{delayMs, uint16(index), expected.voteType}), true
			}
		}
	}
	slices.SortStableFunc(late, func(a, b lateVote) int { return cmp.Compare(b.delayMs, a.delayMs) })
	return late
}

// convertToMilliseconds keeps two decimals.
func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Round(10*time.Microsecond).Microseconds()) / 1000
}
