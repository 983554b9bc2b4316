package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Seven validators without regions have four collectors at each height.
func TestFaultyCollectorsStopNoBlock(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{faultWithheldBundles, faultSlowBundles, faultJunkBundles} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			plan := newByzantineScenario(7, latestRelease, map[int]string{5: fault, 6: fault})
			for index := range 5 {
				plan.InitialBinaries[index] = faultCorrectBundles
			}
			run := startBackgroundLoad(t, plan)
			for _, index := range plan.Byzantine {
				run.waitForLogEntries(index, injectionMessage, 60)
			}
			require.Zero(t, run.getStatus(0).GetEvidenceCount())
			run.requirePromises()
		})
	}
}
