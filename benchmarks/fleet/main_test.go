package main

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

func TestScenariosLeaveAnExactQuorumUnlessTheyEndIt(t *testing.T) {
	for name := range scenarios {
		if name == "restarts" {
			continue
		}
		plan, expectedCount := scenario.New(150, scenario.LatestRelease), 49
		if name == "quorum-loss" {
			expectedCount = 50
		}
		require.NoError(t, addFaults(plan, name, 7, 20))

		faulty := plan.Byzantine
		for _, event := range plan.Events {
			if event.Action == scenario.Kill || event.Action == scenario.Pause || event.Action == scenario.Partition {
				faulty = plan.ResolveTarget(event.Target)
			}
		}
		require.Len(t, faulty, expectedCount, name)
	}
}

func TestRestartsScenarioRestartsEachValidatorOnce(t *testing.T) {
	plan := scenario.New(150, scenario.LatestRelease)
	plan.Operators = 60
	require.NoError(t, addFaults(plan, "restarts", 7, 20))

	var restarted []int
	for _, event := range plan.Events {
		if event.Action == scenario.Upgrade {
			restarted = append(restarted, plan.ResolveTarget(event.Target)...)
		}
	}
	require.Len(t, restarted, 150)
	slices.Sort(restarted)
	require.Len(t, slices.Compact(restarted), 150)
}

func TestMixKeepsEachOperatorOnOneRelease(t *testing.T) {
	plan := scenario.New(5, 3)
	plan.Operators, plan.InitialBinaries = 3, map[int]string{4: "slow-disk-5"}
	mixReleases(plan, []int{3, 4, 5})
	require.Equal(t, map[int]string{0: "nerova-3", 1: "nerova-4", 2: "nerova-5", 3: "nerova-3", 4: "slow-disk-5"}, plan.InitialBinaries)
}
