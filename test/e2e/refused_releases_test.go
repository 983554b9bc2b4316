package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
)

func TestPeersBeforeRelease4AreRefusedUntilTheyAreUpgraded(t *testing.T) {
	t.Parallel()
	prepareDirectory(t)
	getPinnedPath(t)
	for release := 1; release < oldestRelease; release++ {
		t.Run(fmt.Sprint("release ", release), func(t *testing.T) {
			t.Parallel()
			const upgraded = 3
			n := startTestNetwork(t, newFastScenario(4, release))
			require.NoError(t, n.ApplyEvent(newUpgrade(0, latestRelease, upgraded)))
			waitUntil(t, func() bool {
				return slices.ContainsFunc(n.findLogEntries(upgraded, "peer handshake failed"), func(entry logEntry) bool {
					return strings.Contains(entry.Error, "peer runs a release before 4")
				})
			})
			n.waitForBlocks(5)
			status := n.getStatus(upgraded)
			require.EqualValues(t, nodeinfo.ModeStarting, status.GetMode())
			for _, peer := range status.GetPeers() {
				require.False(t, peer.GetIsConnected())
			}
			output, err := captureCommand(t, "backup", "--home", n.getHome(0), t.TempDir())
			require.Error(t, err)
			require.Contains(t, output, "release before 4")

			n.switchRelease(previousRelease, 0, 1, 2)
			n.waitForVersion(previousRelease)
			requireConvergence(t, n.Network)
			n.waitForMode(nodeinfo.ModeVoting, upgraded)
		})
	}
}
