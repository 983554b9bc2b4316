package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

func TestRunWithFillerComparesWholeStateAndTimesRestarts(t *testing.T) {
	plan, target := newFastScenario(4, latestRelease), scenario.Target{Validators: []int{0}}
	plan.Events = []scenario.Event{
		{AtMs: 1000, Action: scenario.Kill, Target: target},
		{AtMs: 1500, Action: scenario.Start, Target: target},
	}
	result := executeScenario(t, plan, writeTrace(t, newWorkload(4, 4000, 100)), "--filler-balances", "200000")

	require.Empty(t, result.Violations)
	require.Positive(t, result.Checked.StateHeight)
	stateDirectory := config.StateDirectory(devnet.GetHomeDirectory(result.directory, 0))
	require.Greater(t, state.GetFileSize(vfs.OS, stateDirectory), int64(200_000*49))
	restarts := result.Validators[0].Restarts
	require.Len(t, restarts, 1)
	require.True(t, restarts[0].WasKilled)
	require.Positive(t, restarts[0].VotingAfterMs)
	require.GreaterOrEqual(t, restarts[0].FirstVoteAfterMs, restarts[0].VotingAfterMs)
	require.Empty(t, result.Validators[1].Restarts)
}
