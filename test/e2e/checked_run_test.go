package e2e

import (
	"fmt"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/checker"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// backgroundRate is in transactions per second.
const backgroundRate = 100

// checkedRun is a network under load whose faults the test applies one by one.
// It ends with the history checker.
type checkedRun struct {
	testNetwork
	// stopLoad returns when the run has been checked.
	stopLoad func() (*devnet.Report, error)
}

// startCheckedRun returns once the load has begun. tracePath should outlast the test.
func startCheckedRun(t *testing.T, plan *scenario.Scenario, tracePath string) *checkedRun {
	t.Helper()
	prepareFaultyBuild(t)
	directory := prepareDirectory(t)
	trace, err := loadgen.OpenTrace(tracePath)
	require.NoError(t, err)

	started, stopped, ended := make(chan *devnet.Network), make(chan struct{}), make(chan error, 1)
	var report *devnet.Report
	go func() {
		var err error
		report, err = devnet.Run(t.Context(), devnet.RunOptions{
			Options:  devnet.Options{Directory: directory, ReleaseDirectory: releaseDirectory},
			Scenario: plan, Trace: trace, DrainTimeout: devnet.DefaultDrainTimeout, ConvergenceTimeout: devnet.DefaultConvergenceTimeout,
			Control: func(network *devnet.Network) {
				started <- network
				<-stopped
			},
		})
		ended <- err
	}()
	run := &checkedRun{testNetwork: testNetwork{t: t}}
	select {
	case run.Network = <-started:
	case err := <-ended:
		t.Fatalf("the run ended before its load began: %v", err)
	}
	run.stopLoad = sync.OnceValues(func() (*devnet.Report, error) {
		close(stopped)
		err := <-ended
		return report, err
	})
	t.Cleanup(func() { _, _ = run.stopLoad() }) // A failed test has not called it.
	run.client, err = run.NewClient()
	require.NoError(t, err)
	return run
}

// startBackgroundLoad is startCheckedRun with transfers, overdrafts and resubmissions.
func startBackgroundLoad(t *testing.T, plan *scenario.Scenario) *checkedRun {
	t.Helper()
	workload := newWorkload(plan.Validators, waitTimeout.Milliseconds(), backgroundRate)
	workload.OverdraftShare, workload.ResubmitShare = 0.05, 0.1
	return startCheckedRun(t, plan, writeTrace(t, workload))
}

// writeTransfers returns the path of a trace whose transfer i is selectLeg(i).
func writeTransfers(t *testing.T, selectLeg func(index uint64) (from, to, amount uint64)) string {
	t.Helper()
	lines := []string{`{"accounts": 1000, "assets": 1, "initial_balance": 1000000}`}
	for index := range uint64(backgroundRate * waitTimeout / time.Second) {
		from, to, amount := selectLeg(index)
		lines = append(lines, fmt.Sprintf(`{"at_ms": %d, "op": "transfer", "from": %d, "to": %d, "asset": 0, "amount": %d}`,
			index*1000/backgroundRate, from, to, amount))
	}
	return writeLines(t, lines...)
}

// collectResult ends the run and allows violations.
func (r *checkedRun) collectResult() runResult {
	r.t.Helper()
	report, err := r.stopLoad()
	require.NoError(r.t, err)
	result := runResult{Report: report, directory: r.Directory, history: readHistory(r.t, r.Directory)}
	require.EqualValues(r.t, len(result.history), report.Checked.HistoryLines)
	require.NotZero(r.t, report.Checked.Transactions)
	r.requireRefusedAbsent(result.history)
	r.t.Logf("%d lines, %d reads, %d blocks, %d failed rounds, longest gap %d ms",
		len(result.history), report.Checked.Reads, len(report.Blocks), report.FailedRounds, report.LongestGapMs)
	return result
}

// requireRefusedAbsent checks that a transaction whose every line was refused is
// in no block. The checker cannot, because other machines of a fleet may resubmit it.
func (r *checkedRun) requireRefusedAbsent(history []loadgen.HistoryRecord) {
	r.t.Helper()
	mayCommit := map[protocol.TransactionID]bool{}
	for _, record := range history {
		mayCommit[record.ID] = mayCommit[record.ID] || record.Outcome != loadgen.OutcomeRefused
	}
	log := openBlockLog(r.t, r.getHome(0))
	defer log.Close()
	for id := range mayCommit {
		_, isCommitted, err := log.FindTransaction(id)
		require.NoError(r.t, err)
		require.False(r.t, isCommitted && !mayCommit[id], "transaction %s was refused", id)
	}
}

// requirePromises ends the run. Every line must have a receipt, and every
// violation must match one of the regular expressions expectedViolations, each of which must occur.
func (r *checkedRun) requirePromises(expectedViolations ...string) runResult {
	r.t.Helper()
	result := r.collectResult()
	unexpected := slices.Clone(result.Violations)
	for _, pattern := range expectedViolations {
		isExpected := func(violation checker.Violation) bool {
			return regexp.MustCompile(pattern).MatchString(violation.String())
		}
		require.True(r.t, slices.ContainsFunc(unexpected, isExpected), "no violation matches %q: %v", pattern, unexpected)
		unexpected = slices.DeleteFunc(unexpected, isExpected)
	}
	require.Empty(r.t, unexpected)
	for _, record := range result.history {
		require.True(r.t, record.HasReceipt(), "%+v", record)
	}
	return result
}

// requirePromisesAfterOutage is requirePromises for a run that lost its quorum,
// in which `unavailable` is also a right answer.
func (r *checkedRun) requirePromisesAfterOutage() runResult {
	r.t.Helper()
	result := r.collectResult()
	require.Empty(r.t, result.Violations)
	for _, record := range result.history {
		require.True(r.t, record.HasReceipt() || record.Code == string(protocol.RefusalUnavailable), "%+v", record)
	}
	return result
}
