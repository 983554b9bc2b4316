package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/benchmarks/rejoin/fixture"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/testnet/checker"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

const (
	returning = fixture.ReturningIndex
	// generatedBlockCount exceeds the replay-protection window of 300 blocks.
	generatedBlockCount = 600
	rejoinRate          = 100
)

// agedNetwork is four validators after a generated history with both activations
// and four set changes, all of which the returning validator has missed.
type agedNetwork struct {
	testNetwork
	stopLoad func() (loadgen.Summary, error)
}

func createAgedNetwork(t *testing.T, accounts loadgen.TraceHeader, events ...scenario.Event) *agedNetwork {
	t.Helper()
	return createNetworkWithHistory(t, accounts, generatedBlockCount, 100<<10, events...)
}

func createNetworkWithHistory(t *testing.T, accounts loadgen.TraceHeader, blockCount int, blockFileSize int64, events ...scenario.Event) *agedNetwork {
	t.Helper()
	return createNetworkWithFinalActions(t, accounts, blockCount, blockFileSize, nil, events...)
}

func createNetworkWithFinalActions(
	t *testing.T, accounts loadgen.TraceHeader, blockCount int, blockFileSize int64, finalActions []protocol.Action, events ...scenario.Event,
) *agedNetwork {
	t.Helper()
	plan := newFastScenario(4, 1, events...)
	plan.Binaries = map[int]string{1: plan.GetBinary(latestRelease)}
	network, err := fixture.CreateNetwork(t.Context(), devnet.Specification{Scenario: plan, Accounts: accounts},
		devnet.Options{Directory: prepareDirectory(t), ReleaseDirectory: releaseDirectory},
		fixture.History{BlockCount: blockCount, TransactionsPerBlock: 10, AccountSkew: 1, TemporaryValidatorCount: 1, FinalActions: finalActions},
		blockFileSize)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, network.Close()) })
	for index := range plan.Validators {
		editConfig(t, devnet.GetHomeDirectory(network.Directory, index), func(settings *config.Config) { settings.Upgrade.MaxSignalVersion = 3 })
	}
	return &agedNetwork{testNetwork: testNetwork{Network: network, t: t}}
}

// startWithoutLoad starts every validator but the returning one.
func (n *agedNetwork) startWithoutLoad() {
	n.t.Helper()
	require.NoError(n.t, n.Start())
	_, err := n.WaitForConvergence(n.t.Context(), time.Now().Add(waitTimeout))
	require.NoError(n.t, err)
	n.client, err = n.NewClient()
	require.NoError(n.t, err)
}

func (n *agedNetwork) startUnderLoad() {
	n.t.Helper()
	n.startWithoutLoad()
	var err error
	n.stopLoad, err = fixture.StartLoad(n.t.Context(), n.Network, rejoinRate)
	require.NoError(n.t, err)
}

// forceSnapshot makes an empty node skip all blocks before the replay-protection window.
func forceSnapshot(settings *config.Config) {
	settings.GenesisBalances, settings.Sync.MinSnapshotGap = "", generatedBlockCount/2
}

func (n *agedNetwork) waitUntilVoting(index int) {
	n.t.Helper()
	var height uint64
	for _, status := range n.PollStatuses(n.t.Context()) {
		height = max(height, status.Height)
	}
	waitForStatus(n.t, n.Network, index, func(status devnet.ValidatorStatus) bool {
		return status.Status == "voting" && status.Height > height && status.ProtocolVersion == 3
	})
}

// stopAndVerify requires that the returning validator's votes complete a quorum,
// that every payment has a receipt, and that all disks hold one valid chain that
// the ledger model reproduces. It returns the summary of each disk.
func (n *agedNetwork) stopAndVerify(archivedHomes ...string) (summaries []datadir.Summary) {
	n.t.Helper()
	n.waitUntilVoting(returning)
	n.applyAction(scenario.Kill, 3)
	waitForBlocks(n.t, n.Network, 3)
	load, err := n.stopLoad()
	require.NoError(n.t, err)
	require.Equal(n.t, map[loadgen.Outcome]uint64{loadgen.OutcomeSucceeded: load.Latency.Count}, load.Outcomes, "%v", load.Codes)
	require.NoError(n.t, n.Close())

	homes := archivedHomes
	for index := range 4 {
		summary, err := datadir.Verify(n.t.Context(), n.getHome(index))
		require.NoError(n.t, err)
		require.Empty(n.t, checker.SummarizeNode(checker.NodeInput{Index: index, Home: n.getHome(index), Genesis: n.Genesis}).Violations)
		summaries, homes = append(summaries, summary), append(homes, n.getHome(index))
	}
	n.checkAgainstModel(homes)
	return summaries
}

func (n *agedNetwork) checkAgainstModel(homes []string) {
	n.t.Helper()
	balancesPath, err := devnet.PrepareBalances(n.t.Context(), n.Directory, n.GetSpecification().Accounts)
	require.NoError(n.t, err)
	model, err := checker.NewChecker(checker.Config{Genesis: n.Genesis, BalancesPath: balancesPath, StartTime: time.Now()})
	require.NoError(n.t, err)
	require.NoError(n.t, model.AddBlocksFromHomes(n.t.Context(), homes))
	summary, err := model.CheckHistory(os.DevNull, loadgen.Reads{})
	require.NoError(n.t, err)
	require.Empty(n.t, summary.Violations)
	require.Greater(n.t, model.Height(), uint64(generatedBlockCount))
}
