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

// The link carries the batches or the blocks, which take 500 kbit/s, but not both.
func TestRestartedValidatorRejoinsOverALinkThatOnlySufficesForBlocks(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		result := RunFleet(FleetOptions{
			Options: Options{Seed: t.seed, ValidatorCount: 7}, Fault: FleetKill, FailedCount: 1, RecordsRegions: true, Rate: 300,
			BitRate: 900_000, BlockInterval: time.Second, OutageDuration: 8 * time.Second, LoadDuration: 70 * time.Second,
		})
		require.Nil(t, result.Violation)
		t.Logf("rejoined after %s", result.RejoinMax)

		requireLess(t, result.RejoinMax, 55*time.Second, "the validator does not vote under load")
	})
}
