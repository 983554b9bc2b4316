package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

// Under newVersion4Scenario, the other validators can activate versions without these two.
const (
	staleOnRelease2 = 4
	staleOnRelease3 = 5
)

func newVersion4Scenario() *scenario.Scenario {
	plan := newFastScenario(6, 2)
	plan.Power.List = []uint64{4, 4, 4, 4, 1, 1}
	return plan
}

// activateVersion4 returns the height at which each stale validator stopped.
func (n *testNetwork) activateVersion4() (stopHeights []uint64) {
	n.t.Helper()
	n.switchRelease(4, 1)
	n.switchRelease(latestRelease, 2, 3)
	n.waitForVersion(4)
	n.waitForBlocks(3)
	for offset, index := range []int{staleOnRelease2, staleOnRelease3} {
		status := n.waitForMode(nodeinfo.ModeUnsupportedVersion, index)
		require.Contains(n.t, status.GetReason(), fmt.Sprintf("requires protocol version %d", 3+offset))
		require.Equal(n.t, status.GetHeight(), readStoredHeight(n.t, n.getHome(index)))
		stopHeights = append(stopHeights, status.GetHeight())
	}
	return stopHeights
}

func TestVersion4RollsOutUnderLoad(t *testing.T) {
	t.Parallel()
	run := startCheckedRun(t, newVersion4Scenario(), writeTransfers(t, func(index uint64) (from, to, amount uint64) {
		return index % 1000, (index + 1) % 1000, 1 + index%7
	}))
	run.switchRelease(3, staleOnRelease3)
	run.switchRelease(latestRelease, 0)
	stopHeights := run.activateVersion4()
	run.switchRelease(latestRelease, staleOnRelease2, staleOnRelease3)

	result := run.requirePromises()

	requireVoting(t, result.Report, latestRelease, 4, latestRelease, latestRelease, latestRelease, latestRelease)
	require.Len(t, result.Activations, 2)
	for index, activation := range result.Activations {
		require.Equal(t, stopHeights[index]+1, activation.Height)
	}
}

func TestResignedPaymentsSurviveTheRolloutAndFaults(t *testing.T) {
	t.Parallel()
	workload := newWorkload(7, 5*waitTimeout.Milliseconds(), backgroundRate)
	workload.SettlementShare, workload.OverdraftShare, workload.ResubmitShare = 0.1, 0.05, 0.05
	workload.KeyedShare, workload.ResignShare, workload.CancelShare = 0.5, 0.3, 0.1
	// The two events put proxies in front of the validators.
	run := startCheckedRun(t, newFastScenario(7, 2, newEvent(0, scenario.Partition, 6), newEvent(0, scenario.Heal)), writeTrace(t, workload))

	// Releases 2, 3 and the latest run together, and the latest is rolled back under versions 2 and 3.
	run.switchRelease(3, 0, 1, 2, 3)
	run.switchRelease(latestRelease, 0, 1)
	run.waitForBlocks(2 * fastActivationDelay)
	run.switchRelease(3, 1)
	require.EqualValues(t, 2, run.getStatus(0).GetProtocolVersion())
	run.switchRelease(3, 4, 5, 6)
	run.waitForVersion(3)
	run.switchRelease(latestRelease, 1, 2, 3, 4)
	run.applyAction(scenario.Kill, 2)
	run.switchRelease(3, 2)
	run.waitForBlocks(2 * fastActivationDelay)
	require.EqualValues(t, 3, run.getStatus(0).GetProtocolVersion())
	run.switchRelease(4, 2, 5, 6)
	run.waitForVersion(4)

	for index, fault := range [][2]scenario.Action{{scenario.Kill, scenario.Start}, {scenario.Pause, scenario.Resume}, {scenario.Partition, scenario.Heal}} {
		targets := []int{2*index + 1, 2*index + 2}
		run.applyAction(fault[0], targets...)
		run.waitForBlocks(8)
		run.applyAction(fault[1], targets...)
		requireConvergence(t, run.Network)
	}
	result := run.collectResult()

	require.Empty(t, result.Violations)
	require.Positive(t, result.Checked.StateHeight)
	requireVoting(t, result.Report, latestRelease, latestRelease, 4, latestRelease, latestRelease, 4, 4)
	require.Len(t, result.Activations, 2)
	requireLineClasses(t, result.history,
		"transfer v4 refused feature_not_active", "transfer v4 succeeded ", "settlement v4 succeeded ",
		"resign v4 succeeded ", "resign v4 failed key_consumed", "resign v4 failed key_canceled",
		"cancel v4 succeeded ", "cancel v4 failed key_consumed",
	)
}

// requireEqualRefusals submits a keyed transfer to each validator alone.
func (n *testNetwork) requireEqualRefusals() {
	n.t.Helper()
	transaction, err := loadgen.NewSigner(n.Genesis.Hash(), time.Now()).SignOperation(loadgen.Operation{
		Kind: loadgen.KindTransfer, Legs: []loadgen.Leg{{To: 1, Amount: protocol.NewAmount(1)}}, IsKeyed: true,
	})
	require.NoError(n.t, err)
	refusals := make([]*client.InconclusiveRefusalError, len(n.Genesis.Validators))
	for index := range refusals {
		_, err := n.client.Submit(n.t.Context(), transaction, client.WithOnlyEndpoint(index), client.WithFirstSubmission())
		require.ErrorAs(n.t, err, &refusals[index])
		require.Equal(n.t, protocol.RefusalFeatureNotActive, refusals[index].Code)
		require.Equal(n.t, refusals[0], refusals[index], "validator %d", index)
	}
}

func TestEveryReleaseRefusesVersion4AlikeAtFortyPercent(t *testing.T) {
	t.Parallel()
	network := testNetwork{t: t}
	network.Network, network.client = startNetwork(t, newFastScenario(5, 2))
	network.switchRelease(latestRelease, 0)
	network.switchRelease(4, 1)
	network.switchRelease(3, 2)
	requireConvergence(t, network.Network)
	network.requireEqualRefusals()

	network.switchRelease(3, 3, 4)
	network.waitForVersion(3)
	requireConvergence(t, network.Network)
	network.requireEqualRefusals()
}
