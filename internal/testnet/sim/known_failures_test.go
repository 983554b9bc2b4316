package sim

// knownFailures lists, by scenario, the assertions that open bugs fail, with the failing and the measured number of
// seeds, and the largest tolerated miss. docs/known-issues.md names each test, and docs/simulator.md says how to measure a row.
var knownFailures = map[string][]knownFailure{
	"TestAnotherProposerCommitsTheRoundAfterAFailedOne/abandon_outline": {
		{"empty blocks commit", 1, 40, 6},
	},
	"TestBurstIsNotRefusedDuringConcurrentCheckpoints": {
		{"payments are refused", 40, 40, unbounded},
	},
	"TestBurstOverASlowLinkCausesNoEmptyBlock": {
		{"heights end in an empty block", 37, 40, unbounded},
	},
	"TestDisputedTransactionFailsNoRound": {
		{"disputes fail rounds", 40, 40, unbounded},
	},
	"TestDistantValidatorSettlesAtShortBlocks/version_5": {
		{"payments are late", 40, 40, unbounded},
	},
	"TestEarlyTimeoutsEndNoRoundWhileAVoterHasNoOffer": {
		{"a round fails", 2, 40, 6},
	},
	"TestExactQuorumCommitsAcrossMissingLink/one_way_false": {
		{"p99 exceeds the limit", 2, 40, 1},
	},
	"TestExcessLoadOnAnExactQuorumKeepsTheGapBound": {
		{"the gap exceeds the bound", 1, 40, 4},
	},
	"TestExcessLoadOnAnExactQuorumKeepsTheLatencyLimit": {
		{"p99 exceeds the limit", 40, 40, unbounded},
	},
	"TestFailedRoundsMultiplyNeitherBytesNorExecutions": {
		{"transfers are executed again", 13, 40, unbounded},
	},
	"TestFaultyOwnersAndRelaysCostAClientSecondsAtMost/send_invalid_batch": {
		{"a round fails", 1, 20, unbounded},
	},
	"TestFaultyProposersAreSuspended/abandon_outline": {
		{"p99 exceeds the limit", 3, 40, 8},
	},
	"TestFaultyProposersAreSuspended/forge_proposal": {
		{"p99 exceeds the limit", 1, 40, 2},
	},
	"TestFaultyProposersAreSuspended/omit_all_transactions": {
		{"p99 exceeds the limit", 1, 40, 2},
	},
	"TestFaultyProposersAreSuspended/propose_late": {
		{"p99 exceeds the limit", 2, 40, 2},
	},
	"TestFaultyProposersAreSuspended/propose_without_offer": {
		{"a faulty proposer is not suspended", 10, 52, 2},
		{"p99 exceeds the limit", 32, 64, 7},
	},
	"TestFaultyProposersDoNotShrinkTheBlocksOfOthers/abandon_outline": {
		{"p99 exceeds the limit", 2, 40, 12},
	},
	"TestFaultyProposersDoNotShrinkTheBlocksOfOthers/withhold_block": {
		{"p99 exceeds the limit", 3, 40, 12},
	},
	"TestFaultyRelaysDelayNoBlock": {
		{"the relays delay a block", 73, 200, 4},
		{"block_gap", 6, 200, unbounded},
	},
	"TestFloodOfMoreThanABlockDisplacesNoPayment/2000/on_lanes": {
		{"p99 exceeds the limit", 2, 16, 0.6},
	},
	"TestFloodOfMoreThanABlockDisplacesNoPayment/3000": {
		{"p99 exceeds the limit", 1, 48, 0.2},
	},
	"TestFloodOfMoreThanABlockDisplacesNoPayment/3000/on_lanes": {
		{"p99 exceeds the limit", 9, 16, 0.6},
		{"Should be zero", 1, 16, unbounded},
	},
	"TestFloodOfOneForwarderDelaysNoOther/expired/on_lanes": {
		{"p99 exceeds the limit", 2, 16, 0.6},
	},
	"TestFloodOfOneForwarderDelaysNoOther/not_yet_valid/on_lanes": {
		{"p99 exceeds the limit", 2, 16, 0.6},
	},
	"TestGoodputStaysNearTheCapacityUnderCPUOverload": {
		{"the goodput collapses", 4, 40, unbounded},
		{"no payment settles", 4, 40, unbounded},
		{"transfers are sent again", 6, 40, unbounded},
	},
	"TestLaggingNodeForwardsBeforeTheCutoff": {
		{"too many transactions are forwarded again", 1, 40, 8},
	},
	"TestLanesKeepTheirThroughputOnLongPaths": {
		{"payments are refused", 10, 40, unbounded},
	},
	"TestMissingLinksCauseNoLinkStatesWhileEveryValidatorIsLinkedToAQuorum": {
		{"sends link states", 4, 40, 750},
		{"a round fails", 4, 40, 4},
	},
	"TestNetworkCommitsWhatASlowLinkCarries/lanes": {
		{"the throughput is too low", 40, 40, unbounded},
		{"the mempools hold over a minute of payments", 19, 40, unbounded},
	},
	"TestNetworkCommitsWhatASlowLinkCarries/segments": {
		{"the throughput is too low", 1, 40, 1900},
	},
	"TestNewQuorumCommitsWithoutTheLastBlockOfTheOutgoingSet": {
		{"no block follows", 40, 40, unbounded},
	},
	"TestOneIncidentSuspendsNoCorrectProposer/longer_round_trip": {
		{"is correct, but suspended", 1, 192, 1},
	},
	"TestOneIncidentSuspendsNoCorrectProposer/partitions_of_1.5s": {
		{"is correct, but suspended", 1, 40, 1},
	},
	"TestOneIncidentSuspendsNoCorrectProposer/partitions_of_2.5s": {
		{"is correct, but suspended", 1, 40, 1},
	},
	"TestOutdatedStatusDoesNotExcludeValidator/lost_offer_after_withdrawal": {
		{"a peer is not live", 1, 40, 1},
	},
	"TestOwnerThatFeedsLongChainsToProposersFailsNoRound": {
		{"a round fails", 11, 12, unbounded},
		{"is correct, but suspended", 1, 40, 1},
	},
	"TestPathOfManyRelaysKeepsTheGapBound": {
		{"the gap exceeds the bound", 0, 40, unbounded},
	},
	"TestPausedThirdCostsOneRoundBesideEarlierReleases/30ms": {
		{"the gap exceeds the limit", 1, 40, 1},
	},
	"TestPausedThirdCostsOneRoundBesideEarlierReleases/800ms": {
		{"the gap exceeds the limit", 1, 48, 1},
	},
	"TestPausedThirdCostsOneRoundBesideEarlierReleases/90ms": {
		{"the gap exceeds the limit", 1, 48, 1},
	},
	"TestPausedThirdCostsOneRoundBesideEarlierReleases/950ms": {
		{"the gap exceeds the limit", 2, 40, 1},
	},
	"TestPausedThirdCostsOneShortRound/30ms": {
		{"the return fails a round", 1, 48, 1},
		{"the gap exceeds the limit", 1, 48, 1.5},
	},
	"TestPausedThirdCostsOneShortRound/400ms": {
		{"the return fails a round", 2, 40, 1},
		{"the gap exceeds the limit", 2, 40, 1.5},
	},
	"TestPausedThirdCostsOneShortRound/600ms": {
		{"the return fails a round", 4, 40, 1},
		{"the gap exceeds the limit", 4, 40, 1.5},
	},
	"TestPausedThirdCostsOneShortRound/800ms": {
		{"the return fails a round", 4, 40, 1},
		{"the gap exceeds the limit", 4, 40, 1.5},
	},
	"TestPausedThirdCostsOneShortRound/90ms": {
		{"the return fails a round", 1, 48, 1},
		{"the gap exceeds the limit", 1, 48, 1.5},
	},
	"TestPausedThirdCostsOneShortRound/950ms": {
		{"the return fails a round", 3, 40, 1},
		{"the gap exceeds the limit", 3, 40, 1.5},
	},
	"TestProposerThatClientsSaturateIsNotSuspended": {
		{"a correct proposer is suspended", 40, 40, unbounded},
	},
	"TestProposerThatImitatesPartitionsIsSuspended": {
		{"the proposer keeps its turns", 35, 40, unbounded},
	},
	"TestProposerThatOmitsEverythingIsSuspendedAtShortBlocks": {
		{"a faulty proposer is not suspended", 39, 40, unbounded},
	},
	"TestProposerThatOmitsAMinorityOfSendersIsSuspended": {
		{"no censoring proposer is suspended", 40, 40, unbounded},
	},
	"TestQuorumCommitsThroughARelayThatHasNotReplayedItsAdmission": {
		{"the gap exceeds the bound", 40, 40, unbounded},
	},
	"TestQuorumWithCollectorsCommitsThroughOneRelay": {
		{"block_gap", 4, 4, unbounded},
	},
	"TestReceiptsStayFastInSparseTopologies/two_groups_and_a_bridge": {
		{"p99 exceeds the limit", 1, 40, 1},
	},
	"TestReceiptsStayFastWhenLinksFailInFiveRegions/asia_from_europe_at_0s": {
		{"p99 exceeds the limit", 1, 40, 1.5},
	},
	"TestReceiptsStayFastWhenLinksFailInFiveRegions/asia_from_europe_at_250ms": {
		{"p99 exceeds the limit", 2, 40, 1.5},
	},
	"TestReceiptsStayFastWhenLinksFailInFiveRegions/asia_from_europe_at_500ms": {
		{"p99 exceeds the limit", 2, 40, 1.5},
	},
	"TestReceiptsStayFastWhenLinksFailInFiveRegions/asia_from_europe_at_750ms": {
		{"p99 exceeds the limit", 2, 40, 1.5},
	},
	"TestRestartedValidatorRejoinsOverALinkThatOnlySufficesForBlocks": {
		{"the validator does not vote under load", 40, 40, unbounded},
	},
	"TestRestartedValidatorVotesInTimeForASecondFault": {
		{"the gap exceeds the bound", 40, 40, unbounded},
	},
	"TestRoundAfterAFailedOneKeepsItsExecutedPrefix": {
		{"no later round begins with the prefix", 1, 40, unbounded},
		{"the prefix is executed again", 2, 40, unbounded},
	},
	"TestSegmentThatEveryRelayWithholdsFailsNoRound": {
		{"a round fails", 1, 40, 13},
	},
	"TestSettlementContinuesWhenALinkBecomesVerySlow": {
		{"no payment settles", 40, 40, unbounded},
	},
	"TestSlowValidatorsThatBecomeNeededKeepTheGapBound": {
		{"the gap exceeds the bound", 40, 40, unbounded},
		{"a block is late before the fault", 5, 40, 3},
	},
	"TestTransactionsSettleIfANeededValidatorBootsWithAWrongClock": {
		{"empty blocks commit", 40, 40, unbounded},
	},
	"TestVerySlowLinkKeepsTheGapBound/lanes": {
		{"the throughput is too low", 5, 40, 2000},
	},
	"TestVerySlowLinkKeepsTheGapBound/segments": {
		{"the throughput is too low", 10, 52, 3800},
	},
}
