package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

// getPinnedPath returns the binary of release 5.0. It requires prepareDirectory.
func getPinnedPath(t *testing.T) string {
	pinnedPath := getReleasePath(5) + "-pinned"
	if _, err := os.Stat(pinnedPath); err != nil {
		t.Skip("the git history lacks the commits of releases.toml")
	}
	return pinnedPath
}

func TestLatestReleaseVotesBesideBothBuildsOfRelease5(t *testing.T) {
	prepareDirectory(t)
	pinnedPath := getPinnedPath(t)
	run := startMixedRun(t, 4)
	switchToPinnedBuild := func(index int) {
		event := newUpgrade(0, 5, index)
		event.Binary = pinnedPath
		require.NoError(t, run.ApplyEvent(event))
		run.waitForMode(nodeinfo.ModeVoting, index)
		run.waitForBlocks(3)
	}
	switchToPinnedBuild(0)
	run.restartOnReleases(1, latestRelease)
	switchToPinnedBuild(2)
	run.waitForVersion(5)

	run.restartOnReleases(2, 5)

	// Each build opens the home of the other after a crash.
	run.recoverOnReleases(2, latestRelease)
	run.applyAction(scenario.Kill, 2)
	switchToPinnedBuild(2)

	backup := filepath.Join(t.TempDir(), "backup")
	output, err := exec.CommandContext(t.Context(), pinnedPath, "backup", "--home", run.getHome(2), backup).CombinedOutput()
	require.NoError(t, err, "%s", output)
	run.applyAction(scenario.Kill, 2)
	require.NoError(t, newCommand(t, "restore", "--home", run.getHome(2), backup).Run())
	run.restartOnReleases(2, latestRelease)

	run.requireVersion(5)
	requireVoting(t, run.requirePromisesAfterOutage().Report, 5, latestRelease, latestRelease)
}
