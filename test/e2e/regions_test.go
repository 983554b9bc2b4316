package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
)

// newScenarioBeforeActivation runs the latest release on a genesis of the previous version.
func newScenarioBeforeActivation(validatorCount int, events ...scenario.Event) *scenario.Scenario {
	plan := newFastScenario(validatorCount, previousRelease, events...)
	plan.InitialBinaries = map[int]string{}
	for index := range plan.Validators {
		plan.InitialBinaries[index] = plan.GetBinary(latestRelease)
	}
	return plan
}

// The network begins at version 5, so the runner proposes the regions after the activation.
func TestRunRecordsRegionsAndChangesTheIntervalInBothDirections(t *testing.T) {
	t.Parallel()
	plan := newScenarioBeforeActivation(4,
		scenario.Event{AtMs: 5000, Action: scenario.SetBlockInterval, BlockIntervalMs: 1000},
		scenario.Event{AtMs: 10_000, Action: scenario.SetBlockInterval, BlockIntervalMs: 100})
	plan.Regions = []string{"east", "west"}
	result := runScenario(t, plan, writeTrace(t, newWorkload(4, 18_000, 100)))

	require.Equal(t, map[loadgen.Outcome]uint64{loadgen.OutcomeSucceeded: uint64(len(result.history))}, result.Outcomes)
	require.Len(t, result.Enactments, 3)
	changes := slices.DeleteFunc(result.Enactments, func(enactment devnet.Enactment) bool { return enactment.BlockIntervalMs == 0 })
	computeMedianGapMs := func(firstHeight, lastHeight uint64) int64 {
		var gapsMs []int64
		for index, block := range result.Blocks[1:] {
			if block.Height > firstHeight && block.Height <= lastHeight {
				gapsMs = append(gapsMs, block.AtMs-result.Blocks[index].AtMs)
			}
		}
		require.NotEmpty(t, gapsMs)
		return slices.Sorted(slices.Values(gapsMs))[len(gapsMs)/2]
	}
	slowGapMs := computeMedianGapMs(changes[0].Height+1, changes[1].Height)
	require.Greater(t, slowGapMs, int64(700))
	require.Less(t, computeMedianGapMs(changes[1].Height+1, changes[1].Height+20), slowGapMs)
}
