package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/knownissue"
)

// stopAndDamageBothStates leaves each page intact on one of two validators, but each start needs a damaged one.
func stopAndDamageBothStates(t *testing.T) *testNetwork {
	t.Helper()
	const pageSize = 4096
	n := startTestNetwork(t, newFastScenario(2, latestRelease))
	n.waitForHeight(3, 0, 1)
	n.applyAction(scenario.Kill, 0, 1)
	for index := range 2 {
		path := filepath.Join(config.StateDirectory(n.getHome(index)), "pages")
		pages, err := os.ReadFile(path)
		require.NoError(t, err)
		for offset := index*pageSize + 100; offset < len(pages); offset += 2 * pageSize {
			pages[offset] ^= 0xff
		}
		require.NoError(t, os.WriteFile(path, pages, 0o600))
	}
	return n
}

func TestValidatorsRecoverIfEveryReplayNeedsADamagedPage(t *testing.T) {
	t.Parallel()
	n := stopAndDamageBothStates(t)
	n.applyAction(scenario.Start, 0, 1)
	height := n.waitForMode(nodeinfo.ModeVoting, 0).GetHeight()
	n.waitForHeight(height+3, 0, 1)
	const message = "rebuilt the state from genesis"
	require.NotEmpty(t, append(n.findLogEntries(0, message), n.findLogEntries(1, message)...))
	for index := range 2 {
		leftovers, err := filepath.Glob(config.StateDirectory(n.getHome(index)) + ".*")
		require.NoError(t, err)
		require.Empty(t, leftovers)
	}
}

func TestRebuildIsRepeatedAfterARestartAndAFailure(t *testing.T) {
	t.Parallel()
	n := startTestNetwork(t, newFastScenario(1, latestRelease))
	n.waitForHeight(3, 0)
	n.applyAction(scenario.Kill, 0)
	require.NoError(t, os.WriteFile(filepath.Join(config.StateDirectory(n.getHome(0)), "manifest"), []byte("damaged"), 0o600))
	var balancesPath string
	linkPath := filepath.Join(t.TempDir(), "balances")
	editConfig(t, n.getHome(0), func(settings *config.Config) {
		balancesPath, settings.GenesisBalances = settings.GenesisBalances, linkPath
	})
	countFailures := func() int { return len(n.findLogEntries(0, "cannot rebuild the state from genesis")) }
	startAndWaitForFailure := func() {
		previousCount := countFailures()
		n.applyAction(scenario.Start, 0)
		require.Eventually(t, func() bool { return countFailures() > previousCount }, time.Minute, pollInterval, "no rebuild starts")
	}
	startAndWaitForFailure()
	n.applyAction(scenario.Kill, 0)
	startAndWaitForFailure()
	require.NoError(t, os.Symlink(balancesPath, linkPath))
	n.waitForHeight(n.waitForMode(nodeinfo.ModeVoting, 0).GetHeight()+3, 0)
}

func TestDamagedValidatorsRecoverWithoutTheGenesisBalances(t *testing.T) {
	t.Parallel()
	// A node that can run on its damaged state resumes after at most 20 s.
	const recoveryTimeout = 25 * time.Second
	n := stopAndDamageBothStates(t)
	for index := range 2 {
		editConfig(t, n.getHome(index), func(settings *config.Config) { settings.GenesisBalances = "" })
	}
	n.applyAction(scenario.Start, 0, 1)
	for index := range 2 {
		n.waitForLogLine(index, "cannot rebuild the state from genesis")
	}
	knownissue.ExpectFailure(t, "no validator recovers", func(t require.TestingT) {
		require.Eventually(t, func() bool {
			return len(n.findLogEntries(0, "loaded a snapshot"))+len(n.findLogEntries(1, "loaded a snapshot")) > 0
		}, recoveryTimeout, pollInterval, "no validator recovers")
	})
}
