package devnet

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

var testMachines = []Machine{
	{"127.0.0.1", RoleValidator, "east"}, {"127.0.0.1", RoleValidator, "west"}, {"127.0.0.2", RoleValidator, "north"},
	{"127.0.0.1", RoleClient, "east"}, {"127.0.0.3", RoleClient, "east"}, {"127.0.0.4", RoleClient, "west"},
}

func TestLoadHosts(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hosts")
	require.NoError(t, os.WriteFile(path, []byte("\uFEFF# fleet\r\na\tValidator East # first\r\n\r\nb, client\r\n"), 0o600))
	machines, err := LoadHosts(path)
	require.NoError(t, err)
	require.Equal(t, []Machine{{"a", RoleValidator, "east"}, {"b", RoleClient, ""}}, machines)

	require.NoError(t, os.WriteFile(path, []byte("a validator\nb server\n"), 0o600))
	_, err = LoadHosts(path)
	require.ErrorContains(t, err, `line 2 is "b server"`)
}

func TestFleetGivesEachLineToOneClientOfItsRegion(t *testing.T) {
	const validatorCount = 7
	validators, barriers := (&Fleet{Machines: testMachines, BasePort: 7500}).assignLocations(validatorCount)
	addresses := map[string]bool{}
	for _, location := range slices.Concat(validators, barriers) {
		addresses[location.formatAddress(0)] = true
	}
	require.Len(t, addresses, validatorCount+len(testMachines))

	require.Equal(t, 4, (&Fleet{Machines: testMachines, MachineIndex: 5}).selectBlockSource(validators))

	expectedClients := [][]int{{3, 4}, {5}, {3, 4, 5}}
	for node := range validatorCount {
		var senders []int
		for line := range uint64(6) {
			for index := range testMachines {
				if (&Fleet{Machines: testMachines, MachineIndex: index}).newLineSelector(validators)(line, node) {
					senders = append(senders, index)
				}
			}
			require.Len(t, senders, int(line)+1)
		}
		slices.Sort(senders)
		require.Equal(t, expectedClients[node%3], slices.Compact(senders))
	}
}

// newTestSpecification names the test binary as the release, because no test here starts it.
func newTestSpecification(t *testing.T) Specification {
	t.Helper()
	executable, err := os.Executable()
	require.NoError(t, err)
	plan := scenario.New(4, 1)
	plan.Binaries = map[int]string{1: executable}
	return Specification{Scenario: plan, Seed: 1, Accounts: loadgen.TraceHeader{Accounts: 10, Assets: 5, InitialBalance: protocol.NewAmount(7)}}
}

func createClosedNetwork(t *testing.T, specification Specification, fleet *Fleet) *Network {
	t.Helper()
	network, err := CreateNetwork(t.Context(), specification, Options{Directory: t.TempDir(), Fleet: fleet})
	require.NoError(t, err)
	require.NoError(t, network.Close())
	return network
}

func TestMachinesDeriveTheSameGenesisAndCertificate(t *testing.T) {
	startTime := time.Now()
	contents := map[string]bool{}
	for index := range testMachines {
		network := createClosedNetwork(t, newTestSpecification(t), &Fleet{Machines: testMachines, MachineIndex: index, StartTime: startTime, BasePort: 7500})
		for _, name := range []string{"genesis.json", "api.crt"} {
			content, err := os.ReadFile(filepath.Join(network.Directory, name))
			require.NoError(t, err)
			contents[string(content)] = true
		}
	}
	require.Len(t, contents, 2)
}

func TestCreateNetworkRefusesBeforeWriting(t *testing.T) {
	for expected, modify := range map[string]func(*Specification){
		"make releases":     func(s *Specification) { s.Scenario.Binaries = nil },
		"block_interval_ms": func(s *Specification) { s.Scenario.BlockIntervalMs = 0 },
		"refuses validator": func(s *Specification) { s.Scenario.InitialBinaries = map[int]string{0: "nerova-3", 1: "nerova-6"} },
		"exceeds 128 bits":  func(s *Specification) { s.Accounts.InitialBalance = protocol.MaxAmount() },
	} {
		specification, directory := newTestSpecification(t), filepath.Join(t.TempDir(), "network")
		modify(&specification)
		_, err := CreateNetwork(t.Context(), specification, Options{Directory: directory})
		require.ErrorContains(t, err, expected)
		require.NoDirExists(t, directory)
	}
	existing := createClosedNetwork(t, newTestSpecification(t), nil)
	_, err := CreateNetwork(t.Context(), newTestSpecification(t), Options{Directory: existing.Directory})
	require.ErrorContains(t, err, "already holds a network")
}

func TestSchedulerOrdersOnlyTasksThatShareAQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tasks, startTime := scheduler{lastTasks: map[int]chan struct{}{}}, time.Now()
		startSeconds := make([]float64, 4)
		for index, queues := range [][]int{{0}, {1}, {0, 1}, {2}} {
			tasks.addTask(t.Context(), startTime.Add(time.Duration(index)*time.Second), queues, func() error {
				startSeconds[index] = time.Since(startTime).Seconds()
				time.Sleep(10 * time.Second)
				return errors.ErrUnsupported
			})
		}
		tasks.group.Wait()
		require.Equal(t, []float64{0, 1, 11, 3}, startSeconds)
		require.ErrorIs(t, tasks.err, errors.ErrUnsupported)
	})
}

func TestUsageMeterAccumulatesAcrossRestarts(t *testing.T) {
	var meter usageMeter
	startTime := time.Now()
	meter.addSample(startTime, 30, 500)
	meter.addSample(addMilliseconds(startTime, 1000), 30.5, 900)
	meter.restartCounter()
	meter.addSample(addMilliseconds(startTime, 2000), 1.5, 100)
	actual := meter.computeUsage(startTime, &loadgen.Trace{DurationMs: 2000, Phases: []loadgen.Phase{{DurationMs: 1000}, {DurationMs: 1000}}})
	require.Equal(t, Usage{CPUCores: 1, PhaseCPUCores: []float64{0.5, 1.5}, PeakMemoryBytes: 900}, actual)
}

func TestMergeReportsEveryUnusableMachine(t *testing.T) {
	document, directory := createClosedNetwork(t, newTestSpecification(t), nil).Genesis, t.TempDir()
	for index, summary := range []Summary{
		{Genesis: document, GenesisHash: document.Hash()}, {Failures: []string{"disk is full"}}, {GenesisHash: protocol.Hash{1}},
	} {
		summary.Index, summary.MachineCount = index, 4
		_, err := summary.Save(filepath.Join(directory, "collected"))
		require.NoError(t, err)
	}
	summaries, err := LoadSummaries(directory)
	require.NoError(t, err)
	report, err := MergeSummaries(summaries, MergeOptions{})
	require.NoError(t, err)
	for index, expected := range []string{"machine 1: disk is full", "machine 2: its genesis differs", "machine 3: no summary"} {
		require.Contains(t, report.Violations[index].Message, expected)
	}
	require.Equal(t, StatusUnreachable, report.Validators[0].Status)

	_, err = MergeSummaries(summaries[1:], MergeOptions{})
	require.ErrorContains(t, err, "disk is full")
	_, err = MergeSummaries(append(summaries, summaries[0]), MergeOptions{})
	require.ErrorContains(t, err, "machine 0 has several summaries")
}

func TestStateDirectoryHoldsTheStateOfEveryValidator(t *testing.T) {
	volume := t.TempDir()
	network, err := CreateNetwork(t.Context(), newTestSpecification(t), Options{Directory: t.TempDir(), StateDirectory: filepath.Join(volume, "{index}")})
	require.NoError(t, err)
	require.NoError(t, network.Close())
	require.FileExists(t, filepath.Join(volume, "3", "pages"))
}
