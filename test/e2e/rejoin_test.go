package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

func TestValidatorReplaysBothActivationsAndSetChanges(t *testing.T) {
	t.Parallel()
	network := createAgedNetwork(t, testAccounts)
	network.startUnderLoad()
	startWithCheckpoint := func(height uint64) {
		network.editConfig(returning, func(settings *config.Config) {
			settings.Sync.CheckpointHeight, settings.Sync.CheckpointValidatorsHash = height, network.Genesis.Checkpoint().NextValidators.Hash()
		})
		network.applyAction(scenario.Start, returning)
	}
	// The genesis set returns only at the end of the history.
	startWithCheckpoint(100)
	waitForStatus(t, network.Network, returning, func(status devnet.ValidatorStatus) bool { return status.Status == "diverged" && status.Height == 99 })
	network.applyAction(scenario.Kill, returning)
	startWithCheckpoint(generatedBlockCount)
	summary := network.stopAndVerify()[returning]
	require.EqualValues(t, 1, summary.EarliestHeight)
	require.Zero(t, network.countLogLines(returning, "snapshot"))
}

func TestEveryValidatorIsWipedAndLoadsSnapshotInTurn(t *testing.T) {
	t.Parallel()
	network := createAgedNetwork(t, testAccounts)
	network.startUnderLoad()
	network.applyAction(scenario.Start, returning)
	network.waitUntilVoting(returning)
	payment := network.signPayment(1)
	expected, err := network.client.Submit(t.Context(), payment)
	require.NoError(t, err)
	var backups []string
	for index := range 4 {
		// Afterwards no node holds the early blocks, which the ledger model needs.
		backups = append(backups, t.TempDir())
		require.NoError(t, newCommand(t, "backup", "--home", network.getHome(index), backups[index]).Run())
		network.editConfig(index, forceSnapshot)
		network.applyAction(scenario.WipeDisk, index)
		network.waitUntilVoting(index)
		require.Equal(t, 1, network.countLogLines(index, "loaded a snapshot"))

		actual, err := network.client.Submit(t.Context(), payment, client.WithOnlyEndpoint(index))
		require.NoError(t, err)
		require.Equal(t, expected.Block.Header, actual.Block.Header, "a resubmission returns the original receipt")
	}
	for _, summary := range network.stopAndVerify(backups...) {
		require.Greater(t, summary.EarliestHeight, uint64(generatedBlockCount))
	}
}

func (n *agedNetwork) signPayment(nonce uint64) *protocol.Transaction {
	n.t.Helper()
	key, expiry := loadgen.DeriveKey(nonce%testAccounts.Accounts), time.Now().Add(4*time.Minute)
	transfer := protocol.Transfer{To: key.PublicKey().Address(), Amount: protocol.NewAmount(1)}
	transaction, err := protocol.NewBody(n.Genesis.Hash(), uint64(expiry.UnixMilli()), nonce, transfer, key.PublicKey()).Sign(key)
	require.NoError(n.t, err)
	return transaction
}

// manyBalances gives a state of several chunks from few keys.
var manyBalances = loadgen.TraceHeader{Accounts: 1000, Assets: 200, InitialBalance: testAccounts.InitialBalance}

func TestSnapshotSurvivesKillInEachStage(t *testing.T) {
	t.Parallel()
	network := createAgedNetwork(t, manyBalances)
	network.editConfig(returning, forceSnapshot)
	network.applyAction(scenario.WipeDisk, returning)
	network.startUnderLoad()
	for _, logLine := range []string{"loading a snapshot", "selected a snapshot", "downloaded the state", "loaded a snapshot"} {
		network.applyAction(scenario.Start, returning)
		network.waitForLogLine(returning, logLine)
		network.applyAction(scenario.Kill, returning)
	}
	network.applyAction(scenario.Start, returning)
	require.Greater(t, network.stopAndVerify()[returning].EarliestHeight, uint64(generatedBlockCount))
}

func listBlockFiles(t *testing.T, directory string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "*.blocks"))
	require.NoError(t, err)
	return paths
}

func TestPruningFreesSpaceAndReturningValidatorLoadsSnapshot(t *testing.T) {
	t.Parallel()
	network, unprunedHome := createAgedNetwork(t, testAccounts), t.TempDir()
	require.NoError(t, os.CopyFS(config.BlocksDirectory(unprunedHome), os.DirFS(config.BlocksDirectory(network.getHome(1)))))
	firstName := filepath.Base(listBlockFiles(t, config.BlocksDirectory(unprunedHome))[0])
	for index, archiveDirectory := range map[int]string{1: "", 2: "", 3: "archive"} {
		network.editConfig(index, func(settings *config.Config) {
			settings.History = config.History{RetainedBlocks: 10, ArchiveDirectory: archiveDirectory}
		})
	}
	network.startUnderLoad()
	for index := 1; index < 4; index++ {
		network.waitForLogLine(index, "pruned blocks")
		require.NoFileExists(t, filepath.Join(config.BlocksDirectory(network.getHome(index)), firstName))
	}
	require.FileExists(t, filepath.Join(network.getHome(3), "archive", firstName))

	var refusal *protocol.Refusal
	for _, err := range network.client.StreamBlocks(t.Context(), client.BlockRange{From: 1, To: 1}, client.WithOnlyEndpoint(1)) {
		require.ErrorAs(t, err, &refusal)
	}
	require.Equal(t, protocol.RefusalPruned, refusal.Code)
	var earliestHeight uint64
	_, err := fmt.Sscanf(refusal.Message, "block 1 is not held by this node; the earliest height held is %d", &earliestHeight)
	require.NoError(t, err)
	require.Greater(t, earliestHeight, uint64(1))
	log := openBlockLog(t, network.getHome(1))
	defer log.Close()
	require.GreaterOrEqual(t, log.EarliestHeight(), earliestHeight)

	network.applyAction(scenario.Start, returning)
	network.waitUntilVoting(returning)
	require.Positive(t, network.countLogLines(returning, "peers have pruned block 1"))
	require.Equal(t, 1, network.countLogLines(returning, "signing nothing up to the fence"), "it skipped certificates")
	network.applyAction(scenario.Kill, 1)
	network.applyAction(scenario.Start, 1)
	network.waitUntilVoting(1)
	require.Zero(t, network.countLogLines(1, "loading a snapshot"), "pruning keeps what crash recovery needs")
	network.stopAndVerify(unprunedHome)
}

func TestLaggingValidatorWithFullPoolCatchesUp(t *testing.T) {
	t.Parallel()
	const pendingCount = 5000
	network := createAgedNetwork(t, testAccounts, newEvent(0, scenario.Partition, returning))
	payments := make([]*protocol.Transaction, pendingCount)
	for index := range payments {
		payments[index] = network.signPayment(uint64(index))
	}
	network.startUnderLoad()
	network.applyAction(scenario.Start, returning)
	network.waitUntilVoting(returning)
	// A client that has seen the node down would prefer the others until its next heartbeat.
	ledger, err := network.NewClient()
	require.NoError(t, err)
	waitForNodeStatus(t, ledger, returning, (*nerovav1.GetStatusResponse).GetIsCurrent)
	require.NoError(t, ledger.Connect(t.Context()))
	// The node admits for a few seconds after it is cut off.
	network.applyAction(scenario.Partition, returning)
	outcomes := make(chan error, pendingCount)
	for _, payment := range payments {
		ledger.SubmitAsync(t.Context(), payment, func(_ *protocol.Receipt, err error) { outcomes <- err }, client.WithEndpoint(returning))
	}
	waitUntil(t, func() bool {
		status, err := network.client.GetStatus(t.Context(), returning)
		return err == nil && status.GetPendingCount() >= pendingCount/5
	})
	laggingHeight := network.PollStatuses(t.Context())[returning].Height
	waitForStatus(t, network.Network, 1, func(status devnet.ValidatorStatus) bool { return status.Height > laggingHeight+20 })
	network.applyAction(scenario.Heal, returning)
	for range pendingCount {
		require.NoError(t, <-outcomes)
	}
	network.stopAndVerify()
}
