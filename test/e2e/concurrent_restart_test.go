package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/upgrade"
)

const noReservationWarning = "nothing was reserved"

// At most two of seven equal operators may stop, so the third waits until a reservation has expired.
func TestThreeOperatorsAreNotToldToRestartAtOnce(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 7, latestRelease, setSlowBlocks)
	waitUntilAllLive(founders...)
	checkpoint, err := network.newClient(nil, founders[0]).GetCheckpoint(t.Context())
	require.NoError(t, err)
	var group sync.WaitGroup
	for _, founder := range founders[:3] {
		group.Go(func() {
			output, err := captureCommand(t, "upgrade", "can-restart", "--wait", "--home", founder.home)
			assert.NoError(t, err, output)
			assert.NotContains(t, output, noReservationWarning)
		})
	}
	group.Wait()
	require.Greater(t, time.Since(time.UnixMilli(int64(checkpoint.Header.TimeMs))), upgrade.ReservationLifetime)
}

func TestOperatorWithoutAVotingKeyRespectsReservations(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 7, latestRelease, setSlowBlocks)
	waitUntilAllLive(founders...)
	checkpoint, err := network.newClient(nil, founders[0]).GetCheckpoint(t.Context())
	require.NoError(t, err)
	require.NoError(t, os.Remove(config.KeyPath(founders[2].home)))
	for _, founder := range founders[:3] {
		founder.captureStreams(0, "upgrade", "can-restart", "--wait")
	}
	require.Greater(t, time.Since(time.UnixMilli(int64(checkpoint.Header.TimeMs))), upgrade.ReservationLifetime)
}

func TestCanRestartAnswersWithoutAReservation(t *testing.T) {
	t.Parallel()
	_, founders := foundConsortium(t, 7, latestRelease, setSlowBlocks)
	waitUntilAllLive(founders...)
	for _, founder := range founders[:3] {
		// A validator that misses a height causes a refusal of another kind.
		require.Eventually(t, func() bool {
			output, err := captureCommand(t, "upgrade", "can-restart", "--home", founder.home)
			return !assert.NotContains(t, output, "reserved") || err == nil
		}, waitTimeout, pollInterval)
	}

	node, tokenPath := founders[0], filepath.Join(t.TempDir(), "monitor.token")
	requireWarning := func(arguments ...string) {
		_, warnings := node.captureStreams(0, slices.Concat([]string{"upgrade", "can-restart", "--wait"}, arguments)...)
		require.Equal(t, 1, strings.Count(warnings, noReservationWarning), warnings)
	}
	token, _ := node.captureStreams(0, "token", "create", "--scope", "monitor", "monitoring")
	require.NoError(t, os.WriteFile(tokenPath, []byte(token), 0o600))
	requireWarning(founders[1].Operator)
	requireWarning("--token-file", tokenPath)
	require.NoError(t, os.Remove(config.KeyPath(node.home)))
	requireWarning()
}
