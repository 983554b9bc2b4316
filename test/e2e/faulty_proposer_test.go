package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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
	plan := newByzantineScenario(7, latestRelease, map[int]string{0: faultEmptyTurn, 4: faultEmptyTurn})
	plan.Regions = []string{"east", "west", "north", "south"}
	run := startCheckedRun(t, plan, writeTrace(t, newWorkload(plan.Validators, waitTimeout.Milliseconds(), 100)))
	run.waitForLogEntries(1, "the preferred proposers omit transactions", 1)
	run.waitForBlocks(20)
	run.requirePromises()
	require.True(t, slices.ContainsFunc(run.readHeaders(1), func(certified protocol.CertifiedHeader) bool {
		return certified.Certificate.Round == 1 && certified.Header.TransactionCount > 0
	}))
}
