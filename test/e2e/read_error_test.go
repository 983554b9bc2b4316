package e2e

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

func TestNetworkResumesAfterATransientReadErrorOnEveryValidator(t *testing.T) {
	t.Parallel()
	n := createAgedNetwork(t, testAccounts)
	n.startWithoutLoad()
	for index := 1; index < 4; index++ {
		n.applyAction(scenario.Kill, index)
		_, err := node.PrepareRecovery(n.getHome(index), fmt.Errorf("read page 1: %w: %w", state.ErrCorrupt, syscall.EIO))
		require.NoError(t, err)
	}
	height := readStoredHeight(t, n.getHome(1))
	for index := 1; index < 4; index++ {
		n.applyAction(scenario.Start, index)
	}
	n.waitForHeight(height+3, 1)
}
