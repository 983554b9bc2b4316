package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/knownissue"
)

// Each page is intact on one of the two validators, but each start needs a damaged one.
func TestValidatorsRecoverIfEveryReplayNeedsADamagedPage(t *testing.T) {
	t.Parallel()
	// A node that can run on its damaged state resumes after at most 20 s.
	const pageSize, recoveryTimeout = 4096, 25 * time.Second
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
	for index := range 2 {
		n.waitForLogLine(index, "loading a snapshot")
	}
	knownissue.ExpectFailure(t, "no validator recovers", func(t require.TestingT) {
		require.Eventually(t, func() bool {
			return len(n.findLogEntries(0, "loaded a snapshot"))+len(n.findLogEntries(1, "loaded a snapshot")) > 0
		}, recoveryTimeout, pollInterval, "no validator recovers")
	})
}
