package e2e

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

// A file size limit simulates a full volume, which only root could create.
func TestFailedWriteStopsTheValidatorUntilItIsRestarted(t *testing.T) {
	t.Parallel()
	const target, maxFileSize = 3, 64 << 10
	run := startBackgroundLoad(t, newFastScenario(4, latestRelease))
	processID := run.PollStatuses(t.Context())[target].ProcessID
	require.NotZero(t, processID)
	require.NoError(t, unix.Prlimit(processID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxFileSize, Max: maxFileSize}, nil))

	waitForStatus(t, run.Network, target, func(status devnet.ValidatorStatus) bool { return status.Status == devnet.StatusCrashed })
	require.Regexp(t, regexp.QuoteMeta(config.DataDirectory(run.getHome(target)))+`/\S+: file too large`, string(run.readLog(target)))
	run.waitForBlocks(3)
	run.applyAction(scenario.Start, target)

	requireAllVotingOnLatestRelease(t, run.requirePromises(`^crash: validator 3 `).Report)
	require.Empty(t, run.findLogEntries(target, "signing record"), "the record covers every vote that was sent")
}
