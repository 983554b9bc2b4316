package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
)

func TestQuorumOnABuildThatCreatesMoneyCommitsOnlyTheOtherTransactions(t *testing.T) {
	t.Parallel()
	const period, exclusionCount = 11, 6
	plan := newFastScenario(4, latestRelease)
	plan.InitialBinaries = map[int]string{1: faultInflation, 2: faultInflation, 3: faultInflation}
	run := startCheckedRun(t, plan, writeDefectiveTrace(t, period))
	run.waitForLogEntries(1, "excluding disputed transactions", exclusionCount)
	report := run.waitForDivergence(1, func(report nodeinfo.Divergence) bool { return report.Error != "" })
	lastDefectiveHeight := run.getStatus(1).GetHeight()
	run.applyAction(scenario.Kill, 1, 2, 3)
	require.NoError(t, run.ApplyEvent(newUpgrade(0, latestRelease, 1, 2, 3)))

	result := run.requirePromisesAfterOutage()

	require.Contains(t, report.Error, "creates units of asset 0")
	settledCount := 0
	for index, record := range result.history {
		if record.Height <= lastDefectiveHeight && record.HasReceipt() {
			require.NotZero(t, (index+1)%period, "%+v", record)
			settledCount++
		}
	}
	require.GreaterOrEqual(t, settledCount, (period-1)*(exclusionCount-2))
}
