package sim

// knownFailures lists, by scenario, the assertions that open bugs fail, with the failing and the measured
// number of seeds. docs/known-issues.md names each test, and docs/simulator.md says how to measure a row.
// A key that ends in "*" covers cases that share a cause, and has the numbers of the worst one.
var knownFailures = map[string][]knownFailure{
	"TestBlocksAdaptToTheSlowLinkOfANeededValidator": {
		{"heights still fail", 5, 20},
	},
	"TestBurstIsNotRefusedDuringConcurrentCheckpoints": {
		{"payments are refused", 20, 20},
	},
	"TestBurstOverASlowLinkCausesNoEmptyBlock": {
		{"heights end in an empty block", 18, 20},
	},
	"TestDisputedTransactionFailsNoRound": {
		{"disputes fail rounds", 20, 20},
	},
	"TestEarlyTimeoutsEndNoRoundWhileAVoterHasNoOffer": {
		{"a round fails", 2, 20},
	},
	"TestExactQuorumCommitsAcrossMissingLink/*": {
		{"p99 exceeds the limit", 1, 20},
	},
	"TestExcessLoadOnAnExactQuorumKeepsTheGapBound": {
		{"the gap exceeds the bound", 1, 20},
	},
	"TestExcessLoadOnAnExactQuorumKeepsTheLatencyLimit": {
		{"p99 exceeds the limit", 20, 20},
	},
	"TestFailedRoundsMultiplyNeitherBytesNorExecutions": {
		{"transfers are sent again", 20, 20},
		{"transfers are executed again", 20, 20},
	},
	"TestFaultyProposersAreSuspended/propose_without_offer": {
		{"a faulty proposer is not suspended", 5, 20},
		{"p99 exceeds the limit", 5, 20},
	},
	"TestFaultyProposersDoNotShrinkTheBlocksOfOthers/withhold_block": {
		{"p99 exceeds the limit", 1, 20},
	},
	"TestFaultyRelaysDelayNoBlock": {
		{"the relays delay a block", 3, 20},
	},
	"TestFirstHeightsAfterADiskSlowsDownKeepTheGapBound": {
		{"the gap exceeds the bound", 20, 20},
	},
	"TestGoodputStaysNearTheCapacityUnderCPUOverload": {
		{"the goodput collapses", 20, 20},
		{"no payment settles", 19, 20},
		{"transfers are sent again", 20, 20},
		{"transfers are executed again", 20, 20},
	},
	"TestLateCertificateDoesNotSplitTheLeaderlessRound": {
		{"the gap exceeds the bound", 4, 4},
	},
	"TestMissingLinksCauseNoLinkStatesWhileEveryValidatorIsLinkedToAQuorum": {
		{"sends link states", 2, 20},
		{"a round fails", 2, 20},
	},
	"TestNarrowLinksCarryALoadThatFitsThem": {
		{"the goodput collapses", 20, 20},
		{"p99 exceeds the limit", 20, 20},
		{"no payment settles", 13, 20},
		{"transfers are sent again", 19, 20},
		{"transfers are executed again", 8, 20},
	},
	"TestNetworkCommitsWhatASlowLinkCarries": {
		{"the throughput is too low", 1, 20},
	},
	"TestNewQuorumCommitsWithoutTheLastBlockOfTheOutgoingSet": {
		{"no block follows", 20, 20},
	},
	"TestOneIncidentSuspendsNoCorrectProposer/longer_round_trip": {
		{"is correct, but suspended", 3, 20},
	},
	"TestOneIncidentSuspendsNoCorrectProposer/partitions*": {
		{"is correct, but suspended", 1, 20},
	},
	"TestPathOfManyRelaysKeepsTheGapBound": {
		{"the gap exceeds the bound", 0, 20},
	},
	"TestPausedThirdCostsOneRoundBesideEarlierReleases/*": {
		{"the gap exceeds the limit", 1, 20},
	},
	"TestPausedThirdCostsOneShortRound/*": {
		{"the return fails a round", 3, 20},
		{"the gap exceeds the limit", 3, 20},
	},
	"TestProposerThatClientsSaturateIsNotSuspended": {
		{"a correct proposer is suspended", 20, 20},
	},
	"TestProposerThatImitatesPartitionsIsSuspended": {
		{"the proposer keeps its turns", 16, 20},
	},
	"TestProposerThatOmitsAMinorityOfSendersIsSuspended": {
		{"no censoring proposer is suspended", 20, 20},
	},
	"TestQuorumCommitsThroughARelayThatHasNotReplayedItsAdmission": {
		{"the gap exceeds the bound", 20, 20},
	},
	"TestQuorumWithCollectorsCommitsThroughOneRelay": {
		{"block_gap", 4, 4},
	},
	"TestReceiptsStayFastInSparseTopologies/two_groups_and_a_bridge": {
		{"p99 exceeds the limit", 1, 20},
	},
	"TestReceiptsStayFastWhenLinksFailInFiveRegions/asia_from_europe*": {
		{"p99 exceeds the limit", 2, 20},
	},
	"TestRestartedValidatorVotesInTimeForASecondFault": {
		{"the gap exceeds the bound", 20, 20},
	},
	"TestSettlementContinuesWhenALinkBecomesVerySlow": {
		{"no payment settles", 20, 20},
	},
	"TestSlowValidatorsThatBecomeNeededKeepTheGapBound": {
		{"the gap exceeds the bound", 20, 20},
		{"a block is late before the fault", 9, 20},
	},
	"TestTransactionsSettleIfANeededValidatorBootsWithAWrongClock": {
		{"empty blocks commit", 20, 20},
	},
	"TestValidatorRejoinsOverALinkThatSufficesForVoting": {
		{"the validator stays behind", 20, 20},
		{"the validator lags before its restart", 2, 20},
	},
	"TestVerySlowLinkKeepsTheGapBound": {
		{"the throughput is too low", 2, 20},
	},
}
