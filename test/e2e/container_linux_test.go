package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/devnet/process"
	"nerova.example/ledger/protocol"
)

// containerScript runs a command as docs/installation.md lays out a container: as a user without
// privileges, on a read-only home of root with a writable data volume. $0 is the home.
const containerScript = `mount --bind -o ro "$0" "$0"
mount --bind "$0-data" "$0/data"
exec setpriv --reuid 61234 --regid 61234 --groups 61235 --no-new-privs "$@" --home "$0"`

// convertToContainerLayout gives the files the owners and modes of a Kubernetes pod with an fsGroup.
const convertToContainerLayout = `cp "$1" "$0-nerova"
chmod 711 "$0/.."
cd "$0"
rm signing.mark
mv data "$0-data"
mkdir data
chown -R 0:61235 .
chmod -R u=rX,g=rX,o= .
chown -R 61234:61235 "$0-data"
chmod -R g+rwX "$0-data"`

// The only validator cannot pass a fence, so it votes only if no start looks like a restore.
func TestValidatorRunsWithAReadOnlyHomeAndOneDataVolume(t *testing.T) {
	t.Parallel()
	if output, err := exec.Command("unshare", "--mount", "setpriv", "--reuid", "61234", "true").CombinedOutput(); err != nil {
		t.Skipf("needs root and a mount namespace: %v: %s", err, output)
	}
	network, validators := foundConsortium(t, 1, latestRelease)
	validator := validators[0]
	validator.stop()
	output, err := exec.Command("sh", "-ec", convertToContainerLayout, validator.home, getReleasePath(latestRelease)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	buildArguments := func(arguments ...string) []string {
		return append([]string{"--mount", "sh", "-ec", containerScript, validator.home, validator.home + "-nerova"}, arguments...)
	}
	runInContainer := func(arguments ...string) {
		output, err := exec.Command("unshare", buildArguments(arguments...)...).CombinedOutput()
		require.NoError(t, err, "%v: %s", arguments, output)
	}

	backup := filepath.Join(config.DataDirectory(validator.home), "backup")
	for range 2 {
		validator.process, err = process.Start(process.Command{Path: "unshare", Arguments: buildArguments("node"), LogPath: validator.home + ".log"})
		require.NoError(t, err)
		t.Cleanup(validator.process.Kill)
		waitUntilCurrent("voting", validator)
		settleTransfer(t, network.newClient(nil, validator), protocol.Address{1})
		runInContainer("upgrade", "check", "--blocks", "1", "--allow-empty-blocks")
		runInContainer("status")
		runInContainer("backup", backup)
		validator.process.Kill()
		runInContainer("verify")
		require.NoError(t, os.RemoveAll(filepath.Join(validator.home+"-data", "backup")))
	}
}
