package e2e

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/privilege"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/keyed"
)

// mountVolume mounts an empty volume of size, such as "64m", until the test ends.
func mountVolume(t *testing.T, directory, size string) {
	t.Helper()
	require.NoError(t, os.MkdirAll(directory, 0o700))
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "mode=700,size="+size); err != nil {
		t.Skipf("needs the permission to mount: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
}

// listFileSizes returns the size of every file below directory, and 0 for each directory.
func listFileSizes(t *testing.T, directory string) map[string]int64 {
	t.Helper()
	sizes := map[string]int64{}
	require.NoError(t, filepath.Walk(directory, func(path string, file fs.FileInfo, err error) error {
		if sizes[path] = 0; err == nil && !file.IsDir() {
			sizes[path] = file.Size()
		}
		return err
	}))
	return sizes
}

// startBackedUpValidator returns the only validator of a new network, and a backup of it.
func startBackedUpValidator(t *testing.T) (validator *member, backup string) {
	t.Helper()
	network, validators := foundConsortium(t, 1, latestRelease)
	settleTransfer(t, network.newClient(nil, validators...), protocol.Address{1})
	backup = filepath.Join(network.directory, "backup")
	validators[0].runCommand(0, "backup", backup)
	return validators[0], backup
}

// moveStateTo restarts a validator with its state on volume, beside a file of fillerSize bytes.
func (m *member) moveStateTo(volume string, fillerSize int64) {
	m.tb.Helper()
	m.stop()
	require.NoError(m.tb, exec.Command("mv", config.StateDirectory(m.home), volume).Run())
	require.NoError(m.tb, os.Symlink(filepath.Join(volume, "state"), config.StateDirectory(m.home)))
	require.NoError(m.tb, os.WriteFile(filepath.Join(volume, "filler"), make([]byte, fillerSize), 0o600))
	m.start(latestRelease)
	waitUntilCurrent("voting", m)
}

func TestLowSpaceFailsTheUpgradeCheckAndAdmitsEmergencyOperations(t *testing.T) {
	t.Parallel()
	network, validators := foundConsortium(t, 1, latestRelease)
	volume := filepath.Join(network.directory, "volume")
	mountVolume(t, volume, "64m")
	validators[0].moveStateTo(volume, 57<<20)
	output, err := captureCommand(t, "upgrade", "check", "--blocks", "1", "--allow-empty-blocks", "--home", validators[0].home)
	require.Error(t, err)
	require.Contains(t, output, "would refuse payments")

	connection, issuer := network.newClient(nil, validators...), loadgen.DeriveKey(0)
	for _, operation := range []protocol.Operation{
		account.Freeze{Holder: protocol.Address{1}, IsFrozen: true}, keyed.Cancel{Key: protocol.IdempotencyKey{Series: protocol.Series{1}}},
		account.NewDelegated(issuer.PublicKey().Address(), account.Pause{IsPaused: true}),
	} {
		transaction, err := connection.Sign(operation, issuer)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		_, err = connection.Submit(ctx, transaction)
		cancel()
		require.NoError(t, err, "%T", operation)
	}
	validators[0].waitForStatus(func(status *nerovav1.GetStatusResponse) bool { return status.GetStorage().GetIsRefusingPayments() })
}

func TestBackupLeavesSpaceForANodeInAnotherSubvolume(t *testing.T) {
	t.Parallel()
	volume := t.TempDir()
	const script = `truncate -s 128m "$0" && mkfs.btrfs -q --mixed "$0" && mount -o loop "$0" "$1" && btrfs subvolume create "$1/backups"`
	if output, err := exec.Command("sh", "-c", script, filepath.Join(t.TempDir(), "image"), volume).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a Btrfs volume: %s", output)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(volume, syscall.MNT_DETACH)) })
	_, validators := foundConsortium(t, 1, latestRelease)
	validators[0].moveStateTo(volume, 102<<20)
	require.NoError(t, exec.Command("sync", "--file-system", volume).Run())
	output, err := captureCommand(t, "backup", "--home", validators[0].home, filepath.Join(volume, "backups"))
	require.Error(t, err)
	require.Contains(t, output, "25.6 MiB must remain for the node")
}

func TestBackupLeavesSpaceForTheNode(t *testing.T) {
	t.Parallel()
	validator, _ := startBackedUpValidator(t)
	volume, smallVolume := filepath.Join(validator.directory, "volume"), filepath.Join(validator.directory, "small")
	mountVolume(t, volume, "64m")
	mountVolume(t, smallVolume, "16k")
	validator.moveStateTo(volume, 52<<20)

	for _, parent := range []string{volume, smallVolume} {
		output, err := captureCommand(t, "backup", "--home", validator.home, filepath.Join(parent, "backup"))
		require.Error(t, err)
		require.Contains(t, output, "not enough space")
		require.NoDirExists(t, filepath.Join(parent, "backup"))
	}
	settleTransfer(t, validator.newClient(nil, validator), protocol.Address{1})
}

func TestBackupIsWrittenInTheMountNamespaceOfTheCaller(t *testing.T) {
	t.Parallel()
	if output, err := exec.Command("unshare", "--mount", "true").CombinedOutput(); err != nil {
		t.Skipf("needs a mount namespace: %v: %s", err, output)
	}
	validator, _ := startBackedUpValidator(t)
	output, err := exec.Command("unshare", "--mount", "sh", "-ec", `mount -t tmpfs tmpfs "$2"; "$0" backup --home "$1" "$2"; "$0" verify --home "$2"`,
		getReleasePath(latestRelease), validator.home, t.TempDir()).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestBackupsPassBetweenThisReleaseAndThePreviousOne(t *testing.T) {
	t.Parallel()
	network, validators := foundConsortium(t, 1, latestRelease-1)
	for _, source := range []*member{validators[0], validators[0].startFollower("follower")} {
		backup := filepath.Join(network.directory, "backups", filepath.Base(source.home))
		source.runCommand(0, "backup", backup)
		output, err := exec.Command(getReleasePath(latestRelease-1), "verify", "--home", backup).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
}

func TestRestoreKeepsEachDirectoryOnItsVolume(t *testing.T) {
	t.Parallel()
	validator, backup := startBackedUpValidator(t)
	follower := validator.startFollower("follower")
	follower.stop()
	state, blocks, blocksVolume := config.StateDirectory(follower.home), config.BlocksDirectory(follower.home), filepath.Join(follower.home, "volume")
	mountVolume(t, state, "16k")
	mountVolume(t, blocksVolume, "2g")
	require.NoError(t, exec.Command("mv", blocks, blocksVolume).Run())
	require.NoError(t, os.Symlink(filepath.Join(blocksVolume, "blocks"), blocks))

	expected := listFileSizes(t, follower.home)
	follower.runCommand(1, "restore", backup)
	require.Equal(t, expected, listFileSizes(t, follower.home), "the state does not fit its volume")

	require.NoError(t, syscall.Mount("", state, "", syscall.MS_REMOUNT, "size=2g"))
	for range 2 {
		follower.runCommand(0, "restore", backup)
	}
	for _, store := range []string{state, filepath.Join(blocksVolume, "blocks")} {
		names, err := vfs.OS.List(filepath.Join(config.DataDirectory(backup), filepath.Base(store)))
		require.NoError(t, err)
		require.FileExists(t, filepath.Join(store, names[0]))
		previous, err := filepath.Glob(filepath.Join(store, "replaced.*", names[0]))
		require.NoError(t, err)
		require.NotEmpty(t, previous)
	}
	follower.runCommand(0, "verify")
	follower.start(latestRelease)
	waitUntilCurrent("following", follower)
}

func TestRootBacksUpAndRestoresTheHomeOfAServiceUser(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != privilege.RootUserID {
		t.Skip("needs root")
	}
	validator, _ := startBackedUpValidator(t)
	follower, privateBackup := validator.startFollower("follower"), t.TempDir()
	follower.stop()
	require.NoError(t, os.Chmod(follower.directory, 0o711))
	require.NoError(t, exec.Command("chown", "--recursive", "61234:61234", follower.home).Run())

	follower.start(latestRelease)
	waitUntilCurrent("following", follower)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", follower.process.ID()))
	require.NoError(t, err)
	require.Regexp(t, `Uid:(\t61234){4}\nGid:(\t61234){4}\n`, string(status), "the real and the saved IDs must change too")
	follower.runCommand(0, "backup", privateBackup)
	follower.stop()
	follower.runCommand(0, "restore", privateBackup)

	require.NoError(t, filepath.Walk(follower.home, func(path string, file fs.FileInfo, err error) error {
		require.NoError(t, err)
		require.Equal(t, 61234, privilege.GetOwner(file).UserID, path)
		return nil
	}))
	follower.start(latestRelease)
	waitUntilCurrent("following", follower)
}

func TestRepairDoesNotHaltTheNetwork(t *testing.T) {
	t.Parallel()
	network, validators := foundConsortium(t, 2, latestRelease)
	settleTransfer(t, network.newClient(nil, validators[0]), protocol.Address{1})

	output, err := captureCommand(t, "repair", "--home", validators[0].home)

	require.Error(t, err)
	require.Contains(t, output, "no quorum without it")
	require.NoFileExists(t, config.SnapshotRequestPath(validators[0].home))
}

func TestRepairOfEveryValidatorEndsUnattended(t *testing.T) {
	t.Parallel()
	network, validators := foundConsortium(t, 2, latestRelease)
	before := settleTransfer(t, network.newClient(nil, validators[0]), protocol.Address{1})
	for _, validator := range []*member{validators[1], validators[0]} {
		validator.stop()
		validator.runCommand(0, "repair")
	}
	for _, validator := range validators {
		validator.start(latestRelease)
	}

	waitUntilCurrent("voting", validators...)
	after := settleTransfer(t, network.newClient(nil, validators[1]), protocol.Address{1})
	require.Greater(t, after.Block.Header.Height, before.Block.Header.Height)
}

// An operator's shell has no "set -e". Both runbooks get the previous release, which lacks the network's version.
func TestRunbooksDoNotStopTheNodeAfterAFailedCheck(t *testing.T) {
	t.Parallel()
	network, validators := foundConsortium(t, 4, latestRelease)
	waitUntilAllLive(validators...)
	require.NoError(t, os.Symlink(validators[0].home, filepath.Join(network.directory, "alpha")))
	require.NoError(t, os.Symlink(getReleasePath(latestRelease), filepath.Join(network.directory, "nerova")))
	require.NoError(t, os.Symlink(getReleasePath(previousRelease), filepath.Join(network.directory, filepath.Base(getReleasePath(latestRelease)))))
	const prologue = "RESTART_FLAGS=--reserve-percent=0\nstop_node() { touch changed; }\nstart_node() { touch changed; }\n"
	for _, page := range []string{"runbooks/rollback.md", "runbooks/upgrade.md#1."} {
		shell := exec.CommandContext(t.Context(), "bash", "-c", prologue+extractShellBlocks(t, page))
		shell.Dir, shell.Env = network.directory, []string{"PATH=" + network.directory + ":" + releaseDirectory + ":" + os.Getenv("PATH")}

		output, err := shell.CombinedOutput()

		require.NoFileExists(t, filepath.Join(network.directory, "changed"), "%s: %s", page, output)
		require.Error(t, err, page)
		require.NotContains(t, string(output), "not found", page)
	}
}
