package pacemaker

import (
	"maps"
	"slices"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// plausibleProposerCount is how many of the best-ranked live validators may
// make this node verify and execute their blocks. It exceeds one because nodes
// can briefly disagree on who is live.
const plausibleProposerCount = 3

type rankingKey struct {
	election    election.Schedule
	validators  *protocol.ValidatorSet
	changeCount uint64
	height      uint64
	round       uint32
	// demotesPrevious moves the first rank of the previous round to the end.
	demotesPrevious bool
}

// Elector chooses the proposer of each round from its ranking and from who is live. It knows no time.
type Elector struct {
	rankings      map[rankingKey]*election.Ranking
	current, next *peers.View
	state         consensus.State
	election      election.Schedule
	proposers     *election.Record
	// complainedRounds[i] is the number of rounds of this height about which validator i has complained.
	complainedRounds []uint64

	roundNumber uint32
	// isEligible records, once the proposer is chosen, who complained about the previous round.
	isEligible []bool
	// prevotedProposers holds the validator indexes that RecordPrevotes has accepted in this round.
	prevotedProposers []uint16
}

func (e *Elector) beginHeight(height Height) {
	maps.DeleteFunc(e.rankings, func(key rankingKey, _ *election.Ranking) bool { return key.height < height.Current.Height() })
	*e = Elector{
		rankings: e.rankings, current: height.Current, next: height.Next, state: height.State,
		election: height.Election, proposers: height.Proposers, complainedRounds: make([]uint64, height.Current.Len()),
	}
}

func (e *Elector) enterRound(round uint32) {
	e.roundNumber, e.isEligible, e.prevotedProposers = round, nil, nil
}

func (e *Elector) recordComplaint(validatorIndex int, round uint32) {
	e.complainedRounds[validatorIndex] = max(e.complainedRounds[validatorIndex], uint64(round)+1)
}

func (e *Elector) hasComplained(validatorIndex int, round uint32) bool {
	return e.complainedRounds[validatorIndex] > uint64(round) || e.state.HasTimedOut(validatorIndex, round)
}

// isStandbyReady reports whether the standby, the best-ranked validator of the current round that offers
// to propose, took part in the round change. No further complaint can then change the choice.
func (e *Elector) isStandbyReady() bool {
	round := e.state.Round()
	if e.IsLeaderless(round) {
		return false
	}
	index, found := e.getRanking(e.current, round).FindFirst(e.current.IsOffering)
	return found && e.current.At(index) == e.ChooseProposer(e.current, round)
}

// fixEligibility ends the grace period of a later round.
func (e *Elector) fixEligibility() {
	e.isEligible = make([]bool, e.current.Len())
	for index := range e.isEligible {
		e.isEligible[index] = e.hasComplained(index, e.state.Round()-1)
	}
}

// IsProposerChosen reports whether the grace period of the current round is over.
func (e *Elector) IsProposerChosen() bool { return e.state.Round() == 0 || e.isEligible != nil }

// IsProposerKnown reports whether transactions may be forwarded for the current round. Complaints precede
// the timeouts that open a round, so where all validators send them, the grace period rarely changes the choice.
func (e *Elector) IsProposerKnown() bool { return e.IsProposerChosen() || e.canAllComplain() }

// IsLeaderless reports whether round has no proposer.
func (e *Elector) IsLeaderless(round uint32) bool { return e.election.IsLeaderless(round) }

// ChooseProposer returns the best-ranked live validator, or nil. Unless view is the current height, round must be 0.
func (e *Elector) ChooseProposer(view *peers.View, round uint32) *peers.Peer {
	if e.IsLeaderless(round) {
		return nil
	}
	index, found := e.getRanking(view, round).FindFirst(e.getLivenessTest(view, round))
	if !found {
		return nil
	}
	return view.At(index)
}

// IsProposer reports whether this node is the proposer of the current round.
func (e *Elector) IsProposer() bool {
	return e.ChooseProposer(e.current, e.state.Round()) == e.current.Self()
}

// IsNextProposer reports whether this node is the first proposer of the next height.
func (e *Elector) IsNextProposer() bool { return e.ChooseProposer(e.next, 0) == e.next.Self() }

// IsAccepted reports whether this node would prevote a block of the proposer: no live
// validator outranks it, or RecordPrevotes has shown that a correct validator accepts it.
func (e *Elector) IsAccepted(view *peers.View, round uint32, proposerIndex uint16) bool {
	isCurrent := view == e.current && round == e.roundNumber
	return e.ranksWithin(1, view, round, proposerIndex) || isCurrent && slices.Contains(e.prevotedProposers, proposerIndex)
}

// AcceptsProposal reports whether proposal is for the current round, and from a proposer that is accepted after the grace period.
func (e *Elector) AcceptsProposal(proposal protocol.Vote) bool {
	return proposal.Round == e.state.Round() && e.IsProposerChosen() && e.IsAccepted(e.current, proposal.Round, proposal.ValidatorIndex)
}

// RecordPrevotes accepts the proposer of a new block that more than a third of the power has prevoted. A node
// that has yet to notice the failure of a better-ranked validator would otherwise stall a bare quorum.
func (e *Elector) RecordPrevotes(proposed wire.Proposal) {
	proposal := proposed.Vote
	if proposal.Round == e.roundNumber && proposed.Header.ProposerIndex == proposal.ValidatorIndex &&
		e.current.Validators().ExceedsOneThird(e.state.SumPrevotePower(proposal.Round, proposal.BlockHash)) &&
		e.IsPlausible(e.current, proposal.Round, proposal.ValidatorIndex) && !slices.Contains(e.prevotedProposers, proposal.ValidatorIndex) {
		e.prevotedProposers = append(e.prevotedProposers, proposal.ValidatorIndex)
	}
}

// IsPlausible reports whether other correct validators may accept the proposer.
func (e *Elector) IsPlausible(view *peers.View, round uint32, proposerIndex uint16) bool {
	return e.ranksWithin(plausibleProposerCount, view, round, proposerIndex)
}

// ranksWithin reports whether fewer than liveCount live validators outrank a proposer.
func (e *Elector) ranksWithin(liveCount int, view *peers.View, round uint32, proposerIndex uint16) bool {
	return !e.IsLeaderless(round) && e.getRanking(view, round).IsWithinFirst(liveCount, int(proposerIndex), e.getLivenessTest(view, round))
}

// getRanking memoizes a pure function. No later block changes the suspensions at the height of view.
func (e *Elector) getRanking(view *peers.View, round uint32) *election.Ranking {
	members := view.Membership()
	key := rankingKey{election: e.election, validators: members.Validators, changeCount: members.ChangeCount, height: view.Height(), round: round}
	key.demotesPrevious = e.demotesPreviousProposer(round)
	switch {
	case e.rankings[key] != nil:
	case key.demotesPrevious:
		demoted := append(e.proposers.ListSuspended(key.validators, key.height), e.findFirstRank(round-1))
		e.rankings[key] = e.election.NewRanking(key.validators, key.height, round, demoted...)
	default:
		e.rankings[key] = e.election.RankProposers(members, e.proposers, key.height, round)
	}
	return e.rankings[key]
}

func (e *Elector) findFirstRank(round uint32) int {
	index, _ := e.getRanking(e.current, round).FindFirst(func(int) bool { return true })
	return index
}

// getLivenessTest returns this node's judgment of who can propose in a round.
func (e *Elector) getLivenessTest(view *peers.View, round uint32) func(validatorIndex int) bool {
	if round > 0 {
		isEligible := func(index int) bool {
			if round == e.state.Round() && e.isEligible != nil {
				return view.IsAvailable(index) && e.isEligible[index]
			}
			return view.IsAvailable(index) && e.hasComplained(index, round-1)
		}
		if !e.canAllComplain() {
			return isEligible
		}
		return selectTest(view, func(index int) bool { return isEligible(index) && view.IsOffering(index) }, isEligible)
	}
	return selectTest(view,
		func(index int) bool { return view.IsOffering(index) && view.HasVotedRecently(index) },
		// Most validators lag, and have paused their offers.
		func(index int) bool { return view.IsAvailable(index) && view.HasVotedRecently(index) },
		// A node that has just started has seen no votes. It must still defer to the offers of
		// the others, who would accept its block although they forwarded nothing to it.
		view.IsOffering,
		// No offer has begun at genesis or after a restart of the whole network.
		view.IsAvailable)
}

// selectTest returns the first of tests that more than a third of the power passes, or else the last.
// Faulty validators alone could pass any other, and would then get every turn, even while suspended.
func selectTest(view *peers.View, tests ...func(validatorIndex int) bool) func(int) bool {
	for _, test := range tests {
		var power uint64
		for index := range view.Len() {
			if !test(index) {
				continue
			}
			if power += view.Validators().At(index).Power; view.Validators().ExceedsOneThird(power) {
				return test
			}
		}
	}
	return tests[len(tests)-1]
}
