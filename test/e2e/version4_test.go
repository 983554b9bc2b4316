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
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
)

func TestLatestVersionsRollOutUnderLoadAndStopStaleReleases(t *testing.T) {
	t.Parallel()
	// The other validators can activate versions without these two.
	const staleOnOldest, staleOnPrevious = 4, 5
	plan := newFastScenario(6, oldestRelease)
	plan.Power.List = []uint64{4, 4, 4, 4, 1, 1}
	run := startCheckedRun(t, plan, writeTransfers(t, func(index uint64) (from, to, amount uint64) {
		return index % 1000, (index + 1) % 1000, 1 + index%7
	}))
	run.switchRelease(previousRelease, staleOnPrevious)
	run.switchRelease(latestRelease, 0, 1, 2, 3)
	run.waitForVersion(latestRelease)
	run.waitForBlocks(3)
	var stopHeights []uint64
	for offset, index := range []int{staleOnOldest, staleOnPrevious} {
		status := run.waitForMode(nodeinfo.ModeUnsupportedVersion, index)
		require.Contains(t, status.GetReason(), fmt.Sprintf("requires protocol version %d", previousRelease+offset))
		require.Equal(t, status.GetHeight(), readStoredHeight(t, run.getHome(index)))
		stopHeights = append(stopHeights, status.GetHeight())
	}
	run.switchRelease(latestRelease, staleOnOldest, staleOnPrevious)

	result := run.requirePromises()

	requireAllVotingOnLatestRelease(t, result.Report)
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
	plan := newFastScenario(7, 2, newEvent(0, scenario.Partition, 6), newEvent(0, scenario.Heal))
	run := startCheckedRun(t, replaceRefusedReleases(t, plan), writeTrace(t, workload))

	// The replacements of releases 2 and 3 run beside the latest, which is rolled back under versions 2 and 3.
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

// requireEqualRefusals submits a keyed transfer, and one whose format only the latest release has, to each validator alone.
func (n *testNetwork) requireEqualRefusals() {
	n.t.Helper()
	keyedTransfer, err := loadgen.NewSigner(n.Genesis.Hash(), time.Now()).SignOperation(loadgen.Operation{
		Kind: loadgen.KindTransfer, Legs: []loadgen.Leg{{To: 1, Amount: protocol.NewAmount(1)}}, IsKeyed: true,
	})
	require.NoError(n.t, err)
	operation, err := payment.NewRecorded(validTransfer, record.Details{ID: "rent"})
	require.NoError(n.t, err)
	recordedTransfer, err := n.client.Sign(operation, senderKey)
	require.NoError(n.t, err)
	for _, transaction := range []*protocol.Transaction{keyedTransfer, recordedTransfer} {
		refusals := make([]*client.InconclusiveRefusalError, len(n.Genesis.Validators))
		for index := range refusals {
			_, err := n.client.Submit(n.t.Context(), transaction, client.WithOnlyEndpoint(index), client.WithFirstSubmission())
			require.ErrorAs(n.t, err, &refusals[index])
			require.Equal(n.t, protocol.RefusalFeatureNotActive, refusals[index].Code)
			require.Equal(n.t, refusals[0], refusals[index], "validator %d", index)
		}
	}
}

func TestEveryReleaseRefusesVersion4AlikeAtFortyPercent(t *testing.T) {
	t.Parallel()
	network := testNetwork{t: t}
	network.Network, network.client = startNetwork(t, replaceRefusedReleases(t, newFastScenario(5, 2)))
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
