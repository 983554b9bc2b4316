package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

func TestFaultyProposerLosesItsTurns(t *testing.T) {
	t.Parallel()
	// A first suspension lasts 64 heights among four validators. An unsuspended
	// one has no turn in quietHeightCount heights with a probability of 0.001%.
	const faultyIndex, quietHeightCount = 3, 40
	for _, fault := range []string{faultSlowTurn, faultEmptyTurn} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			plan := newByzantineScenario(4, latestRelease, map[int]string{faultyIndex: fault})
			run := startCheckedRun(t, plan, writeTrace(t, newWorkload(plan.Validators, waitTimeout.Milliseconds(), 200)))
			status := run.waitForStatus(0, func(status *nerovav1.GetStatusResponse) bool { return len(status.GetSuspensions()) > 0 })
			require.Equal(t, run.getStatus(faultyIndex).GetPublicKey(), status.GetSuspensions()[0].GetPublicKey())
			run.waitForBlocks(2*quietHeightCount + 10)
			run.requirePromises()

			// A late proposal commits nothing, so only the log of its proposer shows that turn.
			lateTurns := run.findLogEntries(faultyIndex, "injected a fault")
			var lastTurnHeight, longestGap uint64
			for _, certified := range run.readHeaders(0) {
				header := certified.Header
				if header.ProposerIndex == faultyIndex || slices.ContainsFunc(lateTurns, func(entry logEntry) bool { return entry.Height == header.Height }) {
					lastTurnHeight = header.Height
				} else {
					longestGap = max(longestGap, header.Height-lastTurnHeight)
				}
			}
			require.Positive(t, lastTurnHeight)
			require.GreaterOrEqual(t, longestGap, uint64(quietHeightCount))
		})
	}
}

// Validators 0 and 4 are the first preferred region. They omit the reports against them too.
func TestStandbyCommitsWhatThePreferredRegionOmits(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(7, latestRelease)
	plan.Regions, plan.Byzantine = []string{"east", "west", "north", "south"}, []int{0, 4}
	run := startCheckedRun(t, plan, writeTrace(t, newWorkload(plan.Validators, waitTimeout.Milliseconds(), 100)))
	// A restarted validator reports nothing for 60 s, so the reports stay below half of the power. Otherwise
	// any failed round would commit them, and the suspensions would end the omissions before anyone detects them.
	run.waitForBlocks(1)
	run.switchRelease(latestRelease, 1, 2, 3)
	for _, index := range plan.Byzantine {
		upgrade := newUpgrade(0, latestRelease, index)
		upgrade.Binary = faultEmptyTurn
		require.NoError(t, run.ApplyEvent(upgrade))
		run.waitForMode(nodeinfo.ModeVoting, index)
	}

	// Each validator has its own samples, and one that joins the timeouts of a third of the power logs nothing.
	isDetectedAt := func(height uint64) bool {
		return slices.ContainsFunc([]int{1, 2, 3, 5, 6}, func(index int) bool {
			entries := run.findLogEntries(index, "the preferred proposers omit transactions")
			return slices.ContainsFunc(entries, func(entry logEntry) bool { return entry.Height == height })
		})
	}
	waitUntil(t, func() bool {
		return slices.ContainsFunc(run.readHeaders(1), func(certified protocol.CertifiedHeader) bool {
			return certified.Certificate.Round == 1 && certified.Header.TransactionCount > 0 && isDetectedAt(certified.Header.Height)
		})
	})
	run.waitForBlocks(20)
	run.requirePromises()
}
