package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/knownissue"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

func isWaitingForSpace(status *nerovav1.GetStatusResponse) bool {
	return strings.Contains(status.GetReason(), "the disk is full")
}

func (n *agedNetwork) startAlone(index int) {
	n.t.Helper()
	n.applyAction(scenario.Start, index)
	var err error
	n.client, err = n.NewClient()
	require.NoError(n.t, err)
}

func TestFullValidatorFeedsTheArchivesThatItWaitsFor(t *testing.T) {
	t.Parallel()
	catchUpFromFullValidator(t, createAgedNetwork(t, testAccounts), func(status *nerovav1.GetStatusResponse) bool { return status.GetHeight() >= generatedBlockCount })
}

func TestFullValidatorServesUnarchivedBlocksToANewArchive(t *testing.T) {
	t.Parallel()
	network := createAgedNetwork(t, testAccounts)
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(network.getHome(1)), blocklog.Options{})
	require.NoError(t, err)
	require.NoError(t, log.Prune(log.Height(), config.UnarchivedDirectory(network.getHome(1))))
	require.Greater(t, log.EarliestHeight(), uint64(1))
	require.NoError(t, log.Close())
	var height atomic.Uint64
	catchUpFromFullValidator(t, network, func(status *nerovav1.GetStatusResponse) bool {
		height.Store(status.GetHeight())
		return status.GetHeight() >= generatedBlockCount || strings.Contains(status.GetReason(), "peers have pruned block 1")
	})
	knownissue.ExpectFailure(t, "the archive waits for a snapshot", func(t require.TestingT) {
		require.GreaterOrEqual(t, height.Load(), uint64(generatedBlockCount), "the archive waits for a snapshot")
	})
}

// catchUpFromFullValidator starts a new archive, and waits until its status satisfies hasEnded.
func catchUpFromFullValidator(t *testing.T, network *agedNetwork, hasEnded func(*nerovav1.GetStatusResponse) bool) {
	t.Helper()
	network.moveToSmallVolume(1, 0)
	network.startAlone(1)
	network.waitForStatus(1, isWaitingForSpace)
	archive := network.createFollower("archive", 1, "--archive")
	validatorSettings, err := config.Load(network.getHome(1))
	require.NoError(t, err)
	editConfig(t, archive.home, func(settings *config.Config) { settings.GenesisBalances = validatorSettings.GenesisBalances })
	archive.start(latestRelease)
	archive.waitForStatus(hasEnded)
}

func TestShortageThatFreeBytesDoNotShowKeepsTheAPIOpen(t *testing.T) {
	t.Parallel()
	for name, exhaustVolume := range map[string]func(network *agedNetwork) (directory string){
		"of inodes": func(network *agedNetwork) string {
			network.moveToSmallVolume(1, 512<<20)
			directory := config.DataDirectory(network.getHome(1))
			var volume syscall.Statfs_t
			require.NoError(network.t, syscall.Statfs(directory, &volume))
			remountVolume(network.t, directory, fmt.Sprint("nr_inodes=", volume.Files-volume.Ffree))
			return directory
		},
		"under the mark": func(network *agedNetwork) string {
			directory := filepath.Join(network.getHome(1), "marks")
			mountVolume(network.t, directory, "4k")
			network.editConfig(1, func(settings *config.Config) { settings.SigningMark = filepath.Join(directory, "signing.mark") })
			require.NoError(network.t, os.WriteFile(filepath.Join(directory, "filler"), []byte{0}, 0o600))
			return directory
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := createAgedNetwork(t, testAccounts)
			directory := exhaustVolume(network)
			network.startAlone(1)
			network.waitForLogLine(1, "recovering the data directory")
			time.Sleep(5 * time.Second)
			require.Equal(t, 1, network.countLogLines(1, "recovering the data directory"))
			network.waitForStatus(1, isWaitingForSpace)
			_, err := vfs.OS.LockDirectory(config.SignerDirectory(network.getHome(1)))
			require.ErrorIs(t, err, vfs.ErrLocked, "the waiting node has released its home")

			remountVolume(t, directory, "size=1g,nr_inodes=100000")
			network.waitForStatus(1, func(status *nerovav1.GetStatusResponse) bool { return status.GetHeight() >= generatedBlockCount })
		})
	}
}

func remountVolume(t *testing.T, directory, options string) {
	t.Helper()
	require.NoError(t, syscall.Mount("tmpfs", directory, "tmpfs", syscall.MS_REMOUNT, options))
}
