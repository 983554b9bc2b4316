package voting

import (
	"math/rand/v2"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// repairDelay is how long after its cutoff an undecided round counts as stalled. It leaves
	// time to fetch a missing proposal before the round times out.
	repairDelay = 350 * time.Millisecond
	// The interval between requests is an eighth of the time since the cutoff, within these bounds.
	minRepairInterval = 120 * time.Millisecond
	maxRepairInterval = time.Second
	// Each request goes to activeSourceCount validators that sent a message since the cutoff, and to
	// one more of any kind, so that faulty validators cannot attract all requests.
	activeSourceCount = 2
)

// repairState limits the exchange of votes with one validator at one height.
type repairState struct {
	unansweredCount int
	nextServedAt    time.Duration
}

// AdvanceRepair asks a few validators for the votes that this node lacks, while the round
// with the given cutoff is stalled. It depends neither on routes nor on failure detection.
func (e *Exchange) AdvanceRepair(now, cutoffAt time.Duration) (effects effect.List) {
	if e.state.CommitCertificate() != nil || !e.view.IsValidator() {
		return nil
	}
	scale := e.view.Scale()
	dueAt := max(cutoffAt+repairDelay*time.Duration(scale), e.nextRepairAt)
	if e.collectors != nil && e.state.Step() >= protocol.VotePrevote {
		// Relayed votes outlast repairDelay in every round, and this node needs no proposal.
		dueAt = max(dueAt, e.subscription.votedAt+retryDelay)
	}
	if now < dueAt {
		return effect.WakeAt(dueAt)
	}
	e.nextRepairAt = now + min(max((now-cutoffAt)/8, minRepairInterval), maxRepairInterval)*time.Duration(scale)
	request := wire.VoteRequest{Height: e.view.Height(), Round: e.state.Round()}
	for held := range e.listHeld {
		if vote := held.verified.Vote(); vote.Round >= request.Round && (vote.Type != protocol.VoteProposal || held.proposal != nil) {
			request.Held[vote.Type-protocol.VoteProposal].Add(int(vote.ValidatorIndex))
		}
	}
	for _, index := range e.selectSources(now, cutoffAt) {
		e.repairs[index].unansweredCount++
		effects.Send(request, e.view.At(index).Key())
	}
	return append(effects, effect.Wake{At: e.nextRepairAt})
}

func (e *Exchange) selectSources(now, cutoffAt time.Duration) (indexes []int) {
	for _, index := range rand.New(rand.NewPCG(uint64(now), uint64(e.view.SelfIndex()))).Perm(e.view.Len()) {
		source := e.view.At(index)
		if index != e.view.SelfIndex() && source.IsConnected() && (indexes == nil || source.LastMessageAt() > cutoffAt) {
			if indexes = append(indexes, index); len(indexes) > activeSourceCount {
				break
			}
		}
	}
	slices.Sort(indexes)
	return indexes
}

// ServeVotes answers a validator's request of this height, at most twice per minRepairInterval.
func (e *Exchange) ServeVotes(now time.Duration, requester *peers.Peer, request wire.VoteRequest) effect.List {
	index, isValidator := e.view.FindIndex(requester)
	if request.Height != e.view.Height() || !isValidator || now < e.repairs[index].nextServedAt {
		return nil
	}
	e.repairs[index].nextServedAt = now + minRepairInterval/2
	var reply wire.Votes
	for held := range e.listHeld {
		switch vote := held.verified.Vote(); {
		case vote.Round < request.Round || int(vote.ValidatorIndex) == index || request.Held[vote.Type-protocol.VoteProposal].Contains(int(vote.ValidatorIndex)):
		case vote.Type != protocol.VoteProposal:
			reply.Votes = append(reply.Votes, vote)
			if highest := e.state.HighestCertificate(); highest != nil && vote.Type == protocol.VoteTimeout && reply.Certificate == nil {
				reply.Certificate = new(highest.Certificate())
			}
		case held.proposal != nil && len(reply.Proposals) < wire.MaxRepairedProposalCount:
			reply.Proposals = append(reply.Proposals, *held.proposal)
		}
	}
	if len(reply.Votes)+len(reply.Proposals) == 0 {
		return nil
	}
	return effect.SendTo(reply, requester.Key())
}

// RecordProposal makes a verified proposal available to ServeVotes. The caller passes
// only those of accepted proposers, so that others cannot fill the replies.
func (e *Exchange) RecordProposal(proposal wire.Proposal) {
	if held := e.findHeld(proposal.Vote); held.proposal == nil && held.verified.Vote() == proposal.Vote {
		held.proposal = new(proposal)
	}
}

// HandleReply returns the new votes of reply, if sender has an unanswered request. The caller verifies the proposals.
func (e *Exchange) HandleReply(sender *peers.Peer, reply wire.Votes) (copies Copies, isValid bool) {
	index, isValidator := e.view.FindIndex(sender)
	if !isValidator || e.repairs[index].unansweredCount == 0 {
		return Copies{}, false
	}
	e.repairs[index].unansweredCount--
	return e.acceptCopies(sender, slices.Values(reply.Votes), nil, reply.Certificate, false)
}
