package e2e

import (
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/devnet"
)

// runningDevnet is a `nerova devnet up` process with its JSON output.
type runningDevnet struct {
	command    *exec.Cmd
	Validators []struct {
		devnet.ValidatorStatus
		Endpoint  string `json:"endpoint"`
		ProcessID int    `json:"process_id"`
	} `json:"validators"`
	TransferCommand string `json:"transfer_command"`
	DashboardURL    string `json:"dashboard_url"`
	GenesisHash     string `json:"genesis_hash"`
}

func startDevnetUp(t *testing.T, directory string, flags ...string) *runningDevnet {
	t.Helper()
	return startDevnetCommand(t, newCommand(t, append([]string{"devnet", "up", "--json", "--directory", directory}, flags...)...))
}

func startDevnetCommand(t *testing.T, command *exec.Cmd) *runningDevnet {
	t.Helper()
	up := &runningDevnet{command: command}
	up.command.Stdout = nil
	output, err := up.command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, up.command.Start())
	t.Cleanup(func() { _ = up.command.Wait() })
	require.NoError(t, json.NewDecoder(output).Decode(up))
	return up
}

func (up *runningDevnet) requireTransfer(t *testing.T) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "sh", "-c", up.TransferCommand).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "succeeded")
}

func TestUpPrintsAWorkingTransferAndLeavesNoProcess(t *testing.T) {
	t.Parallel()
	directory := prepareDirectory(t)
	up := startDevnetUp(t, directory, "--validators", "2", "--block-interval-ms", "250")
	up.requireTransfer(t)
	require.Error(t, newCommand(t, "devnet", "up", "--directory", directory).Run(), "a second runner must not open the directory")

	require.NoError(t, up.command.Process.Kill())
	for _, validator := range up.Validators {
		waitUntil(t, func() bool {
			entry, err := procfs.NewProc(validator.ProcessID)
			if err != nil {
				return true
			}
			stat, err := entry.Stat()
			return err == nil && stat.State == "Z"
		})
	}
}

func TestUpRestartsEachValidatorOnItsLastRelease(t *testing.T) {
	t.Parallel()
	result := runScenario(t, newFastScenario(4, previousRelease, newUpgrade(0, latestRelease, 1)), writeTrace(t, newWorkload(4, 1000, 50)))
	first := startDevnetUp(t, result.directory)
	require.NoError(t, first.command.Process.Signal(os.Interrupt))
	require.NoError(t, first.command.Wait())

	// Another program now has a port of validator 0, so that validator must move.
	if listener, err := net.Listen("tcp", strings.TrimPrefix(first.Validators[0].Endpoint, "http://")); err == nil {
		defer listener.Close()
	}
	second := startDevnetUp(t, result.directory, "--validators", "4")
	require.NotEqual(t, first.Validators[0].Endpoint, second.Validators[0].Endpoint)
	for index, expectedRelease := range []int{previousRelease, latestRelease, previousRelease, previousRelease} {
		validator := second.Validators[index]
		require.Equal(t, expectedRelease, validator.Release)
		require.Equal(t, "voting", validator.Status)
		require.Greater(t, validator.Height, result.Validators[index].Height)
	}
	second.requireTransfer(t)
	require.NoError(t, second.command.Process.Signal(os.Interrupt))
	require.NoError(t, second.command.Wait())
}
