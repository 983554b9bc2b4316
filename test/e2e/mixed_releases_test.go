package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/devnet/scenario"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// With three validators every certificate needs every vote. A release that
// rejects a peer's messages, or is fenced because it cannot read a signing
// record, therefore stops the chain instead of being outvoted.
func TestMixedReleasesUpgradeRollBackAndActivate(t *testing.T) {
	t.Parallel()
	run := startBackgroundLoad(t, newFastScenario(3, 1))
	replaceRelease := func(release, index int) {
		run.switchRelease(release, index)
		run.waitForBlocks(3)
	}
	requireVersion := func(expected uint32) {
		status := run.waitForUpgradeStatus(func(*nerovav1.GetUpgradeStatusResponse) bool { return true })
		require.Equal(t, expected, status.GetActiveVersion())
	}

	// Each release opens a disk from each other one: 1, 3, 2, 3, 1, 2, 1.
	replaceRelease(2, 1)
	for _, release := range []int{3, 2, 3} {
		replaceRelease(release, 2)
	}
	for _, release := range []int{1, 2, 1, 3} {
		run.applyAction(scenario.Kill, 2)
		replaceRelease(release, 2)
	}
	requireVersion(1)

	replaceRelease(2, 0)
	run.waitForVersion(2)
	replaceRelease(3, 1)
	run.applyAction(scenario.Kill, 2)
	replaceRelease(2, 2)
	requireVersion(2)

	run.switchRelease(3, 0, 2)
	run.waitForVersion(3)
	run.waitForBlocks(3)

	result := run.requirePromisesAfterOutage()
	requireVoting(t, result.Report, 3, 3, 3)
	require.Len(t, result.Activations, 2)
}
