package main

const (
	lostRoundScenario = "TestRestoreThatKeepsAnEarlyPrevoteAndLosesALaterRoundIsFenced"
	powerLossScenario = "TestPowerLossBetweenTwoHeightsKeepsBothBlocks"
)

// earlyBallotMutations each break one rule of signing at two heights, and name the test that must fail. A correct node
// never asks for what the signer's own checks refuse, so only a test of the signer can catch the loss of one.
var earlyBallotMutations = []struct {
	mutation
	testName string
}{
	{mutation{"early_ballot_clears_lock", "internal/storage/signer/early.go",
		"r.EarlyBallots, r.EarlyHeader = ", "r.Lock, r.EarlyBallots, r.EarlyHeader = nil, "}, "TestStandbyTakesOverBetweenTwoHeights"},
	{mutation{"early_ballot_blocks_rounds", "internal/storage/signer/record.go",
		"signed := r.ListBallotsAt(ballot.Height);", "signed := r.ListBallots();"}, lostRoundScenario},
	{mutation{"early_ballot_without_precommit", "internal/storage/signer/early.go",
		"!early.Extends(r.Lock)", "false"}, "TestEarlyBallotNeedsAPrecommitOfItsParent"},
	{mutation{"early_ballot_dropped_at_commit", "internal/storage/signer/record.go",
		"= r.ListBallotsAt(ballot.Height), nil, nil", "= nil, nil, nil"}, "TestEarlyBallotOfAnOrphanOccupiesItsStep"},
	{mutation{"early_ballot_not_resumed", "internal/consensus/restart/resumption.go",
		"if len(signed) == 0 {", "if len(signed) == 0 || record.GetLastBallot().Height != height {"}, "TestEarlyVoterResumesBothHeights"},
	{mutation{"early_body_discards_parent", "internal/storage/bodies/store.go",
		"version >= protocol.FirstOverlapVersion", "false"}, powerLossScenario},
	{mutation{"reply_counts_early_ballot", "internal/storage/signer/record.go",
		"max(r.getHighestStep().Height, 1) - 1", "max(r.getHighestStep().Height, r.GetHighestSignedHeight(), 1) - 1"}, powerLossScenario},
	{mutation{"fence_permits_early_step", "internal/storage/signer/record.go",
		"r.FenceHeight > 0 && ballot.Height-1 == r.FenceHeight", "false && ballot.Height-1 == r.FenceHeight"}, "TestFenceCoversAnEarlyPrevoteThreeHeightsAboveTheHandshake"},
	{mutation{"early_step_is_duplicate_key", "internal/consensus/restart/guard.go",
		"return ballot.GetProvenHeight() + 1", "return ballot.Height"}, "TestOnlyAnEarlyStepAboveTheBoundIsNoDuplicateKey"},
	{mutation{"early_ballot_after_start", "internal/consensus/restart/guard.go",
		"max(g.GetMaxForgottenHeight(), g.fenceHeight+1, g.resumedHeight)", "g.fenceHeight"}, "TestNoEarlyBallotIsSignedWhereAnEarlierProcessMayHaveOne"},
	{mutation{"mark_holds_highest_ballot", "internal/storage/signer/step.go",
		"step.EarlyType = r.EarlyBallots[count-1].Type", "step = signingStep{Height: last.Height + 1, Type: r.EarlyBallots[count-1].Type}"}, lostRoundScenario},
	{mutation{"mark_ignores_early_ballot", "internal/storage/signer/step.go",
		"s.isFence() || s.EarlyType >= other.EarlyType", "true"}, "TestImageFromBeforeAnyLaterBallotOfEitherHeightIsStale"},
	{mutation{"early_ballot_covers_parent", "internal/storage/signer/record.go",
		"slices.ContainsFunc(r.Ballots, func", "slices.ContainsFunc(r.ListBallots(), func"}, lostRoundScenario},
	{mutation{"reply_lacks_parent_vote", "internal/consensus/restart/guard.go",
		"reply.LastVote, reply.ParentVote =", "reply.LastVote, _ ="}, lostRoundScenario},
	{mutation{"override_ignores_parent_height", "internal/consensus/restart/latest_votes.go",
		"[...]*protocol.Vote{last, parent}", "[]*protocol.Vote{last, parent}[:1]"}, "TestOverrideRequiresATimeoutAtBothHeights"},
	{mutation{"early_prevote_replaced_by_parent", "internal/consensus/signing/queue.go",
		"ballot.Height == height && ballot.Type ==", "ballot.Type =="}, "TestEarlyPrevoteAndPrevoteOfItsParentShareARequest"},
	{mutation{"early_prevote_acknowledges_grandparent", "internal/consensus/peers/freshness.go",
		"p.preparePrevote(now, p.table.next,", "p.preparePrevote(now, p.table.current,"}, "TestEarlyPrevoteAcknowledgesOnlyVotesAtItsOwnParent"},
	{mutation{"standby_forgets_early_ballot", "internal/consensus/standby/poll.go",
		", EarlyBallots: state.EarlyBallots", ""}, "TestSignerThatLosesOnlyAnEarlyPrevoteIsFenced"},
}

func init() {
	for _, listed := range earlyBallotMutations {
		mutations, scenarioByMutation[listed.name] = append(mutations, listed.mutation), listed.testName
	}
}
