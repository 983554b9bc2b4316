package e2e

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

func newHoldWorkload(durationMs int64) loadgen.Workload {
	workload := newWorkload(4, durationMs, 150)
	workload.HoldShare, workload.ReturnShare, workload.PaymentIDShare = 0.6, 0.5, 0.5
	workload.ResubmitShare, workload.OverdraftShare = 0.1, 0.03
	return workload
}

// requireHoldAnswers requires that every line has an answer, and that each of expected occurs as "CALL RESULT".
func requireHoldAnswers(t *testing.T, history []loadgen.HistoryRecord, expected ...string) {
	t.Helper()
	answerCounts := map[string]int{}
	for _, record := range history {
		require.NotEqual(t, loadgen.OutcomeUnanswered, record.Outcome, "line %d: %s", record.Line, record.Error)
		call := record.Op
		if record.Hold != nil {
			call = record.Hold.Call
		}
		answerCounts[fmt.Sprint(call, " ", cmp.Or(record.Code, "succeeded"))]++
	}
	for _, answer := range expected {
		require.Contains(t, answerCounts, answer)
	}
}

// The records of dated transfers are pruned during the run, so returns meet them before and after that.
func TestRunEndsHoldsOnceAndBoundsReturnsThroughFaultsAndFreezes(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(4, latestRelease, slices.Concat(listPaymentFaults(3000), []scenario.Event{newEvent(12_000, scenario.WipeDisk, 3)})...)
	plan.PaymentRetentionMs = protocol.MinPaymentRetentionMs
	workload := newHoldWorkload(17_000)
	workload.FreezeShare, workload.DatedShare, workload.CreationAge = 0.02, 0.3, (protocol.MinPaymentRetentionMs-4000)*time.Millisecond
	result := runScenario(t, plan, writeTrace(t, workload))
	requireHoldAnswers(t, result.history,
		"reserve succeeded", "reserve frozen", "reserve hold_expired", "settle succeeded", "settle hold_expired", "settle frozen", "settle no_hold",
		"reject succeeded", "reject hold_expired", "return succeeded", "return return_exceeded", "return no_original")
	require.Positive(t, result.Holds.Succeeded[payment.KindExpire])
}

// Reserve and ReturnPayment migrate their accounts by themselves.
func TestRunReservesThroughTheActivationOfHolds(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(4, previousRelease)
	for index := range plan.Validators {
		plan.Events = append(plan.Events, newUpgrade(int64(500+1500*index), latestRelease, index))
	}
	workload := newHoldWorkload(waitTimeout.Milliseconds())
	workload.PaymentIDShare = 0
	run := startCheckedRun(t, plan, writeTrace(t, workload))
	run.waitForVersion(latestRelease)
	run.waitForBlocks(44)
	result := run.collectResult()
	require.Empty(t, result.Violations)
	requireAllVotingOnLatestRelease(t, result.Report)
	requireHoldAnswers(t, result.history, "reserve feature_not_active", "reserve succeeded", "settle succeeded", "return succeeded")
	require.False(t, slices.ContainsFunc(result.history, func(record loadgen.HistoryRecord) bool { return record.Code == protocol.ResultNotMigrated.String() }))
}
