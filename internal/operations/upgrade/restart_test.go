package upgrade

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

func TestRestartRequiresMoreThanTwoThirdsToRemainLive(t *testing.T) {
	// The node and 11 peers, of which one is not live, each have power 1. Each operator has two validators.
	status := &nerovav1.GetStatusResponse{
		PublicKey: protocol.PublicKey{0}.String(), Operator: "operator-0", Power: 1, TotalPower: 12, Mode: "voting", IsCurrent: true,
	}
	for index := byte(1); index < 12; index++ {
		status.Peers = append(status.Peers, &nerovav1.Peer{
			PublicKey: protocol.PublicKey{index}.String(), Operator: fmt.Sprintf("operator-%d", index/2), Power: 1, IsLive: index != 11,
		})
	}
	requireVerdict := func(expected bool, reservePercent uint64, selectors ...string) {
		t.Helper()
		verdict, err := EvaluateRestart(status, selectors, reservePercent)
		require.NoError(t, err)
		require.Equal(t, expected, verdict.CanRestart, verdict.Reason)
	}
	requireVerdict(true, 8)
	requireVerdict(false, 9)
	requireVerdict(true, 0, "operator-0", protocol.PublicKey{1}.String())
	requireVerdict(true, 0, "Operator-0", protocol.PublicKey{11}.String()[:16])
	requireVerdict(false, 0, "operator-0", "operator-5")
	_, err := EvaluateRestart(status, []string{"operator-6"}, 0)
	require.ErrorContains(t, err, "matches no operator")

	status.IsCurrent = false
	requireVerdict(false, 0)
	status.Mode = "diverged"
	requireVerdict(true, 0)
	requireVerdict(false, 0, "operator-1")
}
