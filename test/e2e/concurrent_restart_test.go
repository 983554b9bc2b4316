package e2e

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/upgrade"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const noReservationWarning = "nothing was reserved"

// listReservationAges returns the age in block time of each key's last reservation, in ascending order.
// A command ends at its approval, so that reservation is the approved one. The highest head of members dates them.
func listReservationAges(t *testing.T, network *consortium, members []*member) []time.Duration {
	t.Helper()
	var head protocol.Header
	var ledger *client.Client
	for _, node := range members {
		nodeClient := network.newClient(nil, node)
		checkpoint, err := nodeClient.GetCheckpoint(t.Context())
		require.NoError(t, err)
		if checkpoint.Header.Height > head.Height {
			head, ledger = checkpoint.Header, nodeClient
		}
	}
	ages := map[protocol.PublicKey]time.Duration{}
	for block, err := range ledger.StreamBlocks(t.Context(), client.BlockRange{From: 1, To: head.Height}) {
		require.NoError(t, err)
		for _, transaction := range block.Transactions {
			if transaction.Format().Kind == protocol.KindSignal && protocol.ReadSignal(codec.NewReader(transaction.Payload())).Counter == 0 {
				ages[transaction.Signer(0)] = time.Duration(head.TimeMs-block.Header.TimeMs) * time.Millisecond
			}
		}
	}
	return slices.Sorted(maps.Values(ages))
}

// At most two of seven equal operators may stop, so the third waits until a reservation has expired.
func TestThreeOperatorsAreNotToldToRestartAtOnce(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 7, latestRelease, setSlowBlocks)
	waitUntilAllLive(founders...)
	var group sync.WaitGroup
	for _, founder := range founders[:3] {
		group.Go(func() {
			output, err := captureCommand(t, "upgrade", "can-restart", "--wait", "--home", founder.home)
			assert.NoError(t, err, output)
			assert.NotContains(t, output, noReservationWarning)
		})
	}
	group.Wait()
	ages := listReservationAges(t, network, founders[:3])
	require.Len(t, ages, 3)
	require.Greater(t, ages[2]-ages[0], upgrade.ReservationLifetime, "three approved reservations overlap")
}

func TestOperatorWithoutAVotingKeyRespectsReservations(t *testing.T) {
	t.Parallel()
	network, founders := foundConsortium(t, 7, latestRelease, setSlowBlocks)
	waitUntilAllLive(founders...)
	require.NoError(t, os.Remove(config.KeyPath(founders[2].home)))
	for _, founder := range founders[:3] {
		founder.captureStreams(0, "upgrade", "can-restart", "--wait")
	}
	ages := listReservationAges(t, network, founders[:3])
	require.Len(t, ages, 2)
	require.Greater(t, ages[1], upgrade.ReservationLifetime, "both reservations are still valid")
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
