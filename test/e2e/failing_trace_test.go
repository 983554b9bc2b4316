package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/loadgen"
)

// The trace has about three times the failures that the default limit of a client admits.
func TestRunReportsEveryOverdraftAsFailed(t *testing.T) {
	t.Parallel()
	workload := newWorkload(1, 3000, 3000)
	workload.OverdraftShare = 0.95
	answerCounts := map[string]int{}
	for _, record := range runScenario(t, newFastScenario(1, latestRelease), writeTrace(t, workload)).history {
		if record.Outcome != loadgen.OutcomeSucceeded {
			answerCounts[string(record.Outcome)+" "+record.Code]++
		}
	}
	require.Len(t, answerCounts, 1)
	require.Greater(t, answerCounts["failed insufficient_funds"], 8000)
}

// Admission predicts an overdraft for each payment that a pending one funds. A failure rate of 1 has a burst of 20.
func TestPaymentsFundedByPendingPaymentsAreNotLimited(t *testing.T) {
	t.Parallel()
	const paymentCount = 500
	lines := []string{fmt.Sprintf(`{"accounts": %d, "assets": 1, "initial_balance": 1}`, paymentCount+1)}
	for payer := range paymentCount {
		lines = append(lines, fmt.Sprintf(`{"at_ms": 0, "op": "transfer", "from": %d, "to": %d, "asset": 0, "amount": %[2]d}`, payer, payer+1))
	}
	trace, err := loadgen.OpenTrace(writeLines(t, lines...))
	require.NoError(t, err)
	options := devnet.Options{Directory: prepareDirectory(t), ReleaseDirectory: releaseDirectory, NodeEnvironment: []string{credentials.FailureRateVariable + "=1"}}
	_, err = devnet.Run(t.Context(), devnet.RunOptions{
		Options: options, Scenario: newFastScenario(1, latestRelease), Trace: trace,
		DrainTimeout: devnet.DefaultDrainTimeout, ConvergenceTimeout: devnet.DefaultConvergenceTimeout,
	})
	require.NoError(t, err)
	refusedCount := 0
	for _, record := range readHistory(t, options.Directory) {
		if record.Outcome == loadgen.OutcomeRefused {
			refusedCount++
		}
	}
	require.Zero(t, refusedCount)
}
