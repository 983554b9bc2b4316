package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// mixedRun has three validators, so every certificate needs every vote. A release that
// rejects a peer's messages, or is fenced because it cannot read a signing record,
// therefore stops the chain instead of being outvoted.
type mixedRun struct{ *checkedRun }

func startMixedRun(t *testing.T, initialRelease int) mixedRun {
	t.Parallel()
	return mixedRun{startBackgroundLoad(t, newFastScenario(3, initialRelease))}
}

// restartOnReleases stops a validator gracefully before each of releases.
func (r mixedRun) restartOnReleases(index int, releases ...int) {
	r.t.Helper()
	for _, release := range releases {
		r.switchRelease(release, index)
		r.waitForBlocks(3)
	}
}

// recoverOnReleases kills a validator before each of releases.
func (r mixedRun) recoverOnReleases(index int, releases ...int) {
	r.t.Helper()
	for _, release := range releases {
		r.applyAction(scenario.Kill, index)
		r.restartOnReleases(index, release)
	}
}

func (r mixedRun) requireVersion(expected uint32) {
	r.t.Helper()
	status := r.waitForUpgradeStatus(func(*nerovav1.GetUpgradeStatusResponse) bool { return true })
	require.Equal(r.t, expected, status.GetActiveVersion())
}

func TestMixedReleasesUpgradeRollBackAndActivate(t *testing.T) {
	run := startMixedRun(t, oldestRelease)
	run.restartOnReleases(1, previousRelease)
	run.restartOnReleases(2, latestRelease, previousRelease, latestRelease, oldestRelease, latestRelease)
	run.recoverOnReleases(2, oldestRelease, latestRelease, previousRelease, latestRelease)
	run.requireVersion(oldestRelease)

	run.restartOnReleases(0, latestRelease)
	run.waitForVersion(previousRelease)
	run.recoverOnReleases(2, previousRelease)
	run.restartOnReleases(1, latestRelease)
	run.requireVersion(previousRelease)

	run.switchRelease(latestRelease, 2)
	run.waitForVersion(latestRelease)
	run.waitForBlocks(3)

	result := run.requirePromisesAfterOutage()
	requireAllVotingOnLatestRelease(t, result.Report)
	require.Len(t, result.Activations, 2)
}

func TestMixedReleasesRunProtocolVersion1(t *testing.T) {
	t.Parallel()
	run := mixedRun{startBackgroundLoad(t, replaceRefusedReleases(t, newFastScenario(3, 1)))}
	run.restartOnReleases(1, 2)
	run.restartOnReleases(2, latestRelease, 1, latestRelease)
	run.recoverOnReleases(2, 1, latestRelease)
	run.requireVersion(1)

	run.restartOnReleases(0, latestRelease)
	run.waitForVersion(2)
	run.waitForBlocks(3)

	requireVoting(t, run.requirePromisesAfterOutage().Report, latestRelease, 2, latestRelease)
}

// homeFiles matches the optional files that the latest release writes before its version is active.
var homeFiles = []string{"signing.mark", "data/statements/*.positions"}

func TestMixedReleasesRollBackBesideEveryNewFile(t *testing.T) {
	const target = 2
	run := startMixedRun(t, previousRelease)
	home, backup := run.getHome(target), filepath.Join(t.TempDir(), "backup")
	runRelease := func(release int, arguments ...string) {
		output, err := exec.CommandContext(t.Context(), getReleasePath(release), append(arguments, "--home", home)...).CombinedOutput()
		require.NoError(t, err, "%v: %s", arguments, output)
	}
	waitForNewFiles := func() {
		for _, pattern := range homeFiles {
			require.Eventually(t, func() bool {
				paths, _ := filepath.Glob(filepath.Join(home, pattern)) // The patterns are valid.
				return len(paths) > 0
			}, waitTimeout, pollInterval, pattern)
		}
	}

	// The latest release rewrites config.toml, and a restore makes it write the whole state and log.
	run.editConfig(target, enableStatements)
	runRelease(latestRelease, "peer", "add", protocol.ChecksummedKey(protocol.GenerateKey().PublicKey()).String())
	run.restartOnReleases(1, latestRelease)
	run.restartOnReleases(target, latestRelease)
	runRelease(latestRelease, "backup", backup)
	run.applyAction(scenario.Kill, target)
	runRelease(latestRelease, "restore", backup)
	run.restartOnReleases(target, latestRelease, latestRelease)
	for _, rollBack := range []func(int, ...int){run.recoverOnReleases, run.restartOnReleases} {
		waitForNewFiles()
		runRelease(previousRelease, "upgrade", "check", "--blocks", "2")
		rollBack(target, previousRelease)
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			query := client.StatementQuery{Address: loadgen.DeriveKey(0).PublicKey().Address()}
			page, err := run.client.GetStatement(t.Context(), query, client.WithOnlyEndpoint(target))
			require.NoError(collect, err)
			require.NotEmpty(collect, page.Entries)
		}, waitTimeout, pollInterval)
		run.restartOnReleases(target, latestRelease, latestRelease)
	}

	requireVoting(t, run.requirePromisesAfterOutage().Report, previousRelease, latestRelease, latestRelease)
	runRelease(previousRelease, "verify")
}
