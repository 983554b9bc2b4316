package main

import (
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
)

func TestDevnetRunNamesTheInvalidFlag(t *testing.T) {
	for flags, expected := range map[string]string{
		"--validators 0":                       "validators is 0",
		"--power 1,2":                          "power has 2 elements",
		"--power even":                         `expected "equal", "zipf"`,
		"--rolling-upgrade --duration 10s":     "needs at least 1m16s",
		"--bursts 4":                           "covers 4 bursts of 10s",
		"--reference-share 2":                  "reference share is 2",
		"--resign-share 0.1":                   "need a keyed share or a payment ID share above 0",
		"--restart-only":                       "--restart-only has no effect without --rolling-upgrade",
		"--steps 100:1s --rate 5":              "--rate has no effect with --steps",
		"--steps 100:1s,200":                   `step 2 is "200", expected a rate and a positive duration`,
		"--steps NaN:1s":                       `rate of phase "step 1" is NaN`,
		"--trace t --rate 5":                   "--rate has no effect with --trace",
		"--scenario s --validators 5":          "--validators has no effect with --scenario",
		"--start-time 1":                       "--start-time has no effect without --hosts",
		"--hosts h --machine-index 0 --seed 1": "--hosts requires --start-time",
		"--node-env GOGC":                      "expected NAME=value",
	} {
		var stderr strings.Builder
		directory := filepath.Join(t.TempDir(), "network")
		arguments := append([]string{"devnet", "run", "--directory", directory}, strings.Fields(flags)...)
		require.Equal(t, exitUsage, runCommandLine(t.Context(), arguments, io.Discard, &stderr), flags)
		require.Contains(t, stderr.String(), expected)
		require.NoDirExists(t, directory)
	}
}

func TestDevnetGenerateWritesBurstsAndARollingUpgrade(t *testing.T) {
	directory := t.TempDir()
	arguments := append([]string{"devnet", "generate", "--output-directory", directory}, strings.Fields(
		"--validators 150 --operators 60 --rolling-upgrade --duration 8m --rate 3 --bursts 2 --burst-duration 1m --burst-rate 10")...)
	require.Equal(t, exitSuccess, runCommandLine(t.Context(), arguments, io.Discard, t.Output()))

	plan, err := scenario.Load(filepath.Join(directory, "scenario.json"))
	require.NoError(t, err)
	require.Len(t, plan.Events, 120)
	trace, err := loadgen.OpenTrace(filepath.Join(directory, "trace.jsonl"))
	require.NoError(t, err)
	require.Equal(t, []loadgen.Phase{
		{Name: "steady 1", DurationMs: 90_000, Rate: 3}, {Name: "burst 1", DurationMs: 60_000, Rate: 10},
		{Name: "steady 2", DurationMs: 180_000, Rate: 3}, {Name: "burst 2", DurationMs: 60_000, Rate: 10},
		{Name: "steady 3", DurationMs: 90_000, Rate: 3},
	}, trace.Phases)
	require.Equal(t, exitUsage, runCommandLine(t.Context(), arguments, io.Discard, io.Discard), "existing files must not be replaced")
}

func TestDevnetGenerateWritesSteps(t *testing.T) {
	directory := t.TempDir()
	arguments := []string{"devnet", "generate", "--output-directory", directory, "--steps", "100:2s, 0:500ms, 1e3:1s"}
	require.Equal(t, exitSuccess, runCommandLine(t.Context(), arguments, io.Discard, t.Output()))
	trace, err := loadgen.OpenTrace(filepath.Join(directory, "trace.jsonl"))
	require.NoError(t, err)
	require.Equal(t, []loadgen.Phase{
		{Name: "step 1", DurationMs: 2000, Rate: 100}, {Name: "step 2", DurationMs: 500}, {Name: "step 3", DurationMs: 1000, Rate: 1000},
	}, trace.Phases)
	require.InDelta(t, 1200, trace.OperationCount, 250)
}

func TestDevnetRestartOnlyKeepsTheScheduleOfTheUpgrade(t *testing.T) {
	generateScenario := func(flags ...string) *scenario.Scenario {
		directory := t.TempDir()
		arguments := []string{"devnet", "generate", "--output-directory", directory, "--rolling-upgrade", "--duration=80s", "--rate=1"}
		require.Equal(t, exitSuccess, runCommandLine(t.Context(), append(arguments, flags...), io.Discard, t.Output()))
		plan, err := scenario.Load(filepath.Join(directory, "scenario.json"))
		require.NoError(t, err)
		return plan
	}
	expected := generateScenario("--seed=1")
	expected.InitialRelease = scenario.LatestRelease
	for index := range expected.Events {
		expected.Events[index].Release = scenario.LatestRelease
	}
	require.Equal(t, expected, generateScenario("--seed=1", "--restart-only"))
}
