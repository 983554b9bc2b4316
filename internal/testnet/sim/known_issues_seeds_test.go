package sim

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

// Each scenario runs in a subprocess, because its seed is a flag. journal/liveness-limits.md has the causes.
func TestScenariosPassOnOtherSeeds(t *testing.T) {
	if testing.Short() || *scenarioSeed != 0 {
		t.Skip("neither the race detector nor -scenario-seed changes the result")
	}
	const seedCount = 40
	executable, err := os.Executable()
	require.NoError(t, err)
	for _, scenario := range []struct {
		name            string
		failingSeed     int
		expectedMessage string
	}{
		{"TestAnotherProposerCommitsTheRoundAfterAFailedOne/abandon_outline", 22, "Should be zero"},
		{"TestApprovedBurnOfAFrozenBalanceSucceedsOnce", 20, "expected: 1"},
		{"TestBacklogOfAnOutageSettlesWithoutRefusals", 39, `is not less than "8s"`},
		{"TestBlocksAdaptToTheSlowLinkOfANeededValidator", 39, "heights still fail"},
		{"TestDelayedValidatorStopsAnsweringAndRecovers/release_2_clock_step_0s", 32, "at 35.000 s: runtime error"},
		{"TestDisputeInBareQuorumDoesNotRaiseTimeouts", 26, `is not less than "4.42s"`},
		{"TestEarlyTimeoutsEndNoRoundWhileAVoterHasNoOffer", 9, "Should be zero"},
		{"TestFaultyProposersAreSuspended/abandon_outline", 4, `is not less than "2s"`},
		{"TestFaultyProposersAreSuspended/forge_proposal", 13, `is not less than "2s"`},
		{"TestFaultyProposersAreSuspended/propose_late", 13, `is not less than "2s"`},
		{"TestFaultyProposersAreSuspended/propose_without_offer", 7, "expected: 2"},
		{"TestFaultyProposersDoNotShrinkTheBlocksOfOthers/abandon_outline", 38, `is not less than "10s"`},
		{"TestFaultyValidatorsSuspendNoCorrectOne/announce_early_to_next_proposer", 4, "withdrew their offers"},
		{"TestFirstTimeoutIncrementKeepsTheBound", 36, "expected: 0xffff"},
		{"TestFloodOfMoreThanABlockDisplacesNoPayment/3000", 1, `is not less than "1.7s"`},
		{"TestLateReplyWithForgottenPrecommitStopsVoting", 11, "nil pointer dereference"},
		{"TestMissingLinksCauseNoLinkStatesWhileEveryValidatorIsLinkedToAQuorum", 3, "Should be empty"},
		{"TestNetworkCommitsWhatASlowLinkCarries", 36, `is not greater than "7000"`},
		{"TestOneIncidentSuspendsNoCorrectProposer/longer_round_trip", 5, "is correct, but suspended"},
		{"TestOneIncidentSuspendsNoCorrectProposer/partitions_of_1.5s", 39, "is correct, but suspended"},
		{"TestReceiptsStayFastWhenLinksFailInFiveRegions/asia_from_europe_at_0s", 8, `is not less than "2.5s"`},
		{"TestSegmentThatEveryRelayWithholdsFailsNoRound", 34, "Should be zero"},
		{"TestSlowValidatorsThatBecomeNeededKeepTheGapBound", 1, `is not less than "2s"`},
		{"TestTimeoutsAdaptToTheDiskOfANeededValidator/1.5s", 2, "round 0 still fails"},
		{"TestVerySlowLinkKeepsTheGapBound", 36, `is not greater than "4000"`},
		{"TestWronglySignedCopiesDelayNoOriginal", 1, "left out a transaction"},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			var output []byte
			var runErr error
			// A change of the schedule can move the failure to another seed.
			for offset := 0; offset < seedCount && runErr == nil; offset++ {
				output, runErr = exec.CommandContext(t.Context(), executable, "-test.run=^"+scenario.name+"$",
					fmt.Sprintf("-scenario-seed=%d", (scenario.failingSeed+offset)%seedCount)).CombinedOutput()
			}
			knownissue.ExpectFailure(t, scenario.expectedMessage, func(t require.TestingT) {
				require.NoError(t, runErr, "%s", output)
			})
		})
	}
}
