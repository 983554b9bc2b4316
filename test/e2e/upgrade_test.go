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
	t.Parallel()
	plan := newFastScenario(4, 2)
	require.NoError(t, plan.AddRollingUpgrade((latestRelease-2)*12*time.Second, 1))
	workload := newWorkload(4, (latestRelease-2)*12_000+4000, 300)
	workload.ReferenceShare, workload.SettlementShare, workload.NewAccountShare = 0.1, 0.1, 0.1
	workload.OverdraftShare, workload.ResubmitShare = 0.1, 0.1
	workload.KeyedShare, workload.ResignShare, workload.CancelShare = 0.3, 0.1, 0.05

	result := runScenario(t, plan, writeTrace(t, workload))

	requireAllVotingOnLatestRelease(t, result.Report)
	require.Len(t, result.Activations, latestRelease-2)
	requireLineClasses(t, result.history,
		"transfer v1 succeeded ", "transfer v1 failed insufficient_funds",
		"transfer v2 succeeded ",
		"settlement v3 refused feature_not_active", "settlement v3 succeeded ", "settlement v3 failed insufficient_funds",
		"transfer v4 refused feature_not_active", "transfer v4 succeeded ", "transfer v4 failed insufficient_funds", "settlement v4 succeeded ",
		"resign v4 refused feature_not_active", "resign v4 succeeded ", "resign v4 failed key_consumed",
		"cancel v4 refused feature_not_active", "cancel v4 succeeded ", "cancel v4 failed key_consumed",
		"resubmit v1 succeeded ", "resubmit v1 failed insufficient_funds",
	)
}

// requireLineClasses requires a receipt or feature_not_active for every line, and a line of each
// expected class: its operation, version, outcome and code.
func requireLineClasses(t *testing.T, history []loadgen.HistoryRecord, expectedClasses ...string) {
	t.Helper()
	classCounts := map[string]int{}
	for _, record := range history {
		require.True(t, record.HasReceipt() || record.Code == "feature_not_active", "%+v", record)
		classCounts[fmt.Sprintf("%s v%d %s %s", record.Op, record.Version, record.Outcome, record.Code)]++
	}
	t.Log(classCounts)
	for _, expected := range expectedClasses {
		require.Contains(t, classCounts, expected)
	}
}

func TestNewFormatIsRefusedWhileFortyPercentHasUpgraded(t *testing.T) {
	t.Parallel()
	const transactionsPerBlock, blockCount, loadStartMs = 3000, 10, 6000
	plan := replaceRefusedReleases(t, scenario.New(5, 2))
	plan.ActivationDelay = fastActivationDelay
	plan.Events = []scenario.Event{newUpgrade(0, 3, 0), newUpgrade(3000, latestRelease, 1)}
	lines := []string{`{"accounts": 1000, "assets": 1, "initial_balance": 1000000}`}
	// Each node gets a settlement, of version 3, and then a keyed transfer, of version 4.
	newFormats := []string{`"op": "settlement", "legs": [{%[1]s}, {%[1]s}]`, `"op": "transfer", %s, "keyed": true`}
	for index := range blockCount * transactionsPerBlock {
		node, format := index%5, `"op": "transfer", %s`
		if block := index / transactionsPerBlock; index%transactionsPerBlock == transactionsPerBlock/2 {
			node, format = block%5, newFormats[block/5]
		}
		leg := fmt.Sprintf(`"from": %d, "to": %d, "asset": 0, "amount": 1`, index%1000, (index+1)%1000)
		lines = append(lines, fmt.Sprintf(`{"at_ms": %d, "node": %d, %s}`, loadStartMs+index*1000/transactionsPerBlock, node, fmt.Sprintf(format, leg)))
	}

	result := runScenario(t, plan, writeLines(t, lines...))

	requireVoting(t, result.Report, 3, latestRelease, 2, 2, 2)
	require.Empty(t, result.Activations)
	require.Equal(t, map[string]uint64{"feature_not_active": blockCount}, result.ExpectedRefusals.Codes)
	require.Equal(t, map[loadgen.Outcome]uint64{loadgen.OutcomeSucceeded: blockCount * (transactionsPerBlock - 1)}, result.Outcomes)
}

func TestLineAtANodeThatIsPausedAcrossTheActivationIsNoViolation(t *testing.T) {
	t.Parallel()
	plan := replaceRefusedReleases(t, newFastScenario(4, 3))
	plan.Power.List, plan.ActivationDelay = []uint64{1, 10, 10, 10}, fastActivationDelay
	paused := scenario.Target{Validators: []int{0}}
	plan.Events = []scenario.Event{
		{Action: scenario.Pause, Target: paused}, newUpgrade(12_000, latestRelease, 1, 2, 3), {AtMs: 20_000, Action: scenario.Resume, Target: paused},
	}

	result := runScenario(t, plan, writeLines(t, `{"accounts": 2, "assets": 1, "initial_balance": 1}`,
		`{"at_ms": 1000, "node": 0, "op": "transfer", "from": 0, "to": 1, "asset": 0, "amount": 1, "keyed": true}`))

	require.Empty(t, result.Violations)
	require.True(t, result.history[0].WasInactive)
}
