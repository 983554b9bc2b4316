package monitoring

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
)

func TestNodeThatRefusesPaymentsIsNotReady(t *testing.T) {
	var sample Sample
	sample.IsCurrent, sample.Mode = true, nodeinfo.ModeVoting
	require.True(t, sample.IsReady())
	sample.Storage = &nodeinfo.Storage{PauseReason: "the block volume is full"}
	require.False(t, sample.IsReady())
	sample.Storage.IsNetworkPaused = true
	require.True(t, sample.IsReady(), "no other node is better, and reads and freezes must still reach one")
}
