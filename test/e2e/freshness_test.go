package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/devnet/scenario"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// The blocks that waited in its sockets let it commit after the pause, but prove nothing.
func TestPausedAndPartitionedValidatorServesNoOldBalance(t *testing.T) {
	t.Parallel()
	const target = 3
	n := startTestNetwork(t, newFastScenario(4, oldestRelease, newEvent(0, scenario.Partition, target)))
	n.switchRelease(previousRelease, 1)
	n.switchRelease(latestRelease, target)
	n.waitForStatus(target, (*nerovav1.GetStatusResponse).GetIsCurrent)
	n.applyAction(scenario.Pause, target)
	n.waitForBlocks(2)
	n.applyAction(scenario.Partition, target)
	n.waitForBlocks(30)

	n.applyAction(scenario.Resume, target)
	for range 200 {
		balance, err := n.readUnverifiedBalance(t.Context(), target)
		require.ErrorContains(t, err, "unavailable", "served height %d of %d", balance.GetHeight(), n.getStatus(0).GetHeight())
		time.Sleep(5 * time.Millisecond)
	}
	n.applyAction(scenario.Heal, target)
	n.waitForStatus(target, (*nerovav1.GetStatusResponse).GetIsCurrent)
}
