// Package e2e tests the release binaries as real processes on loopback.
//
// A test starts from one of these:
//   - runScenario: a timed scenario under the history checker.
//   - startBackgroundLoad: the same checks, with faults that the test applies one by one.
//   - startNetwork: a network without load.
//   - createAgedNetwork: a network with a long history that one validator has missed.
//   - foundConsortium: a network whose membership changes.
package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

const (
	// waitTimeout only bounds a failing test; it is not a requirement on speed.
	waitTimeout  = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
	// fastBlockIntervalMs and fastActivationDelay keep the tests short.
	fastBlockIntervalMs = 250
	fastActivationDelay = 5
)

var testAccounts = loadgen.TraceHeader{Accounts: 1000, Assets: 2, InitialBalance: protocol.NewAmount(1_000_000)}

// releaseDirectory holds the binaries once buildReleases has run.
var releaseDirectory string

func TestMain(m *testing.M) {
	var err error
	if releaseDirectory, err = os.MkdirTemp("", "nerova-releases-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(releaseDirectory)
	m.Run()
}

// buildReleases builds the pinned releases from their commits, so a test that
// runs only earlier releases does not exercise the node of the working tree.
var buildReleases = sync.OnceValue(func() error {
	if output, err := exec.Command("../../scripts/build_releases.sh", releaseDirectory).CombinedOutput(); err != nil {
		return fmt.Errorf("build the releases: %w\n%s", err, output)
	}
	return nil
})

// newBuildCommand runs a compiler at the lowest priority, because the validators of
// concurrent tests are held to the 5 s bound on block gaps.
func newBuildCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "nice", append([]string{"-n", "19"}, arguments...)...)
}

// prepareDirectory builds the releases and returns a directory that is kept,
// with the nodes' logs, if the test fails.
func prepareDirectory(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("starts validator processes")
	}
	require.NoError(t, buildReleases())
	directory, err := os.MkdirTemp("", "nerova-e2e-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("logs and data are kept in %s", directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	return directory
}

func waitUntil(tb testing.TB, condition func() bool) {
	tb.Helper()
	require.Eventually(tb, condition, waitTimeout, pollInterval)
}

func newFastScenario(validatorCount, initialRelease int, events ...scenario.Event) *scenario.Scenario {
	plan := scenario.New(validatorCount, initialRelease)
	plan.BlockIntervalMs, plan.ActivationDelay, plan.Events = fastBlockIntervalMs, fastActivationDelay, events
	return plan
}

func newEvent(atMs int64, action scenario.Action, validators ...int) scenario.Event {
	return scenario.Event{AtMs: atMs, Action: action, Target: scenario.Target{Validators: validators}}
}

func newUpgrade(atMs int64, release int, validators ...int) scenario.Event {
	event := newEvent(atMs, scenario.Upgrade, validators...)
	event.Release = release
	return event
}

// newWorkload returns skewed transfers at a constant rate.
func newWorkload(nodeCount int, durationMs int64, rate float64) loadgen.Workload {
	return loadgen.Workload{
		Seed: 1, Header: testAccounts, NodeCount: nodeCount, AccountSkew: 1, NodeSkew: 0.5,
		Phases: []loadgen.Phase{{Name: "steady", DurationMs: durationMs, Rate: rate}},
	}
}

// writeTrace returns the path of a file with the trace of workload.
func writeTrace(t *testing.T, workload loadgen.Workload) string {
	t.Helper()
	trace, err := loadgen.GenerateTrace(workload)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "trace.jsonl")
	require.NoError(t, trace.WriteFile(path))
	return path
}

// writeLines returns the path of a file with the given lines.
func writeLines(t *testing.T, lines ...string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "lines")
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o600))
	return path
}

func writeScenario(t *testing.T, plan *scenario.Scenario) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.json")
	require.NoError(t, plan.Save(path))
	return path
}

// runResult holds the outputs of `nerova devnet run`.
type runResult struct {
	*devnet.Report
	directory string
	history   []loadgen.HistoryRecord
	exitErr   error
}

// executeScenario runs `nerova devnet run` and allows violations.
func executeScenario(t *testing.T, plan *scenario.Scenario, tracePath string, flags ...string) runResult {
	t.Helper()
	result := runResult{directory: prepareDirectory(t)}
	result.exitErr = newCommand(t, append([]string{
		"devnet", "run", "--trace", tracePath, "--scenario", writeScenario(t, plan),
		"--release-directory", releaseDirectory, "--directory", result.directory,
	}, flags...)...).Run()
	result.Report, result.history = readReport(t, result.directory), readHistory(t, result.directory)
	return result
}

func readHistory(t *testing.T, directory string) (history []loadgen.HistoryRecord) {
	t.Helper()
	for record, err := range loadgen.ReadHistory(filepath.Join(directory, devnet.HistoryFileName)) {
		require.NoError(t, err)
		history = append(history, record)
	}
	return history
}

// runScenario is executeScenario for a run that must keep every promise.
func runScenario(t *testing.T, plan *scenario.Scenario, tracePath string) runResult {
	t.Helper()
	result := executeScenario(t, plan, tracePath)
	require.Empty(t, result.Violations)
	require.NoError(t, result.exitErr)
	require.EqualValues(t, len(result.history), result.Checked.HistoryLines)
	return result
}

func readReport(t *testing.T, directory string) *devnet.Report {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(directory, devnet.ReportFileName))
	require.NoError(t, err)
	report := new(devnet.Report)
	require.NoError(t, json.Unmarshal(data, report))
	return report
}

// requireVoting requires that validator i ended the run voting on releases[i].
func requireVoting(t *testing.T, report *devnet.Report, releases ...int) {
	t.Helper()
	require.Len(t, report.Validators, len(releases))
	for index, validator := range report.Validators {
		require.Equal(t, "voting", validator.Status, "validator %d: %s", index, validator.Reason)
		require.Equal(t, releases[index], validator.Release, "validator %d", index)
	}
}

func requireAllVotingOnLatestRelease(t *testing.T, report *devnet.Report) {
	t.Helper()
	require.NotEmpty(t, report.Validators)
	requireVoting(t, report, slices.Repeat([]int{latestRelease}, len(report.Validators))...)
}

// startNetwork returns a network in which all validators vote. It ignores the
// times of plan's events: apply events with Network.ApplyEvent.
func startNetwork(t *testing.T, plan *scenario.Scenario) (*devnet.Network, *client.Client) {
	t.Helper()
	network, err := devnet.CreateNetwork(t.Context(), devnet.Specification{Scenario: plan, Accounts: testAccounts},
		devnet.Options{Directory: prepareDirectory(t), ReleaseDirectory: releaseDirectory})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, network.Close()) })
	require.NoError(t, network.Start())
	require.NoError(t, network.WaitUntilVoting(t.Context(), time.Now().Add(waitTimeout)))
	connection, err := network.NewClient()
	require.NoError(t, err)
	return network, connection
}
