package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/devnet/breakdown"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
)

// Validators 0 and 1 gain timelines by an upgrade, and validator 0 loses its first ones in a crash.
func TestRunPaysIDsOnceThroughFaultsAndShowsWhereTheTimeGoes(t *testing.T) {
	plan := newFastScenario(4, previousRelease,
		newUpgrade(2000, latestRelease, 0), newUpgrade(4000, latestRelease, 1), newEvent(7000, scenario.Kill, 0), newEvent(10_000, scenario.Start, 0))
	workload := newWorkload(4, 2000, 60)
	workload.Phases = append(workload.Phases, loadgen.Phase{Name: "faults", DurationMs: 12_000, Rate: 60})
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
