package e2e

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/devnet/breakdown"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// Validators 0 and 1 gain timelines by an upgrade, and validator 0 loses its first ones in a crash.
// A node also has timelines of the blocks that it downloads, so only the heights between the two upgrades have just one.
func TestRunPaysIDsOnceThroughFaultsAndShowsWhereTheTimeGoes(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(4, previousRelease,
		newUpgrade(2000, latestRelease, 0), newEvent(7000, scenario.Kill, 0), newEvent(10_000, scenario.Start, 0), newUpgrade(15_000, latestRelease, 1))
	workload := newWorkload(4, 2000, 60)
	workload.Phases = append(workload.Phases, loadgen.Phase{Name: "faults", DurationMs: 18_000, Rate: 60})
	workload.PaymentIDShare, workload.ResignShare, workload.ResubmitShare, workload.SettlementShare, workload.OverdraftShare = 0.8, 0.1, 0.02, 0.1, 0.05
	result := runScenario(t, plan, writeTrace(t, workload))

	statusCounts, repeatCount := map[client.PaymentStatus]int{}, 0
	for _, record := range result.history {
		require.True(t, record.HasReceipt(), "line %d: %s %s", record.Line, record.Code, record.Error)
		if record.Payment != nil {
			statusCounts[record.Payment.Status]++
			if record.Payment.IsPaid && record.Outcome == loadgen.OutcomeFailed {
				repeatCount++
			}
		}
	}
	require.Greater(t, statusCounts[client.PaymentPaid], 500)
	require.Positive(t, statusCounts[client.PaymentOpen])
	require.Greater(t, repeatCount, 30)

	require.Nil(t, result.Phases[0].Heights, "release 5 has no timelines")
	heights := result.Phases[1].Heights
	require.Equal(t, []int{1, 2}, []int{heights.MinValidatorCount, heights.ValidatorCount})
	require.Positive(t, heights.Shares[breakdown.WaitForCutoff])
	require.Positive(t, result.Phases[1].PeerBytes.Mean)
	require.Less(t, result.Limit.RequestP99Ms, float64(result.Phases[1].Latency.P99))
	// While validator 0 is down, a block needs the precommit of each other one.
	var downCount int
	for _, block := range result.Blocks {
		if block.AtMs > 8000 && block.AtMs < 10_000 {
			downCount++
		}
	}
	require.GreaterOrEqual(t, result.Validators[0].MissedVotes, downCount)
	require.LessOrEqual(t, result.Validators[2].MissedVotes, result.Phases[0].BlockCount+result.Phases[1].BlockCount-downCount)
}

// writePaymentIDTrace repeats, corrects and cancels its payments from the clients of all nodes, and ends by repeating its first lines.
func writePaymentIDTrace(t *testing.T, durationMs int64, creationAge time.Duration) string {
	workload := newWorkload(4, durationMs, 100)
	workload.PaymentIDShare, workload.DatedShare, workload.CreationAge = 0.9, 0.5, creationAge
	workload.ResignShare, workload.ConflictShare, workload.CancelShare = 0.2, 0.1, 0.1
	workload.SettlementShare, workload.OverdraftShare = 0.1, 0.15
	generated, err := os.ReadFile(writeTrace(t, workload))
	require.NoError(t, err)
	lines := []string{string(generated)}
	for line := 2; line < 250; line++ {
		lines = append(lines, fmt.Sprintf(`{"at_ms": %d, "op": "resubmit", "line": %d}`, durationMs, line))
	}
	return writeLines(t, lines...)
}

// listPaymentFaults kills, pauses and cuts off one validator each, in the 6 s from startMs. The last two overlap, which halts the chain.
func listPaymentFaults(startMs int64) []scenario.Event {
	return []scenario.Event{
		newEvent(startMs, scenario.Kill, 0), newEvent(startMs+1000, scenario.Start, 0),
		newEvent(startMs+3000, scenario.Pause, 1), newEvent(startMs+4000, scenario.Partition, 2),
		newEvent(startMs+5000, scenario.Resume, 1), newEvent(startMs+6000, scenario.Heal),
	}
}

// requirePaymentAnswers requires that every call has a receipt, and that each of expected occurs as "CALL RESULT STATUS".
func requirePaymentAnswers(t *testing.T, history []loadgen.HistoryRecord, expected ...string) {
	t.Helper()
	answerCounts := map[string]int{}
	for _, record := range history {
		require.True(t, record.HasReceipt(), "line %d: %s %s", record.Line, record.Code, record.Error)
		if record.Payment != nil {
			call := "pay"
			if record.Payment.IsCancel {
				call = "cancel"
			}
			answerCounts[fmt.Sprintf("%s %s %s", call, cmp.Or(record.Code, "succeeded"), record.Payment.Status)]++
		}
	}
	for _, answer := range expected {
		require.Contains(t, answerCounts, answer)
	}
}

var paymentRecordAnswers = []string{
	"pay succeeded paid", "pay already_paid paid", "pay payment_conflict conflict", "pay key_canceled canceled", "pay insufficient_funds open",
	"cancel succeeded canceled", "cancel key_consumed paid",
}

// A dated payment is too old 4 s after its first line, so repeats meet its record before and after the pruning.
func TestRunPaysRecordsOnceThroughFaultsAndPruning(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(4, latestRelease, listPaymentFaults(3000)...)
	plan.PaymentRetentionMs = protocol.MinPaymentRetentionMs
	result := runScenario(t, plan, writePaymentIDTrace(t, 14_000, (protocol.MinPaymentRetentionMs-4000)*time.Millisecond))
	requirePaymentAnswers(t, result.history, append([]string{"pay too_old unknown", "cancel too_old unknown"}, paymentRecordAnswers...)...)

	paidLines, prunedCount := map[uint64]bool{}, 0
	for _, record := range result.history {
		switch {
		case record.Payment == nil || record.Payment.IsCancel:
		case record.Outcome == loadgen.OutcomeSucceeded:
			paidLines[record.Line] = true
		case record.Op == loadgen.KindResubmit && paidLines[record.OriginalLine] && record.Code == protocol.ResultTooOld.String():
			prunedCount++
		}
	}
	require.Positive(t, prunedCount, "repeats of a payment whose record is pruned")
}

// The faults occur before and after the activation, and the accounts migrate by themselves.
// IDs that were paid or canceled with keys are repeated with records.
// The activation needs every validator, and so the 14 s without faults on a slow machine.
func TestRunPaysIDsOnceThroughFaultsAndTheActivationOfRecords(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(4, previousRelease, slices.Concat(listPaymentFaults(7000), listPaymentFaults(27_000))...)
	for index := range plan.Validators {
		plan.Events = slices.Insert(plan.Events, index, newUpgrade(int64(1000+1500*index), latestRelease, index))
	}
	result := runScenario(t, plan, writePaymentIDTrace(t, 34_000, (protocol.DefaultPaymentRetentionMs-4000)*time.Millisecond))
	requireAllVotingOnLatestRelease(t, result.Report)
	requirePaymentAnswers(t, result.history, append([]string{"pay key_consumed paid", "pay key_consumed conflict", "pay too_old unknown"}, paymentRecordAnswers...)...)
}
