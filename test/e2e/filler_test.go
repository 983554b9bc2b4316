package e2e

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

func TestRunWithFillerComparesWholeStateAndTimesRestarts(t *testing.T) {
	t.Parallel()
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

func TestRunContinuesOnAStateInAnotherDirectory(t *testing.T) {
	t.Parallel()
	directory, volume := prepareDirectory(t), t.TempDir()
	runTrace := func(flags ...string) (report devnet.Report) {
		command := newCommand(t, append([]string{
			"devnet", "run", "--json", "--directory", directory, "--validators", "1", "--accounts", "100", "--rate", "100", "--duration", "1s", "--block-interval-ms", "250",
		}, flags...)...)
		command.Stdout = nil
		output, err := command.Output()
		require.NoError(t, errors.Join(err, json.Unmarshal(output, &report)), "%s", output)
		require.Positive(t, report.Latency.Count)
		return report
	}
	first := runTrace("--filler-balances", "20000", "--state-directory", volume, "--skip-state-scan")
	require.Zero(t, first.Checked.StateHeight)
	require.Greater(t, state.GetFileSize(vfs.OS, volume), int64(20_000*49))
	require.Greater(t, runTrace("--continue", "--age-state").Checked.StateHeight, first.Validators[0].Height)
}
