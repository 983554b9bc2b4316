package e2e

import (
	"fmt"
	"math"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/devnet/scenario"
	"nerova.example/ledger/internal/loadgen"
	"nerova.example/ledger/internal/node/nodeinfo"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/valuedate"
)

// Under newVersion4Scenario, the other validators can activate versions without these two.
const (
	staleOnRelease2 = 4
	staleOnRelease3 = 5
)

// buildVersion4 builds the working tree with the test-only protocol version 4 as release 4.
var buildVersion4 = sync.OnceValue(func() error {
	output, err := exec.Command("go", "build", "-buildvcs=false", "-tags", "version4",
		"-o", filepath.Join(releaseDirectory, "nerova-4"), "nerova.example/ledger/cmd/nerova").CombinedOutput()
	if err != nil {
		return fmt.Errorf("build with the tag version4: %w\n%s", err, output)
	}
	return nil
})

func newVersion4Scenario(t *testing.T) *scenario.Scenario {
	t.Helper()
	if testing.Short() {
		t.Skip("builds a binary with protocol version 4")
	}
	require.NoError(t, buildVersion4())
	plan := newFastScenario(6, 2)
	plan.Power.List = []uint64{4, 4, 4, 4, 1, 1}
	return plan
}

// activateVersion4 returns the height at which each stale validator stopped.
func (n *testNetwork) activateVersion4() (stopHeights []uint64) {
	n.t.Helper()
	n.switchRelease(4, 1, 2, 3)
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
	// The checker's model lacks version 4, so the load has no transfer to its sender.
	run := startCheckedRun(t, newVersion4Scenario(t), writeTransfers(t, func(index uint64) (from, to, amount uint64) {
		return index % 1000, (index + 1) % 1000, 1 + index%7
	}))
	run.switchRelease(3, staleOnRelease3)
	run.switchRelease(4, 0)
	stopHeights := run.activateVersion4()
	run.switchRelease(4, staleOnRelease2, staleOnRelease3)

	result := run.requirePromises()

	requireVoting(t, result.Report, 4, 4, 4, 4, 4, 4)
	require.Len(t, result.Activations, 2)
	for index, activation := range result.Activations {
		require.Equal(t, stopHeights[index]+1, activation.Height)
	}
}

func TestVersion4ChangesResultsOnlyOnceActive(t *testing.T) {
	t.Parallel()
	run := &testNetwork{t: t}
	run.Network, run.client = startNetwork(t, newVersion4Scenario(t))
	sender := loadgen.DeriveKey(1)
	toSender := protocol.Transfer{To: sender.PublicKey().Address(), Amount: protocol.NewAmount(5)}
	toOther := protocol.Transfer{To: loadgen.DeriveKey(testAccounts.Accounts).PublicKey().Address(), Amount: protocol.NewAmount(7)}
	submitOperation := func(index int, operation protocol.Operation) (*protocol.Receipt, error) {
		transaction, err := run.client.Sign(operation, sender)
		require.NoError(t, err)
		return run.client.Submit(t.Context(), transaction, client.WithOnlyEndpoint(index))
	}
	var results []protocol.Result
	requireResult := func(expected protocol.ResultCode, operation protocol.Operation) {
		receipt, err := submitOperation(0, operation)
		require.NoError(t, err)
		require.Equal(t, expected, receipt.Result.Code)
		results = append(results, receipt.Result)
	}

	run.switchRelease(3, staleOnRelease3)
	run.switchRelease(4, 0)
	for _, index := range []int{staleOnRelease2, staleOnRelease3, 0} {
		_, err := submitOperation(index, valuedate.Transfer{Transfer: toOther})
		var refusal *protocol.Refusal
		require.ErrorAs(t, err, &refusal)
		require.Equal(t, protocol.RefusalFeatureNotActive, refusal.Code, "validator %d", index)
	}
	requireResult(protocol.ResultSucceeded, toSender)

	run.activateVersion4()
	requireResult(valuedate.ResultSelfTransfer, toSender)
	requireResult(valuedate.ResultTooEarly, valuedate.Transfer{Transfer: toOther, NotBeforeMs: math.MaxUint64})
	requireResult(protocol.ResultSucceeded, valuedate.Transfer{Transfer: toOther})

	for _, index := range []int{staleOnRelease2, staleOnRelease3} {
		run.switchRelease(4, index)
		for _, expected := range results {
			receipt, err := run.client.WaitForReceipt(t.Context(), expected.ID, client.WithOnlyEndpoint(index))
			require.NoError(t, err)
			require.Equal(t, expected, receipt.Result)
		}
		balance, err := run.client.GetBalance(t.Context(), toOther.To, 0, client.WithOnlyEndpoint(index))
		require.NoError(t, err)
		require.Equal(t, toOther.Amount, balance.Amount)
		require.NotEmpty(t, run.readHeaders(index), "the log continues from height 1, without a snapshot")
	}
	requireConvergence(t, run.Network)
}
