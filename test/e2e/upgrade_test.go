package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
)

func TestRollingUpgradeSettlesEveryKindOfLine(t *testing.T) {
	plan := newFastScenario(4, 1)
	require.NoError(t, plan.AddRollingUpgrade(24*time.Second, 1))
	workload := newWorkload(4, 28_000, 300)
	workload.ReferenceShare, workload.SettlementShare, workload.NewAccountShare = 0.1, 0.1, 0.1
	workload.OverdraftShare, workload.ResubmitShare = 0.1, 0.1

	result := runScenario(t, plan, writeTrace(t, workload))

	requireVoting(t, result.Report, 3, 3, 3, 3)
	require.Len(t, result.Activations, 2)
	classCounts := map[string]int{}
	for _, record := range result.history {
		require.True(t, record.HasReceipt() || record.Code == "feature_not_active", "%+v", record)
		classCounts[fmt.Sprintf("%s v%d %s %s", record.Op, record.Version, record.Outcome, record.Code)]++
	}
	for _, expected := range []string{
		"transfer v1 succeeded ", "transfer v1 failed insufficient_funds",
		"transfer v2 refused feature_not_active", "transfer v2 succeeded ",
		"settlement v3 refused feature_not_active", "settlement v3 succeeded ", "settlement v3 failed insufficient_funds",
		"resubmit v1 succeeded ", "resubmit v1 failed insufficient_funds",
	} {
		require.Contains(t, classCounts, expected)
	}
}

func TestNewFormatIsRefusedWhileFortyPercentHasUpgraded(t *testing.T) {
	const transactionsPerBlock, blockCount, loadStartMs = 3000, 10, 6000
	plan := scenario.New(5, 1)
	plan.ActivationDelay = fastActivationDelay
	plan.Events = []scenario.Event{newUpgrade(0, 2, 0), newUpgrade(3000, 3, 1)}
	lines := []string{`{"accounts": 1000, "assets": 1, "initial_balance": 1000000}`}
	for index := range blockCount * transactionsPerBlock {
		node, reference := index%5, ""
		if index%transactionsPerBlock == transactionsPerBlock/2 {
			node, reference = index/transactionsPerBlock%5, `, "reference": "INV-1"`
		}
		lines = append(lines, fmt.Sprintf(`{"at_ms": %d, "node": %d, "op": "transfer", "from": %d, "to": %d, "asset": 0, "amount": 1%s}`,
			loadStartMs+index*1000/transactionsPerBlock, node, index%1000, (index+1)%1000, reference))
	}

	result := runScenario(t, plan, writeLines(t, lines...))

	requireVoting(t, result.Report, 2, 3, 1, 1, 1)
	require.Empty(t, result.Activations)
	require.Equal(t, map[string]uint64{"feature_not_active": blockCount}, result.ExpectedRefusals.Codes)
	require.Equal(t, map[loadgen.Outcome]uint64{loadgen.OutcomeSucceeded: blockCount * (transactionsPerBlock - 1)}, result.Outcomes)
}

func TestLineAtANodeThatIsPausedAcrossTheActivationIsNoViolation(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(4, 1)
	plan.Power.List, plan.ActivationDelay = []uint64{1, 10, 10, 10}, fastActivationDelay
	paused := scenario.Target{Validators: []int{0}}
	plan.Events = []scenario.Event{
		{Action: scenario.Pause, Target: paused}, newUpgrade(12_000, 2, 1, 2, 3), {AtMs: 20_000, Action: scenario.Resume, Target: paused},
	}

	result := runScenario(t, plan, writeLines(t, `{"accounts": 2, "assets": 1, "initial_balance": 1}`,
		`{"at_ms": 1000, "node": 0, "op": "transfer", "from": 0, "to": 1, "asset": 0, "amount": 1, "reference": "INV-1"}`))

	require.Empty(t, result.Violations)
	require.True(t, result.history[0].WasInactive)
}
