package e2e

import (
	"encoding/hex"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// writeDefectiveTrace gives every period-th transfer defectiveAmount. Few
// accounts are used, so the other transfers touch the same balances.
func writeDefectiveTrace(t *testing.T, period uint64) string {
	return writeTransfers(t, func(index uint64) (from, to, amount uint64) {
		if amount = 7; (index+1)%period == 0 {
			amount = defectiveAmount
		}
		return index % 9, (index + 1) % 9, amount
	})
}

func (r *checkedRun) waitForDivergence(index int, isComplete func(nodeinfo.Divergence) bool) (report nodeinfo.Divergence) {
	r.t.Helper()
	r.waitForStatus(index, func(status *nerovav1.GetStatusResponse) bool {
		report = nodeinfo.Divergence{}
		return json.Unmarshal([]byte(status.GetDivergenceReport()), &report) == nil && isComplete(report)
	})
	return report
}

func hasBothValues(report nodeinfo.Divergence) bool {
	return report.IsCommitted && report.Transaction != nil && report.Transaction.LocalValue != "" && report.Transaction.RemoteValue != ""
}

func decodeReportedBalance(t *testing.T, value string) protocol.Amount {
	t.Helper()
	decoded, err := hex.DecodeString(value)
	require.NoError(t, err)
	amount, err := protocol.DecodeBalance(decoded)
	require.NoError(t, err)
	return amount
}

func TestDivergedValidatorStopsReportsAndServesNoBalance(t *testing.T) {
	t.Parallel()
	const target, period = 3, 150
	plan := scenario.New(4, latestRelease)
	plan.InitialBinaries = map[int]string{target: faultWrongResult}
	run := startCheckedRun(t, plan, writeDefectiveTrace(t, period))

	report := run.waitForDivergence(target, hasBothValues)
	require.NotContains(t, run.waitForMode(nodeinfo.ModeDiverged, target).GetReason(), report.Error, "a limited token can read the reason")
	// The stop and its report outlast a crash, also with a correct binary.
	run.applyAction(scenario.Kill, target)
	require.NoError(t, run.ApplyEvent(newUpgrade(0, latestRelease, target)))
	run.waitForMode(nodeinfo.ModeDiverged, target)
	require.Equal(t, report, run.waitForDivergence(target, func(nodeinfo.Divergence) bool { return true }))
	run.waitForBlocks(2)
	_, err := run.readUnverifiedBalance(t.Context(), target)
	require.ErrorContains(t, err, "node status is diverged")

	result := run.requirePromises(`^divergence: validator 3 `)

	position := slices.IndexFunc(result.history, func(record loadgen.HistoryRecord) bool { return record.ID == report.Transaction.ID })
	require.Equal(t, period-1, position%period, "the report names a transfer of defectiveAmount")
	require.Equal(t, result.history[position].Height, report.Height)
	require.Contains(t, report.Transaction.KeyDescription, loadgen.DeriveKey(uint64(position%9)).PublicKey().Address().String())
	difference, _ := decodeReportedBalance(t, report.Transaction.RemoteValue).Sub(decodeReportedBalance(t, report.Transaction.LocalValue))
	require.Equal(t, protocol.NewAmount(1), difference)
	require.Equal(t, report.Height-1, readStoredHeight(t, run.getHome(target)))
	for _, block := range run.readHeaders(0)[report.Height-1:] {
		_, hasSigned := block.Certificate.FindVote(target)
		require.False(t, hasSigned, "height %d", block.Header.Height)
	}
}

// A defective release first executes the blocks that committed during its installation.
func TestDivergenceDuringCatchUpNamesBothValues(t *testing.T) {
	t.Parallel()
	run := startCheckedRun(t, newFastScenario(4, latestRelease), writeDefectiveTrace(t, 5))
	run.applyAction(scenario.Kill, 3)
	// Without the wipe, crash replay might execute the first defective transfer.
	run.applyAction(scenario.WipeDisk, 3)
	run.waitForBlocks(10)
	upgrade := newUpgrade(0, latestRelease, 3)
	upgrade.Binary = faultWrongResult
	require.NoError(t, run.ApplyEvent(upgrade))

	report := run.waitForDivergence(3, hasBothValues)

	require.NotEqual(t, report.Transaction.LocalValue, report.Transaction.RemoteValue)
	require.Contains(t, report.Error, "execution result differs")
	run.requirePromises(`^divergence: validator 3 `)
}

func TestClientLearnsOfADisputeAndThenGetsItsReceipt(t *testing.T) {
	t.Parallel()
	prepareFaultyBuild(t)
	plan := newFastScenario(3, latestRelease)
	plan.InitialBinaries, plan.Power.List = map[int]string{2: faultWrongResult}, []uint64{3, 3, 4}
	network, connection := startNetwork(t, plan)
	transaction, err := connection.Sign(protocol.Transfer{To: receiver, Amount: protocol.NewAmount(defectiveAmount)}, senderKey)
	require.NoError(t, err)
	rollbackErr := make(chan error, 1)

	receipt, err := connection.Submit(t.Context(), transaction, client.WithDisputeHandler(func() {
		go func() { rollbackErr <- network.ApplyEvent(newUpgrade(0, latestRelease, 2)) }()
	}))

	require.NoError(t, err)
	require.Equal(t, protocol.ResultSucceeded, receipt.Result.Code)
	require.NoError(t, <-rollbackErr)
	balance, err := connection.GetBalance(t.Context(), receiver, 0)
	require.NoError(t, err)
	require.Equal(t, "1000666", balance.Amount.String())
}

func TestDefectOnFortyPercentDelaysOnlyDisputedTransactions(t *testing.T) {
	t.Parallel()
	const period, blockCount = 11, 20
	plan := newFastScenario(5, latestRelease)
	plan.InitialBinaries = map[int]string{3: faultWrongResult, 4: faultWrongResult}
	run := startCheckedRun(t, plan, writeDefectiveTrace(t, period))
	run.waitForLogEntries(0, "excluding disputed transactions", blockCount)
	lastDisputedHeight := run.getStatus(0).GetHeight()
	// Both stop at once, or the second would become a diverged minority.
	run.followRunbook("divergence.md#The network is split", nil, 3, 4)

	result := run.requirePromises()

	requireAllVotingOnLatestRelease(t, result.Report)
	// The last blocks leave time for a transaction that missed a proposer.
	settledUntilMs := result.Blocks[lastDisputedHeight-blockCount/3].AtMs
	for position, record := range result.history {
		if (position+1)%period == 0 {
			require.Greater(t, record.Height, lastDisputedHeight, "%+v", record)
		} else if record.AtMs+record.LatenessMs < settledUntilMs {
			require.LessOrEqual(t, record.Height, lastDisputedHeight, "%+v", record)
		}
	}
}

func TestUnexplainedDefectIsReportedAndRollbackRestoresSettlement(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(5, oldestRelease)
	plan.InitialBinaries = map[int]string{3: faultWrongRoot, 4: faultWrongRoot}
	run := startBackgroundLoad(t, plan)

	for index, localRelease := range map[int]int{0: oldestRelease, 3: latestRelease} {
		report := run.waitForDivergence(index, func(report nodeinfo.Divergence) bool {
			return len(report.Sides) == 2 && report.Sides[0].Power+report.Sides[1].Power == 5
		})
		require.False(t, report.IsCommitted)
		require.Nil(t, report.Transaction)
		require.NotEqual(t, report.Sides[0].StateRoot, report.Sides[1].StateRoot)
		for _, side := range report.Sides {
			expectedRelease := map[uint64]int{3: oldestRelease, 2: latestRelease}[side.Power]
			require.Equal(t, []int{expectedRelease}, side.Releases)
			require.Equal(t, expectedRelease == localRelease, side.IsLocal)
		}
	}
	lastEmptyHeight := run.getStatus(0).GetHeight()
	run.applyAction(scenario.Kill, 3, 4)
	run.switchRelease(oldestRelease, 3, 4)

	result := run.requirePromises()

	requireVoting(t, result.Report, oldestRelease, oldestRelease, oldestRelease, oldestRelease, oldestRelease)
	hasSettled := false
	for _, block := range result.Blocks[:lastEmptyHeight] {
		hasSettled = hasSettled || block.TransactionCount > 0
	}
	knownissue.ExpectFailure(t, "no payment settles before the rollback", func(t require.TestingT) {
		require.True(t, hasSettled, "no payment settles before the rollback")
	})
}

func TestQueriesDuringCommitsChangeNoResult(t *testing.T) {
	t.Parallel()
	// Account 0 is emptied and refilled about every other block.
	const period = 60
	run := startCheckedRun(t, newFastScenario(4, latestRelease), writeTransfers(t, func(index uint64) (from, to, amount uint64) {
		switch index % period {
		case 0:
			return 0, 1, 1_000_000
		case period / 2:
			return 1, 0, 1_000_000
		default:
			return 2, 3, 1
		}
	}))

	var previous string
	for changeCount, deadline := 0, time.Now().Add(waitTimeout); changeCount < 10; {
		require.True(t, time.Now().Before(deadline))
		if balance, err := run.readUnverifiedBalance(t.Context(), 0); err == nil && balance.GetAmount() != previous {
			previous = balance.GetAmount()
			changeCount++
		}
	}

	requireAllVotingOnLatestRelease(t, run.requirePromises().Report)
}
