package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// These limits state that a failed round or a slow link multiplies neither bytes nor work. Without
// a fault, a validator of runLoadedFleet sends 200 bytes for each transfer, and executes it once.
const (
	loadedFleetRate     = 1000
	maxBytesPerTransfer = 250
	// maxExecutionsPerTransfer lets a failed round repeat the execution of one block.
	maxExecutionsPerTransfer = 1.5
)

// runLoadedFleet runs 16 validators at loadedFleetRate through 20 s of the fault of options.
func runLoadedFleet(t *seededTest, options FleetOptions) FleetResult {
	t.Helper()
	options.Options, options.Rate = Options{Seed: t.seed, ValidatorCount: 16}, loadedFleetRate
	options.BlockInterval, options.OutageDuration, options.LoadDuration = time.Second, 20*time.Second, 20*time.Second
	result := RunFleet(options)
	require.Nil(t, result.Violation)
	t.Logf("%.0f tx/s, p99 %s, accepted p99 %s, gap %s, %d failed rounds, %.0f bytes and %.2f executions for each transfer",
		result.Goodput, result.FaultP99, result.AcceptedP99, result.MaxBlockGap, result.FaultRoundCount, result.BytesPerTransfer, result.ExecutionsPerTransfer)
	return result
}

func requireNoRepeatedWork(t *seededTest, result FleetResult) {
	t.Helper()
	require.Less(t, result.BytesPerTransfer, float64(maxBytesPerTransfer), "transfers are sent again")
	require.Less(t, result.ExecutionsPerTransfer, maxExecutionsPerTransfer, "transfers are executed again")
}

// The load needs 1.6 Mbit/s, which is two thirds of each link.
func TestNarrowLinksCarryALoadThatFitsThem(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		result := runLoadedFleet(t, FleetOptions{Fault: FleetNarrow, BitRate: 2_400_000})
		require.Greater(t, result.Goodput, 0.9*loadedFleetRate, "the goodput collapses")
		require.Less(t, result.FaultP99, maxBlockGap, "p99 exceeds the limit")
		require.LessOrEqual(t, result.MaxBlockGap, maxBlockGap, "no payment settles")
		requireNoRepeatedWork(t, result)
	})
}

// A transfer comes to need 1.5 ms of CPU time, so the slowest machines have the capacity for about 650 a second.
func TestGoodputStaysNearTheCapacityUnderCPUOverload(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		result := runLoadedFleet(t, FleetOptions{Fault: FleetOverload, CostFactor: 60})
		require.Greater(t, result.Goodput, 0.5*loadedFleetRate, "the goodput collapses")
		require.LessOrEqual(t, result.MaxBlockGap, maxBlockGap, "no payment settles")
		requireNoRepeatedWork(t, result)
	})
}

func TestFailedRoundsMultiplyNeitherBytesNorExecutions(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		result := runLoadedFleet(t, FleetOptions{Fault: FleetFailedRounds})
		require.GreaterOrEqual(t, result.FaultRoundCount, 4)
		require.Greater(t, result.Goodput, 0.8*loadedFleetRate)
		requireNoRepeatedWork(t, result)
	})
}
