package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/synchronization/recovery"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

func TestValidatorsWithDifferentDamagedPagesRepairEachOther(t *testing.T) {
	t.Parallel()
	network, err := devnet.CreateNetwork(t.Context(), devnet.Specification{Scenario: newFastScenario(2, latestRelease), Accounts: manyBalances},
		devnet.Options{Directory: prepareDirectory(t), ReleaseDirectory: releaseDirectory})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, network.Close()) })
	n := &testNetwork{Network: network, t: t}
	for index := range 2 {
		directory := config.StateDirectory(n.getHome(index))
		pages, err := os.ReadFile(filepath.Join(directory, "pages"))
		require.NoError(t, err)
		pages[len(pages)/4096*(index+1)/3*4096+100] ^= 0xff
		require.NoError(t, os.WriteFile(filepath.Join(directory, "pages"), pages, 0o600))
		_, damage := state.Verify(vfs.OS, directory)
		require.ErrorIs(t, damage, state.ErrCorrupt)
		require.NoError(t, datadir.RequestSnapshot(n.getHome(index), recovery.CauseStateDamaged, damage.Error()))
		// With the balances, a validator could instead rebuild its state from genesis, after the
		// delay that TestRebuildDoesNotPreemptAMutualRepair requires.
		editConfig(t, n.getHome(index), func(settings *config.Config) { settings.GenesisBalances = "" })
	}
	require.NoError(t, n.Start())
	for index := range 2 {
		n.waitForLogLine(index, "loaded a snapshot")
	}
	n.applyAction(scenario.Kill, 0, 1)
	for index := range 2 {
		_, err := state.Verify(vfs.OS, config.StateDirectory(n.getHome(index)))
		require.NoError(t, err, "validator %d", index)
	}
}
