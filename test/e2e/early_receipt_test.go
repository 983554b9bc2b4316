package e2e

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
)

// A receipt leaves before its block is in the node's log. A slow log widens that interval.
func newSlowLogScenario(validatorCount int) *scenario.Scenario {
	plan := newFastScenario(validatorCount, latestRelease)
	plan.Binaries = map[int]string{latestRelease: faultSlowBlockLog}
	return plan
}

func TestReceiptSurvivesKillOfAllValidatorsBeforeAnyStoresItsBlock(t *testing.T) {
	t.Parallel()
	prepareFaultyBuild(t)
	network, connection := startNetwork(t, newSlowLogScenario(4))
	for wasStored, deadline := true, time.Now().Add(waitTimeout); wasStored; {
		require.True(t, time.Now().Before(deadline), "no kill preceded the block log")
		transaction, err := connection.Sign(validTransfer, senderKey)
		require.NoError(t, err)
		expected, err := connection.Submit(t.Context(), transaction)
		require.NoError(t, err)
		require.NoError(t, network.ApplyEvent(newEvent(0, scenario.Kill, 0, 1, 2, 3)))
		wasStored = slices.ContainsFunc([]int{0, 1, 2, 3}, func(index int) bool {
			return readStoredHeight(t, devnet.GetHomeDirectory(network.Directory, index)) >= expected.Block.Header.Height
		})
		require.NoError(t, network.ApplyEvent(newEvent(0, scenario.Start, 0, 1, 2, 3)))

		actual, err := connection.WaitForReceipt(t.Context(), transaction.ID())

		require.NoError(t, err)
		require.Equal(t, expected.Block.Header, actual.Block.Header)
	}
}

// The SDK would repeat the second transfer, so this test uses the plain API.
func TestAccountCanSpendAsSoonAsItsCreditIsAcknowledged(t *testing.T) {
	t.Parallel()
	prepareFaultyBuild(t)
	network, connection := startNetwork(t, newSlowLogScenario(1))
	service := nerovav1connect.NewLedgerServiceClient(http.DefaultClient, network.ListEndpoints()[0])
	key := senderKey
	for range 4 {
		nextKey := protocol.GenerateKey()
		transaction, err := connection.Sign(protocol.Transfer{To: nextKey.PublicKey().Address(), Amount: protocol.NewAmount(1)}, key)
		require.NoError(t, err)
		_, err = service.Submit(t.Context(), &nerovav1.SubmitRequest{Transaction: transaction.Bytes()})
		require.NoError(t, err)
		key = nextKey
	}
	balance, err := service.GetBalance(t.Context(), &nerovav1.GetBalanceRequest{Address: key.PublicKey().Address().String()})
	require.NoError(t, err)
	require.Equal(t, "1", balance.GetAmount())
}
