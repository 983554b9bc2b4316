package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/testnet/devnet"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// Validator 0 has a link only to validator 1, so no peer tells it of enough low disks.
func TestCommittedSignalsPauseAndResumePaymentsDespiteMissingLinks(t *testing.T) {
	t.Parallel()
	const volumeSize, remainingSize = 64 << 20, 2 << 20
	cut := newLinkCut(0, 0, 2, 3)
	created, err := devnet.CreateNetwork(t.Context(), devnet.Specification{Scenario: newFastScenario(4, latestRelease, cut), Accounts: testAccounts},
		devnet.Options{Directory: prepareDirectory(t), ReleaseDirectory: releaseDirectory})
	require.NoError(t, err)
	network, lowIndexes := &agedNetwork{testNetwork: testNetwork{Network: created, t: t}}, []int{2, 3}
	for _, index := range lowIndexes {
		network.moveToSmallVolume(index, volumeSize)
	}
	require.NoError(t, network.ApplyEvent(cut))
	require.NoError(t, network.Start())
	network.startAlone(0)
	network.waitForBlocks(2)

	getFillerPath := func(index int) string { return filepath.Join(config.DataDirectory(network.getHome(index)), "filler") }
	for _, index := range lowIndexes {
		volume, err := vfs.GetVolume(config.DataDirectory(network.getHome(index)))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(getFillerPath(index), make([]byte, volume.AvailableSize-remainingSize), 0o600))
	}
	network.waitForStorage((*nerovav1.Storage).GetIsRefusingPayments, 0, 1)

	require.NoError(t, os.Remove(getFillerPath(3)))
	network.waitForStorage(func(storage *nerovav1.Storage) bool { return !storage.GetIsRefusingPayments() }, 0, 1, 3)
	settleTransfer(t, network.client, protocol.Address{1})
}
