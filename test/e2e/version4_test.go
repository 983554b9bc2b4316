package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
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
	run := startCheckedRun(t, newVersion4Scenario(), writeTransfers(t, func(index uint64) (from, to, amount uint64) {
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
