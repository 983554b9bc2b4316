package monitoring

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestNodeThatRefusesPaymentsIsNotReady(t *testing.T) {
	var sample Sample
	sample.IsCurrent, sample.Mode = true, nodeinfo.ModeVoting
	require.True(t, sample.IsReady())
	sample.Storage = &nodeinfo.Storage{PauseReason: "the block volume is full"}
	knownissue.ExpectFailure(t, "ready despite PauseReason", func(t require.TestingT) {
		require.False(t, sample.IsReady(), "ready despite PauseReason")
	})
}
