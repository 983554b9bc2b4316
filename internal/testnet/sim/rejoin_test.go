package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// All of one region and a part of another restart, in a set whose votes go through collectors. A download
// takes two heights, so a validator that needs one for each height never reaches the network's.
func TestRestartedRegionVotesAlthoughDownloadsTakeLongerThanHeights(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		result := RunFleet(FleetOptions{
			Options: Options{Seed: t.seed, ValidatorCount: 36}, Fault: FleetKill, FailedCount: 11, RecordsRegions: true, Rate: 20,
			BlockInterval: 100 * time.Millisecond, DownloadDelay: 600 * time.Millisecond, OutageDuration: 3 * time.Second, LoadDuration: 8 * time.Second,
		})
		require.Nil(t, result.Violation)
		t.Logf("median %s, slowest %s, %d copies", result.RejoinMedian, result.RejoinMax, result.MaxCopyCount)

		requireLess(t, result.RejoinMax, 4*time.Second, "the last validator votes late")
	})
}
