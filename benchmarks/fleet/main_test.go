package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

func TestScenariosLeaveAnExactQuorumUnlessTheyEndIt(t *testing.T) {
	for name := range scenarios {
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
