package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

func TestArchiveFollowsAfterItsOnlySeedHasLoadedASnapshot(t *testing.T) {
	t.Parallel()
	network := createAgedNetwork(t, testAccounts)
	archive := network.createFollower("archive", returning, "--archive")
	network.editConfig(returning, func(seed *config.Config) {
		editConfig(t, archive.home, func(settings *config.Config) { settings.GenesisBalances = seed.GenesisBalances })
		seed.GenesisBalances, seed.Sync.MinSnapshotGap = "", 1
	})
	require.NoError(t, os.RemoveAll(config.StateDirectory(network.getHome(returning))))
	copyFirstBlockFile(t, network, archive)
	network.startWithoutLoad()
	network.applyAction(scenario.Start, returning)
	network.waitUntilVoting(returning)

	archive.start(latestRelease)
	archive.waitForStatus(func(status *nerovav1.GetStatusResponse) bool {
		return status.GetHeight() > generatedBlockCount && status.GetStorage().GetEarliestHeight() == 1
	})
	network.waitForLogLine(returning, "backfilled blocks")
}

func TestArchiveBackfillsFromTheUnarchivedFilesOfItsSeed(t *testing.T) {
	t.Parallel()
	network := createAgedNetwork(t, testAccounts)
	network.editConfig(1, func(settings *config.Config) { settings.History.RetainedBlocks = 10 })
	network.startWithoutLoad()
	network.waitForStorage(func(s *nerovav1.Storage) bool { return s.GetEarliestHeight() > 1 }, 1)
	archive := network.createFollower("archive", 1, "--archive").startFollowing()
	archive.waitForStatus(func(status *nerovav1.GetStatusResponse) bool { return status.GetStorage().GetEarliestHeight() == 1 })
}

func TestArchiveCatchesUpFromTheUnarchivedFilesOfItsSeed(t *testing.T) {
	t.Parallel()
	network := createAgedNetwork(t, testAccounts)
	archive := network.createFollower("archive", 1, "--archive")
	copyFirstBlockFile(t, network, archive)
	archiveHeight := openBlockLog(t, archive.home).Height()
	network.editConfig(1, func(seed *config.Config) {
		editConfig(t, archive.home, func(settings *config.Config) { settings.GenesisBalances = seed.GenesisBalances })
		seed.History.RetainedBlocks = 10
	})
	network.startWithoutLoad()
	network.waitForStorage(func(s *nerovav1.Storage) bool { return s.GetEarliestHeight() > archiveHeight+1 }, 1)
	archive.startFollowing()
	archive.waitForStatus(func(status *nerovav1.GetStatusResponse) bool {
		return status.GetHeight() > generatedBlockCount && status.GetStorage().GetEarliestHeight() == 1
	})
}

func copyFirstBlockFile(t *testing.T, network *agedNetwork, archive *member) {
	t.Helper()
	firstPath := listBlockFiles(t, config.BlocksDirectory(network.getHome(1)))[0]
	contents, err := os.ReadFile(firstPath)
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(config.BlocksDirectory(archive.home), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(config.BlocksDirectory(archive.home), filepath.Base(firstPath)), contents, 0o600))
}
