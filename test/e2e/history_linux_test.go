package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nerova.example/ledger/benchmarks/rejoin/fixture"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// moveToSmallVolume puts the data directory of a validator that has never run on a tmpfs that has availableSize bytes left.
func (n *agedNetwork) moveToSmallVolume(index int, availableSize int64) {
	t, home := n.t, n.getHome(index)
	t.Helper()
	directory, original := config.DataDirectory(home), filepath.Join(home, "original")
	require.NoError(t, errors.Join(os.Rename(directory, original), os.Mkdir(directory, 0o700)))
	err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=1g,huge=never")
	if errors.Is(err, fs.ErrPermission) {
		t.Skip("mounting a tmpfs needs root, or `unshare --map-root-user --mount go test`")
	}
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(n.Close(), unix.Unmount(directory, unix.MNT_DETACH))) })
	require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
	// A copied record would be fenced, because the chain has blocks.
	require.NoError(t, os.RemoveAll(config.SignerDirectory(home)))
	require.NoError(t, signer.CreateRecord(vfs.OS, config.SignerDirectory(home), n.Genesis.Validators[index].PublicKey))
	volume, err := vfs.GetVolume(directory)
	require.NoError(t, err)
	size := volume.TotalSize - volume.AvailableSize + availableSize
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", unix.MS_REMOUNT, fmt.Sprintf("size=%d", size)))
}

// createFollower returns a stopped follower of the validator at index and of its operator.
func (n *agedNetwork) createFollower(name string, index int, flags ...string) *member {
	n.t.Helper()
	c, validator := &consortium{tb: n.t, directory: n.Directory, genesis: n.Genesis}, n.Genesis.Validators[index]
	settings, err := config.Load(n.getHome(index))
	require.NoError(n.t, err)
	seed := fmt.Sprintf("%s@%s", validator.PublicKey, settings.Peer.ListenAddress)
	follower := c.createMember(name, validator.Operator, append(flags, "--from-snapshot", "--seed", seed)...)
	require.NoError(n.t, n.Genesis.Save(config.GenesisPath(follower.home)))
	output, err := captureCommand(n.t, "peer", "add", "--home", n.getHome(index), protocol.ChecksummedKey(follower.PublicKey).String())
	require.NoError(n.t, err, output)
	return follower
}

func (m *member) startFollowing() *member {
	m.tb.Helper()
	m.start(latestRelease)
	waitUntilCurrent("following", m)
	return m
}

func connectMembers(a, b *member) {
	a.runCommand(0, "peer", "add", b.getDescriptorPath())
	b.runCommand(0, "peer", "add", a.getDescriptorPath())
}

func (n *agedNetwork) waitForStorage(isExpected func(*nerovav1.Storage) bool, indexes ...int) {
	n.t.Helper()
	for _, index := range indexes {
		n.waitForStatus(index, func(status *nerovav1.GetStatusResponse) bool { return isExpected(status.GetStorage()) })
	}
}

// waitForCommits is waitForBlocks while the returning validator is stopped.
func (n *agedNetwork) waitForCommits(blockCount uint64) {
	n.t.Helper()
	height := n.getStatus(1).GetHeight() + blockCount
	n.waitForStatus(1, func(status *nerovav1.GetStatusResponse) bool { return status.GetHeight() >= height })
}

func TestArchivesEndPauseOfPaymentsAndSurviveLossOfOne(t *testing.T) {
	t.Parallel()
	network, validators := createNetworkWithHistory(t, testAccounts, 1500, 300<<10), []int{1, 2, 3}
	for _, index := range validators {
		network.moveToSmallVolume(index, 2<<20)
	}
	network.startWithoutLoad()
	stopLoad, err := fixture.StartLoad(t.Context(), network.Network, 300)
	require.NoError(t, err)
	archives := []*member{network.createFollower("archive-1", 1, "--archive").startFollowing(), network.createFollower("archive-2", 2, "--archive")}
	isPaused := func(s *nerovav1.Storage) bool {
		return s.GetIsRefusingPayments() && s.GetArchiveOperatorCount() == 1 && s.GetEarliestHeight() == 1
	}
	network.waitForStorage(isPaused, validators...)
	network.waitForCommits(8)
	network.waitForStorage(isPaused, validators...)
	headers := network.readHeaders(3)
	require.Zero(t, headers[len(headers)-1].Header.TransactionCount)
	output, err := captureCommand(t, "status", "--home", network.getHome(3))
	require.NoError(t, err)
	require.Regexp(t, `(?s)days without pruning.*new payments are refused.*1 of the 2 required operators`, output)
	output, err = captureCommand(t, "upgrade", "check", "--blocks", "1", "--allow-empty-blocks", "--home", network.getHome(3))
	require.Equal(t, err != nil, strings.Contains(output, "would refuse payments"), "the other two volumes suffice for the pause: %s", output)
	require.Contains(t, output, "1 of the 2 required operators")

	archives[1].startFollowing()
	network.waitForStorage(func(s *nerovav1.Storage) bool { return !s.GetIsRefusingPayments() && s.GetEarliestHeight() > 1 }, validators...)
	_, err = stopLoad()
	require.NoError(t, err)
	receipt := settleTransfer(t, network.client, network.Genesis.Validators[0].PublicKey.Address())
	for _, index := range validators {
		require.Zero(t, network.countLogLines(index, "no space left"))
	}

	// One new archive starts empty. The other is a follower that skipped the pruned blocks.
	archives[0].process.Kill()
	require.NoError(t, os.RemoveAll(config.DataDirectory(archives[0].home)))
	replacement, converted := network.createFollower("replacement", 1, "--archive"), network.createFollower("converted", 3)
	connectMembers(replacement, archives[1])
	replacement.start(latestRelease)
	converted.startFollowing().stop()
	require.Greater(t, openBlockLog(t, converted.home).EarliestHeight(), uint64(1))
	editConfig(t, converted.home, func(settings *config.Config) { settings.Sync.AllowSnapshots = false })
	connectMembers(converted, archives[1])
	converted.start(latestRelease)
	network.waitForStorage(func(s *nerovav1.Storage) bool {
		completeCount := 0
		for _, archive := range s.GetArchives() {
			if archive.GetEarliestHeight() == 1 && archive.GetHeight() >= receipt.Block.Header.Height {
				completeCount++
			}
		}
		return completeCount == 3
	}, 2)
	waitUntilCurrent("following", replacement, converted)
	network.waitForCommits(5)
	for _, archive := range []*member{replacement, converted} {
		archive.stop()
		summary, err := datadir.Verify(t.Context(), archive.home)
		require.NoError(t, err)
		require.Equal(t, [2]uint64{1, summary.Height}, [2]uint64{summary.EarliestHeight, summary.RecordCount})
		requireVerifiedByOldestRelease(t, archive.home)
	}
}

// Pruned files stay on the full volume until the archives have proven them.
func TestRestartOnFullVolumePrunesFirst(t *testing.T) {
	t.Parallel()
	network := restartOnFullVolumeBeforeArchives(t, config.History{RetainedBlocks: 350})
	network.waitForCommits(3)
	status := network.getStatus(returning)
	require.Greater(t, status.GetStorage().GetEarliestHeight(), uint64(1))
	require.GreaterOrEqual(t, status.GetHeight()-status.GetStorage().GetEarliestHeight()+1, uint64(350))
}

func TestRestartOnFullVolumeMovesBlocksToAnotherVolumeFirst(t *testing.T) {
	t.Parallel()
	archiveDirectory := t.TempDir() // Its cleanup must follow that of the network.
	network := createAgedNetwork(t, testAccounts)
	network.moveToSmallVolume(1, 0)
	network.editConfig(1, func(settings *config.Config) {
		settings.History = config.History{RetainedBlocks: 350, ArchiveDirectory: archiveDirectory}
	})
	network.startWithoutLoad()
	network.waitForMode(nodeinfo.ModeVoting, 1)
	network.waitForCommits(3)
	status := network.getStatus(1)
	require.Greater(t, status.GetStorage().GetEarliestHeight(), uint64(1))
	require.GreaterOrEqual(t, status.GetHeight()-status.GetStorage().GetEarliestHeight()+1, uint64(350))
}

func TestDefaultsOnFullVolumeWaitForArchives(t *testing.T) {
	t.Parallel()
	restartOnFullVolumeBeforeArchives(t, config.Default().History)
}

// restartOnFullVolumeBeforeArchives returns once the returning validator, which had to wait for space, votes.
func restartOnFullVolumeBeforeArchives(t *testing.T, history config.History) *agedNetwork {
	t.Helper()
	network := createAgedNetwork(t, testAccounts)
	network.editConfig(returning, func(settings *config.Config) { settings.History = history })
	for _, getDirectory := range []func(string) string{config.BlocksDirectory, config.StateDirectory} {
		directory := getDirectory(network.getHome(returning))
		require.NoError(t, errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(getDirectory(network.getHome(1))))))
	}
	network.moveToSmallVolume(returning, 0)
	network.startWithoutLoad()
	network.applyAction(scenario.Start, returning)
	network.waitForStatus(returning, func(status *nerovav1.GetStatusResponse) bool {
		return strings.Contains(status.GetReason(), "the disk is full") && (history.RetainedBlocks > 0 || status.GetStorage().GetEarliestHeight() == 1)
	})
	network.createFollower("archive-1", 1, "--archive").start(latestRelease)
	network.createFollower("archive-2", 2, "--archive").start(latestRelease)
	network.waitUntilVoting(returning)
	return network
}

func TestArchivesJoinANetworkWhoseEarlyBlocksAreLostAndRecoverThemFromABackup(t *testing.T) {
	t.Parallel()
	network, backup := createAgedNetwork(t, testAccounts), t.TempDir()
	require.NoError(t, os.CopyFS(config.DataDirectory(backup), os.DirFS(config.DataDirectory(network.getHome(1)))))
	require.NoError(t, network.Genesis.Save(config.GenesisPath(backup)))
	for index := 1; index < 4; index++ {
		network.editConfig(index, func(settings *config.Config) {
			settings.History = config.History{RetainedBlocks: 10, ArchiveDirectory: "old-blocks"} // No node serves that directory.
		})
	}
	network.startWithoutLoad()
	network.waitForStorage(func(s *nerovav1.Storage) bool { return s.GetEarliestHeight() > 1 }, 1, 2, 3)
	archive := network.createFollower("archive", 1, "--archive").startFollowing()
	network.waitForStorage(func(s *nerovav1.Storage) bool {
		return len(s.GetArchives()) == 1 && s.GetArchives()[0].GetEarliestHeight() > 1
	}, 3)

	restored := network.createFollower("restored", 2, "--archive")
	require.Contains(t, network.followRunbook("lost-history.md#3.", []string{"BACKUP=" + backup, "ARCHIVE=" + restored.home}, 2), "complete from height 1\n")
	connectMembers(restored.startFollowing(), archive)
	archive.waitForStatus(func(status *nerovav1.GetStatusResponse) bool { return status.GetStorage().GetEarliestHeight() == 1 })
}
