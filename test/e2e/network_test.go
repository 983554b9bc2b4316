package e2e

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
)

// testNetwork is a network whose operations fail the test on an error.
type testNetwork struct {
	*devnet.Network
	t *testing.T
	// client is not the one that sends the load.
	client *client.Client
}

func (n *testNetwork) getHome(index int) string { return devnet.GetHomeDirectory(n.Directory, index) }

func (n *testNetwork) applyAction(action scenario.Action, indexes ...int) {
	n.t.Helper()
	require.NoError(n.t, n.ApplyEvent(newEvent(0, action, indexes...)))
}

// switchRelease upgrades or rolls back one validator at a time.
func (n *testNetwork) switchRelease(release int, indexes ...int) {
	n.t.Helper()
	for _, index := range indexes {
		require.NoError(n.t, n.ApplyEvent(newUpgrade(0, release, index)))
		n.waitForMode(nodeinfo.ModeVoting, index)
	}
}

func (n *testNetwork) waitForStatus(index int, isExpected func(*nerovav1.GetStatusResponse) bool) *nerovav1.GetStatusResponse {
	n.t.Helper()
	return waitForNodeStatus(n.t, n.client, index, isExpected)
}

func (n *testNetwork) getStatus(index int) *nerovav1.GetStatusResponse {
	n.t.Helper()
	return n.waitForStatus(index, func(*nerovav1.GetStatusResponse) bool { return true })
}

func (n *testNetwork) waitForMode(mode nodeinfo.Mode, index int) *nerovav1.GetStatusResponse {
	n.t.Helper()
	return n.waitForStatus(index, func(status *nerovav1.GetStatusResponse) bool { return status.GetMode() == string(mode) })
}

func (n *testNetwork) waitForVersion(version uint32) {
	n.t.Helper()
	n.waitForUpgradeStatus(func(status *nerovav1.GetUpgradeStatusResponse) bool { return status.GetActiveVersion() == version })
}

func (n *testNetwork) waitForBlocks(blockCount uint64) {
	n.t.Helper()
	height := n.getStatus(0).GetHeight() + blockCount
	n.waitForStatus(0, func(status *nerovav1.GetStatusResponse) bool { return status.GetHeight() >= height })
}

func (n *testNetwork) waitForUpgradeStatus(isExpected func(*nerovav1.GetUpgradeStatusResponse) bool) (status *nerovav1.GetUpgradeStatusResponse) {
	n.t.Helper()
	waitUntil(n.t, func() bool {
		var err error
		status, err = n.client.GetUpgradeStatus(n.t.Context())
		return err == nil && isExpected(status)
	})
	return status
}

// readUnverifiedBalance reads account 0 once without min_height, as a client without the SDK would.
func (n *testNetwork) readUnverifiedBalance(ctx context.Context, index int) (*nerovav1.GetBalanceResponse, error) {
	service := nerovav1connect.NewLedgerServiceClient(http.DefaultClient, n.ListEndpoints()[index])
	return service.GetBalance(ctx, &nerovav1.GetBalanceRequest{Address: loadgen.DeriveKey(0).PublicKey().Address().String()})
}

func (n *testNetwork) editConfig(index int, edit func(*config.Config)) {
	n.t.Helper()
	editConfig(n.t, n.getHome(index), edit)
}

// waitForNodeStatus returns the first status of an endpoint that isExpected accepts.
func waitForNodeStatus(t *testing.T, connection *client.Client, index int, isExpected func(*nerovav1.GetStatusResponse) bool) *nerovav1.GetStatusResponse {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		status, err := connection.GetStatus(t.Context(), index)
		if err == nil && isExpected(status) {
			return status
		}
		require.True(t, time.Now().Before(deadline), "node %d has status %v, error %v", index, status, err)
	}
}

func waitForStatus(t *testing.T, network *devnet.Network, index int, isExpected func(devnet.ValidatorStatus) bool) {
	t.Helper()
	waitUntil(t, func() bool { return isExpected(network.PollStatuses(t.Context())[index]) })
}

// waitForBlocks waits until validator 0 has committed blockCount more blocks.
func waitForBlocks(t *testing.T, network *devnet.Network, blockCount uint64) {
	t.Helper()
	height := network.PollStatuses(t.Context())[0].Height + blockCount
	waitForStatus(t, network, 0, func(status devnet.ValidatorStatus) bool { return status.Height >= height })
}

func requireConvergence(t *testing.T, network *devnet.Network) {
	t.Helper()
	statuses, err := network.WaitForConvergence(t.Context(), time.Now().Add(waitTimeout))
	require.NoError(t, err)
	for _, status := range statuses {
		require.Equal(t, "voting", status.Status, "%+v", status)
	}
}
