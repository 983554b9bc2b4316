package e2e

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

func readStateFormat(t *testing.T, home string) uint32 {
	t.Helper()
	manifest, err := os.ReadFile(filepath.Join(config.StateDirectory(home), "manifest"))
	require.NoError(t, err)
	return binary.BigEndian.Uint32(manifest)
}

// hasOverlayPage follows the format in docs/specification/disk-formats.md.
func hasOverlayPage(home string) bool {
	pages, _ := os.ReadFile(filepath.Join(config.StateDirectory(home), "pages"))
	for page := range slices.Chunk(pages, 4096) {
		if _, isValid := checksum.Strip(page); isValid && page[4] == 0 {
			return true
		}
	}
	return false
}

func TestStateFormatChangesWithVersion5AndSurvivesKills(t *testing.T) {
	t.Parallel()
	const validatorCount, oldRelease, newRelease = 4, 4, latestRelease
	workload := newWorkload(validatorCount, waitTimeout.Milliseconds(), backgroundRate)
	workload.Header.Accounts, workload.AccountSkew = 50_000, 0
	run := startCheckedRun(t, newFastScenario(validatorCount, oldRelease), writeTrace(t, workload))

	run.switchRelease(newRelease, 0)
	run.waitForBlocks(4)
	run.switchRelease(oldRelease, 0)
	require.EqualValues(t, 2, readStateFormat(t, run.getHome(0)))

	run.switchRelease(newRelease, 0, 1, 2, 3)
	for index := range validatorCount {
		require.Eventually(t, func() bool { return hasOverlayPage(run.getHome(index)) }, waitTimeout, 100*time.Millisecond)
	}
	random := rand.New(rand.NewPCG(1, 0))
	for count := 1; count <= validatorCount; count++ {
		targets := random.Perm(validatorCount)[:count]
		run.applyAction(scenario.Kill, targets...)
		run.applyAction(scenario.Start, targets...)
		run.waitForBlocks(2)
	}
	requireAllVotingOnLatestRelease(t, run.requirePromisesAfterOutage().Report)
	for index := range validatorCount {
		require.EqualValues(t, 3, readStateFormat(t, run.getHome(index)))
	}
}
