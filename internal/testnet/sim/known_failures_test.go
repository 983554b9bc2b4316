package sim

// knownFailures lists, by scenario, the assertions that open bugs fail, with the failing and the measured
// number of seeds. docs/known-issues.md names each test, and docs/simulator.md says how to measure a row.
var knownFailures = map[string][]knownFailure{
	"TestBlocksAdaptToTheSlowLinkOfANeededValidator": {
		{"heights still fail", 2, 8},
	},
	"TestBurstIsNotRefusedDuringConcurrentCheckpoints": {
		{"payments are refused", 2, 4},
	},
	"TestBurstOverASlowLinkCausesNoEmptyBlock": {
		{"heights end in an empty block", 4, 4},
	},
	"TestDisputedTransactionFailsNoRound": {
		{"disputes fail rounds", 4, 4},
	},
	"TestExcessLoadOnAnExactQuorumKeepsTheGapBound": {
		{"the gap exceeds the bound", 1, 8},
	},
	"TestExcessLoadOnAnExactQuorumKeepsTheLatencyLimit": {
		{"p99 exceeds the limit", 4, 4},
	},
	"TestFailedRoundsMultiplyNeitherBytesNorExecutions": {
		{"transfers are sent again", 4, 4},
		{"transfers are executed again", 4, 4},
	},
	"TestFaultyProposersAreSuspended/propose_without_offer": {
		{"a faulty proposer is not suspended", 1, 4},
		{"p99 exceeds the limit", 1, 4},
	},
	"TestFaultyRelaysDelayNoBlock": {
		{"the relays delay a block", 1, 4},
	},
	"TestFirstHeightsAfterADiskSlowsDownKeepTheGapBound": {
		{"the gap exceeds the bound", 4, 4},
	},
	"TestGoodputStaysNearTheCapacityUnderCPUOverload": {
		{"the goodput collapses", 4, 4},
		{"no payment settles", 4, 4},
		{"transfers are sent again", 4, 4},
		{"transfers are executed again", 4, 4},
	},
	"TestLateCertificateDoesNotSplitTheLeaderlessRound": {
		{"the gap exceeds the bound", 4, 4},
	},
	"TestMissingLinksCauseNoLinkStatesWhileEveryValidatorIsLinkedToAQuorum": {
		{"sends link states", 2, 12},
		{"a round fails", 1, 12},
	},
	"TestNarrowLinksCarryALoadThatFitsThem": {
		{"the goodput collapses", 4, 4},
		{"p99 exceeds the limit", 4, 4},
		{"no payment settles", 3, 4},
		{"transfers are sent again", 4, 4},
		{"transfers are executed again", 3, 4},
	},
	"TestNetworkCommitsWhatASlowLinkCarries": {
		{"the throughput is too low", 1, 8},
	},
	"TestNewQuorumCommitsWithoutTheLastBlockOfTheOutgoingSet": {
		{"no block follows", 4, 4},
	},
	"TestPathOfManyRelaysKeepsTheGapBound": {
		{"the gap exceeds the bound", 0, 21},
	},
	"TestProposerThatClientsSaturateIsNotSuspended": {
		{"a correct proposer is suspended", 4, 4},
	},
	"TestProposerThatImitatesPartitionsIsSuspended": {
		{"the proposer keeps its turns", 3, 4},
	},
	"TestProposerThatOmitsAMinorityOfSendersIsSuspended": {
		{"no censoring proposer is suspended", 4, 4},
	},
	"TestQuorumCommitsThroughARelayThatHasNotReplayedItsAdmission": {
		{"the gap exceeds the bound", 4, 4},
	},
	"TestQuorumWithCollectorsCommitsThroughOneRelay": {
		{"block_gap", 4, 4},
	},
	"TestRestartedValidatorVotesInTimeForASecondFault": {
		{"the gap exceeds the bound", 4, 4},
	},
	"TestSettlementContinuesWhenALinkBecomesVerySlow": {
		{"no payment settles", 4, 4},
	},
	"TestSlowValidatorsThatBecomeNeededKeepTheGapBound": {
		{"the gap exceeds the bound", 6, 6},
		{"a block is late before the fault", 6, 12},
	},
	"TestTransactionsSettleIfANeededValidatorBootsWithAWrongClock": {
		{"empty blocks commit", 4, 4},
	},
	"TestValidatorRejoinsOverALinkThatSufficesForVoting": {
		{"the validator stays behind", 3, 4},
		{"the validator lags before its restart", 1, 12},
	},
	"TestVerySlowLinkKeepsTheGapBound": {
		{"the throughput is too low", 2, 8},
	},
}
