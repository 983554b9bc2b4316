package sim

// knownFailures lists, by scenario, the assertions that open bugs fail, with the failing and the measured
// number of seeds. docs/known-issues.md names each test, and docs/simulator.md says how to measure a row.
// A key that ends in "*" covers cases that share a cause, and has the numbers of the worst one.
var knownFailures = map[string][]knownFailure{
	"TestAnotherProposerCommitsTheRoundAfterAFailedOne/abandon_outline": {
		{"empty blocks commit", 1, 40},
	},
	"TestBlocksAdaptToTheSlowLinkOfANeededValidator": {
		{"heights still fail", 6, 40},
	},
	"TestBurstIsNotRefusedDuringConcurrentCheckpoints": {
		{"payments are refused", 40, 40},
	},
	"TestBurstOverASlowLinkCausesNoEmptyBlock": {
		{"heights end in an empty block", 37, 40},
	},
	"TestDisputedTransactionFailsNoRound": {
		{"disputes fail rounds", 40, 40},
	},
	"TestEarlyTimeoutsEndNoRoundWhileAVoterHasNoOffer": {
		{"a round fails", 2, 40},
	},
	"TestExactQuorumCommitsAcrossMissingLink/*": {
		{"p99 exceeds the limit", 2, 40},
	},
	"TestExcessLoadOnAnExactQuorumKeepsTheGapBound": {
		{"the gap exceeds the bound", 1, 40},
	},
	"TestExcessLoadOnAnExactQuorumKeepsTheLatencyLimit": {
		{"p99 exceeds the limit", 40, 40},
	},
	"TestFailedRoundsMultiplyNeitherBytesNorExecutions": {
		{"transfers are sent again", 40, 40},
		{"transfers are executed again", 40, 40},
	},
	"TestFaultyProposersAreSuspended/*": {
		{"p99 exceeds the limit", 9, 40},
	},
	"TestFaultyProposersAreSuspended/propose_without_offer": {
		{"a faulty proposer is not suspended", 7, 40},
	},
	"TestFaultyProposersDoNotShrinkTheBlocksOfOthers/*": {
		{"p99 exceeds the limit", 3, 40},
	},
	"TestFaultyRelaysDelayNoBlock": {
		{"the relays delay a block", 7, 40},
	},
	"TestFirstHeightsAfterADiskSlowsDownKeepTheGapBound": {
		{"the gap exceeds the bound", 40, 40},
	},
	"TestFloodOfMoreThanABlockDisplacesNoPayment/3000": {
		{"p99 exceeds the limit", 1, 48},
	},
	"TestGoodputStaysNearTheCapacityUnderCPUOverload": {
		{"the goodput collapses", 37, 40},
		{"no payment settles", 38, 40},
		{"transfers are sent again", 40, 40},
		{"transfers are executed again", 39, 40},
	},
	"TestLaggingNodeForwardsBeforeTheCutoff": {
		{"too many transactions are forwarded again", 1, 40},
	},
	"TestLateCertificateDoesNotSplitTheLeaderlessRound": {
		{"the gap exceeds the bound", 4, 4},
	},
	"TestMissingLinksCauseNoLinkStatesWhileEveryValidatorIsLinkedToAQuorum": {
		{"sends link states", 4, 40},
		{"a round fails", 4, 40},
	},
	"TestNarrowLinksCarryALoadThatFitsThem": {
		{"the goodput collapses", 15, 20},
		{"p99 exceeds the limit", 19, 20},
		{"transfers are sent again", 7, 20},
	},
	"TestNetworkCommitsWhatASlowLinkCarries": {
		{"the throughput is too low", 1, 40},
	},
	"TestNewQuorumCommitsWithoutTheLastBlockOfTheOutgoingSet": {
		{"no block follows", 40, 40},
	},
	"TestOneIncidentSuspendsNoCorrectProposer/longer_round_trip": {
		{"is correct, but suspended", 6, 40},
	},
	"TestOneIncidentSuspendsNoCorrectProposer/partitions*": {
		{"is correct, but suspended", 1, 40},
	},
	"TestOutdatedStatusDoesNotExcludeValidator/lost_offer_after_withdrawal": {
		{"a peer is not live", 1, 40},
	},
	"TestPathOfManyRelaysKeepsTheGapBound": {
		{"the gap exceeds the bound", 0, 40},
	},
	"TestPausedThirdCostsOneRoundBesideEarlierReleases/*": {
		{"the gap exceeds the limit", 2, 40},
	},
	"TestPausedThirdCostsOneShortRound/*": {
		{"the return fails a round", 3, 40},
		{"the gap exceeds the limit", 3, 40},
	},
	"TestProposerThatClientsSaturateIsNotSuspended": {
		{"a correct proposer is suspended", 40, 40},
	},
	"TestProposerThatImitatesPartitionsIsSuspended": {
		{"the proposer keeps its turns", 35, 40},
	},
	"TestProposerThatOmitsAMinorityOfSendersIsSuspended": {
		{"no censoring proposer is suspended", 40, 40},
	},
	"TestQuorumCommitsThroughARelayThatHasNotReplayedItsAdmission": {
		{"the gap exceeds the bound", 40, 40},
	},
	"TestQuorumWithCollectorsCommitsThroughOneRelay": {
		{"block_gap", 4, 4},
	},
	"TestReceiptsStayFastInSparseTopologies/two_groups_and_a_bridge": {
		{"p99 exceeds the limit", 1, 40},
	},
	"TestReceiptsStayFastWhenLinksFailInFiveRegions/asia_from_europe*": {
		{"p99 exceeds the limit", 2, 40},
	},
	"TestRestartedValidatorVotesInTimeForASecondFault": {
		{"the gap exceeds the bound", 40, 40},
	},
	"TestSegmentThatEveryRelayWithholdsFailsNoRound": {
		{"a round fails", 1, 40},
	},
	"TestSettlementContinuesWhenALinkBecomesVerySlow": {
		{"no payment settles", 40, 40},
	},
	"TestSlowValidatorsThatBecomeNeededKeepTheGapBound": {
		{"the gap exceeds the bound", 40, 40},
		{"a block is late before the fault", 18, 40},
	},
	"TestTimeoutsAdaptToTheDiskOfANeededValidator/*": {
		{"round 0 still fails", 1, 40},
	},
	"TestTransactionsSettleIfANeededValidatorBootsWithAWrongClock": {
		{"empty blocks commit", 40, 40},
	},
	"TestValidatorRejoinsOverALinkThatSufficesForVoting": {
		{"the validator stays behind", 40, 40},
		{"the validator lags before its restart", 8, 40},
	},
	"TestVerySlowLinkKeepsTheGapBound": {
		{"the throughput is too low", 4, 40},
	},
}
