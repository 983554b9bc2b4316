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
		{"TestFaultyProposersAreSuspended/abandon_outline", 4, `is not less than "2s"`},
		{"TestFaultyValidatorsSuspendNoCorrectOne/announce_early_to_next_proposer", 4, "withdrew their offers"},
		{"TestFloodOfMoreThanABlockDisplacesNoPayment/3000", 1, `is not less than "1.7s"`},
		{"TestMissingLinksCauseNoLinkStatesWhileEveryValidatorIsLinkedToAQuorum", 3, "Should be empty"},
		{"TestOneIncidentSuspendsNoCorrectProposer/longer_round_trip", 5, "is correct, but suspended"},
		{"TestSlowValidatorsThatBecomeNeededKeepTheGapBound", 1, `is not less than "2s"`},
		{"TestTimeoutsAdaptToTheDiskOfANeededValidator/1.5s", 2, "round 0 still fails"},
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
