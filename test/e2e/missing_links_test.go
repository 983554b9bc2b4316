package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/operations/upgrade"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// The cut outlasts the session of its link, and the checker requires blocks throughout.
func TestExactQuorumCommitsAcrossAMissingLink(t *testing.T) {
	t.Parallel()
	for name, isOneWay := range map[string]bool{"both_ways": false, "one_way": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cut := newLinkCut(2000, 0, 1)
			cut.IsOneWay = isOneWay
			plan := newFastScenario(4, latestRelease, newEvent(0, scenario.Kill, 3), cut)

			result := runScenario(t, plan, writeTrace(t, newWorkload(3, 14_000, 50)))

			for _, record := range result.history {
				require.True(t, record.HasReceipt(), "%+v", record)
			}
		})
	}
}

func TestTwoGroupsWorkThroughOneValidator(t *testing.T) {
	t.Parallel()
	const bridge = 2
	run := startBackgroundLoad(t, newFastScenario(5, latestRelease, newLinkCut(0, 0, 3, 4), newLinkCut(0, 1, 3, 4)))
	bridgeKey := run.getStatus(bridge).GetPublicKey()

	// Without a signing record, the handshake needs the replies of all four others.
	run.applyAction(scenario.WipeDisk, 0)
	status := run.waitForStatus(0, func(status *nerovav1.GetStatusResponse) bool {
		liveCount, relayedCount, missingCount := 0, 0, 0
		for _, peer := range status.GetPeers() {
			missingCount += len(peer.GetMissingLinks())
			if peer.GetIsLive() {
				liveCount++
			}
			if slices.Equal(peer.GetRelays(), []string{bridgeKey}) {
				relayedCount++
			}
		}
		return nodeinfo.Mode(status.GetMode()) == nodeinfo.ModeVoting && status.GetIsCurrent() && liveCount == 4 && relayedCount == 2 && missingCount == 4
	})

	for key, expected := range map[string]bool{status.GetPublicKey(): true, bridgeKey: false} {
		verdict, err := upgrade.EvaluateRestart(status, []string{key}, new(uint64(0)))
		require.NoError(t, err)
		require.Equal(t, expected, verdict.CanRestart, verdict.Reason)
	}
	run.waitForBlocks(10)
	run.requirePromises()
}
