package e2e

import (
	"testing"

	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

// The faulty validators are two of the three members of their region, and so own its lane in two terms of three.
func TestFaultyOwnersAndRelaysBreakNoPromise(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{faultEquivocatingOwner, faultCensoringOwner, faultJunkOwner, faultSelectiveOwner, faultWithholdingRelay} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			plan := newByzantineScenario(7, latestRelease, map[int]string{5: fault, 6: fault})
			plan.Regions, plan.RegionPolicy = []string{"east", "east", "east", "east", "west", "west", "west"}, scenario.RegionsRecorded
			run := startBackgroundLoad(t, plan)
			waitUntil(t, func() bool {
				return len(run.findLogEntries(5, injectionMessage))+len(run.findLogEntries(6, injectionMessage)) > 0
			})
			run.waitForBlocks(20)
			run.requirePromises()
		})
	}
}
