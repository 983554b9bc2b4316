package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
)

func requireEveryPaymentSettled(t *testing.T, result runResult) {
	t.Helper()
	require.Equal(t, map[loadgen.Outcome]uint64{loadgen.OutcomeSucceeded: uint64(len(result.history))}, result.Outcomes)
}

// countTakeovers returns how often the logs of a validator's two nodes show that one became active for reason.
func countTakeovers(t *testing.T, directory string, validatorIndex int, reason string) (count int) {
	for _, home := range []string{devnet.GetHomeDirectory(directory, validatorIndex), devnet.GetStandbyDirectory(directory, validatorIndex)} {
		log, err := os.ReadFile(filepath.Join(home, devnet.LogFileName))
		require.NoError(t, err)
		count += strings.Count(string(log), `"reason":"`+reason+`"`)
	}
	return count
}

// The simulator bounds the missed votes, which here depend on the load of the machine.
func TestEveryValidatorUpgradesThroughItsStandby(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(4, previousRelease)
	for index := range plan.Validators {
		event := newEvent(int64(500+2000*index), scenario.Promote, index)
		event.Release = latestRelease
		plan.Standbys, plan.Events = append(plan.Standbys, index), append(plan.Events, event)
	}
	run := startCheckedRun(t, plan, writeTrace(t, newWorkload(4, waitTimeout.Milliseconds(), 100)))
	run.waitForVersion(latestRelease)
	run.waitForBlocks(24)
	result := run.requirePromises()

	requireEveryPaymentSettled(t, result)
	require.EqualValues(t, latestRelease, result.Blocks[len(result.Blocks)-1].ProtocolVersion)
	for index, validator := range result.Validators {
		require.Equal(t, "voting", validator.Status)
		require.Equal(t, 1, countTakeovers(t, result.directory, index, "it was promoted"))
	}
}

// The network needs the pair, because the fourth validator is down. The second runs release 5.
func TestPairOutlastsItsFaultsBesideRelease5(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(4, previousRelease,
		newEvent(500, scenario.SaveDisk, 0), newEvent(1000, scenario.RestoreDisk, 0), newEvent(6000, scenario.Kill, 3),
		newEvent(7000, scenario.Kill, 0), newEvent(9000, scenario.Start, 0), newEvent(10_000, scenario.Promote, 0),
		newEvent(13_000, scenario.Pause, 0), newEvent(17_000, scenario.Resume, 0), newEvent(18_000, scenario.Start, 3),
		newEvent(19_000, scenario.Partition, 0), newEvent(21_000, scenario.Heal, 0))
	plan.Standbys, plan.InitialBinaries = []int{0}, map[int]string{2: plan.GetBinary(latestRelease)}
	result := runScenario(t, plan, writeTrace(t, newWorkload(4, 22_000, 100)))

	requireEveryPaymentSettled(t, result)
	require.Equal(t, "voting", result.Validators[0].Status)
	require.Equal(t, 1, countTakeovers(t, result.directory, 0, "it was promoted"))
}
