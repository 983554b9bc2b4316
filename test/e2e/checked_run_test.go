package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/blocklog"
	"nerova.example/ledger/internal/checker"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/devnet"
	"nerova.example/ledger/internal/devnet/scenario"
	"nerova.example/ledger/internal/loadgen"
	"nerova.example/ledger/internal/node/nodeinfo"
	"nerova.example/ledger/internal/vfs"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
)

// backgroundRate is in transactions per second.
const backgroundRate = 100

// checkedRun is a network under load whose faults the test applies one by one.
// It ends with the history checker.
type checkedRun struct {
	*devnet.Network
	t *testing.T
	// client is not the one that sends the load.
	client *client.Client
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
	run := &checkedRun{t: t}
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
	log := r.openBlockLog(0)
	defer log.Close()
	for id := range mayCommit {
		_, isCommitted, err := log.FindTransaction(id)
		require.NoError(r.t, err)
		require.False(r.t, isCommitted && !mayCommit[id], "transaction %s was refused", id)
	}
}

func (r *checkedRun) openBlockLog(index int) *blocklog.Log {
	r.t.Helper()
	log, err := blocklog.Open(vfs.OS, config.BlocksDirectory(r.getHome(index)), blocklog.Options{ReadOnly: true})
	require.NoError(r.t, err)
	return log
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

func (r *checkedRun) applyAction(action scenario.Action, indexes ...int) {
	r.t.Helper()
	require.NoError(r.t, r.ApplyEvent(newEvent(0, action, indexes...)))
}

// switchRelease upgrades or rolls back one validator at a time.
func (r *checkedRun) switchRelease(release int, indexes ...int) {
	r.t.Helper()
	for _, index := range indexes {
		require.NoError(r.t, r.ApplyEvent(newUpgrade(0, release, index)))
		r.waitForMode(nodeinfo.ModeVoting, index)
	}
}

func (r *checkedRun) getHome(index int) string { return devnet.GetHomeDirectory(r.Directory, index) }

// waitForNodeStatus returns the first status of an endpoint that isExpected accepts.
func waitForNodeStatus(t *testing.T, connection *client.Client, index int, isExpected func(*nerovav1.GetStatusResponse) bool) *nerovav1.GetStatusResponse {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		status, err := connection.GetStatus(t.Context(), index)
		if err == nil && isExpected(status) {
			return status
		}
		require.True(t, time.Now().Before(deadline), "node %d has status %v, error %v", index, status, err)
	}
}

func (r *checkedRun) waitForStatus(index int, isExpected func(*nerovav1.GetStatusResponse) bool) *nerovav1.GetStatusResponse {
	r.t.Helper()
	return waitForNodeStatus(r.t, r.client, index, isExpected)
}

func (r *checkedRun) getStatus(index int) *nerovav1.GetStatusResponse {
	r.t.Helper()
	return r.waitForStatus(index, func(*nerovav1.GetStatusResponse) bool { return true })
}

func (r *checkedRun) waitForMode(mode nodeinfo.Mode, index int) *nerovav1.GetStatusResponse {
	r.t.Helper()
	return r.waitForStatus(index, func(status *nerovav1.GetStatusResponse) bool { return status.GetMode() == string(mode) })
}

func (r *checkedRun) waitForBlocks(blockCount uint64) {
	r.t.Helper()
	height := r.getStatus(0).GetHeight() + blockCount
	r.waitForStatus(0, func(status *nerovav1.GetStatusResponse) bool { return status.GetHeight() >= height })
}

func (r *checkedRun) waitForUpgradeStatus(isExpected func(*nerovav1.GetUpgradeStatusResponse) bool) (status *nerovav1.GetUpgradeStatusResponse) {
	r.t.Helper()
	require.Eventually(r.t, func() bool {
		var err error
		status, err = r.client.GetUpgradeStatus(r.t.Context())
		return err == nil && isExpected(status)
	}, waitTimeout, pollInterval)
	return status
}

// readUnverifiedBalance reads account 0 once without min_height, as a client without the SDK would.
func (r *checkedRun) readUnverifiedBalance(ctx context.Context, index int) (*nerovav1.GetBalanceResponse, error) {
	service := nerovav1connect.NewLedgerServiceClient(http.DefaultClient, r.ListEndpoints()[index])
	return service.GetBalance(ctx, &nerovav1.GetBalanceRequest{Address: loadgen.DeriveKey(0).PublicKey().Address().String()})
}

// logEntry holds the fields of a node's log that tests read.
type logEntry struct {
	Message string `json:"msg"`
	Height  uint64
	Error   string
}

// findLogEntries returns the entries of a validator's log whose message contains text.
func (r *checkedRun) findLogEntries(index int, text string) (entries []logEntry) {
	r.t.Helper()
	for line := range bytes.Lines(r.readLog(index)) {
		var entry logEntry
		if json.Unmarshal(line, &entry) == nil && strings.Contains(entry.Message, text) {
			entries = append(entries, entry)
		}
	}
	return entries
}

func (r *checkedRun) waitForLogEntries(index int, text string, minCount int) []logEntry {
	r.t.Helper()
	require.Eventually(r.t, func() bool { return len(r.findLogEntries(index, text)) >= minCount }, waitTimeout, pollInterval)
	return r.findLogEntries(index, text)
}

func (r *checkedRun) readLog(index int) []byte {
	r.t.Helper()
	data, err := os.ReadFile(filepath.Join(r.getHome(index), devnet.LogFileName))
	require.NoError(r.t, err)
	return data
}

// readHeaders returns the headers and certificates that a validator stores, from height 1.
func (r *checkedRun) readHeaders(index int) []protocol.CertifiedHeader {
	r.t.Helper()
	log := r.openBlockLog(index)
	defer log.Close()
	var err error
	headers := make([]protocol.CertifiedHeader, log.Height())
	for position := range headers {
		headers[position], err = log.ReadHeader(uint64(position + 1))
		require.NoError(r.t, err)
	}
	return headers
}

// captureCommand returns both output streams of a command of the latest release.
func captureCommand(t *testing.T, arguments ...string) (string, error) {
	t.Helper()
	command := newCommand(t, arguments...)
	command.Stdout, command.Stderr = nil, nil
	output, err := command.CombinedOutput()
	return string(output), err
}
