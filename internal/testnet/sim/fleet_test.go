package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runSmallFleet keeps the fault of seed for 10 s, and the load for 5 s more.
func runSmallFleet(t *testing.T, fault FleetFault, seed uint64, previousReleasePercent int) FleetResult {
	t.Helper()
	result := RunFleet(FleetOptions{
		Options: Options{Seed: seed, ValidatorCount: 13}, Fault: fault, Rate: 50, PreviousReleasePercent: previousReleasePercent,
		BlockInterval: time.Second, OutageDuration: 10 * time.Second, LoadDuration: 15 * time.Second, FailoverDelay: 500 * time.Millisecond,
	})
	require.Nil(t, result.Violation)
	require.Zero(t, result.RefusedCount)
	return result
}

func TestSlowDiskDelaysAnExactQuorumByFourSyncs(t *testing.T) {
	require.Greater(t, runSmallFleet(t, FleetSlow, 2, 0).MaxBlockGap, 4*300*time.Millisecond)
}
