package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

func TestNodeRecoversFromPeersWithoutItsTokensAndBalancesFiles(t *testing.T) {
	t.Parallel()
	n := startTestNetwork(t, newFastScenario(4, latestRelease))
	n.applyAction(scenario.Kill, 0)
	home := n.getHome(0)
	n.editConfig(0, func(settings *config.Config) {
		settings.GenesisBalances, settings.API.TokensFile = filepath.Join(home, "lost.entries"), filepath.Join(home, "lost-tokens")
	})
	require.NoError(t, errors.Join(os.RemoveAll(config.DataDirectory(home)), os.Mkdir(config.DataDirectory(home), 0o700)))
	n.applyAction(scenario.Start, 0)
	n.waitForLogLine(0, "loaded a snapshot")
	n.waitForLogLine(0, "completed the restart handshake")
}
