package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/testnet/devnet/ports"
	"nerova.example/ledger/internal/testnet/devnet/process"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

const (
	latestRelease   = scenario.LatestRelease
	previousRelease = latestRelease - 1
	// oldestRelease is the earliest that must vote beside latestRelease.
	oldestRelease = latestRelease - 2
	// lastFrozenVersion is the highest that a network other than a devnet activates.
	lastFrozenVersion = release.LastFrozenVersion
)

const (
	exitCodeRefused           = 3
	exitCodeTransactionFailed = 4
	exitCodeNoAnswer          = 5
)

func getReleasePath(number int) string {
	return filepath.Join(releaseDirectory, fmt.Sprintf("nerova-%d", number))
}

// newCommand returns a command of the latest release, which is killed when the test ends.
func newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(t.Context(), getReleasePath(latestRelease), arguments...)
	command.Stdout, command.Stderr = t.Output(), t.Output()
	return command
}

// captureCommand returns both output streams of a command of the latest release.
func captureCommand(t *testing.T, arguments ...string) (string, error) {
	t.Helper()
	command := newCommand(t, arguments...)
	command.Stdout, command.Stderr = nil, nil
	output, err := command.CombinedOutput()
	return string(output), err
}

func reserveAddresses(tb testing.TB) (first, second string) {
	tb.Helper()
	block, err := ports.Reserve(0)
	require.NoError(tb, err)
	tb.Cleanup(block.Release)
	return fmt.Sprintf("127.0.0.1:%d", block.Base+1), fmt.Sprintf("127.0.0.1:%d", block.Base+2)
}

// startNodeProcess runs a node outside a devnet.Network until the test ends.
func startNodeProcess(tb testing.TB, releaseNumber int, home, logPath string) *process.Process {
	tb.Helper()
	return startNodeBinary(tb, getReleasePath(releaseNumber), home, logPath)
}

func startNodeBinary(tb testing.TB, binaryPath, home, logPath string) *process.Process {
	tb.Helper()
	started, err := process.Start(process.Command{Path: binaryPath, Arguments: []string{"node", "--home", home}, LogPath: logPath})
	require.NoError(tb, err)
	tb.Cleanup(started.Kill)
	return started
}
