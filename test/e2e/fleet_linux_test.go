package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
)

// fleetSetUpTime is the time between the launch of the machines and the trace.
const fleetSetUpTime = 10 * time.Second

// Each machine is a runner with its own loopback address. Machine 2 loses its
// runner and validators during the run, as in a power loss, and resumes.
func TestFleetResumesAMachineAndMergesOneReport(t *testing.T) {
	t.Parallel()
	directory := prepareDirectory(t)
	var hosts []string
	subnet := fmt.Sprintf("127.%d.%d", 1+rand.IntN(250), rand.IntN(250))
	for index, description := range []string{"validator east", "validator west", "validator west", "client east", "client west"} {
		hosts = append(hosts, fmt.Sprintf("%s.%d %s", subnet, index+1, description))
	}
	plan := newFastScenario(7, oldestRelease,
		newUpgrade(0, previousRelease, 2), newEvent(2000, scenario.Partition, 0), newEvent(4000, scenario.Heal, 0), newUpgrade(10_000, latestRelease, 5),
		newLinkCut(1000, 0, 1, 2))
	tracePath := writeTrace(t, newWorkload(7, 12_000, 200))
	startTime := time.Now().Add(fleetSetUpTime).Truncate(time.Second)
	sharedFlags := []string{
		"devnet", "run", "--hosts", writeLines(t, hosts...), "--scenario", writeScenario(t, plan), "--trace", tracePath,
		"--seed", "1", "--start-time", strconv.FormatInt(startTime.Unix(), 10), "--output-directory", directory,
	}
	getMachineDirectory := func(index int) string { return filepath.Join(directory, fmt.Sprintf("machine-%d", index)) }
	startMachine := func(index int) *exec.Cmd {
		command := newCommand(t, append(sharedFlags, "--machine-index", strconv.Itoa(index), "--directory", getMachineDirectory(index))...)
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
		return command
	}

	var machines []*exec.Cmd
	for index := range hosts {
		machines = append(machines, startMachine(index))
	}
	time.Sleep(time.Until(startTime.Add(6 * time.Second)))
	require.NoError(t, machines[2].Process.Kill())
	require.Error(t, machines[2].Wait())
	time.Sleep(2 * time.Second)
	machines[2] = startMachine(2)
	for index, machine := range machines {
		require.NoError(t, machine.Wait(), "machine %d", index)
	}

	require.NoError(t, newCommand(t, "devnet", "merge", directory).Run())
	report := readReport(t, directory)
	requireVoting(t, report, oldestRelease, oldestRelease, previousRelease, oldestRelease, oldestRelease, latestRelease, oldestRelease)
	trace, err := loadgen.OpenTrace(tracePath)
	require.NoError(t, err)
	require.Equal(t, map[loadgen.Outcome]uint64{loadgen.OutcomeSucceeded: trace.OperationCount}, report.Outcomes)
	require.Positive(t, report.Checked.StateHeight)
	for record, err := range loadgen.ReadHistory(filepath.Join(getMachineDirectory(3), devnet.HistoryFileName)) {
		require.NoError(t, err)
		require.Contains(t, []int{0, 3, 6}, record.Node, "the client in region east sent a line of region west")
	}

	require.NoError(t, os.Remove(filepath.Join(directory, "summary-1.json.gz")))
	require.Error(t, newCommand(t, "devnet", "merge", directory).Run())
	require.Equal(t, "machine 1: no summary was collected", readReport(t, directory).Violations[0].Message)
}
