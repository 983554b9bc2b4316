package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

// Each page is intact on one of the two validators, but each start needs a damaged one.
func TestValidatorsRecoverIfEveryReplayNeedsADamagedPage(t *testing.T) {
	t.Parallel()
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
