package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/protocol"
)

// clockOffsets is a Network whose keys are the connected peers.
type clockOffsets map[protocol.PublicKey]time.Duration

func (c clockOffsets) GetPeerInfo(key protocol.PublicKey) (transport.PeerInfo, bool) {
	offset, isConnected := c[key]
	return transport.PeerInfo{ClockOffset: offset}, isConnected
}

func TestBlockTimeNeedsTheLocalClockOrMostOfTheConnectedPower(t *testing.T) {
	const wallTimeMs, hourMs = 1_800_000_000_000, 3_600_000
	for name, test := range map[string]struct {
		peerOffsets []time.Duration
		isExpected  bool
	}{
		"two of three":         {[]time.Duration{time.Hour, time.Hour + time.Second}, true},
		"two of four":          {[]time.Duration{time.Hour, time.Hour, 0}, false},
		"one of four":          {[]time.Duration{time.Hour}, false},
		"clocks that disagree": {[]time.Duration{time.Hour, 2 * time.Hour}, false},
	} {
		network := clockOffsets{}
		table := NewTable(deriveProbedKey(0), 5, nil, network)
		view := table.NewView(1, newProbedNode(t, 0, 5).validators)
		table.BeginHeight(0, view, view.PredictNext())
		for index, offset := range test.peerOffsets {
			network[deriveProbedKey(index+1)] = offset
			table.HandleSession(deriveProbedKey(index+1), true)
		}
		require.True(t, view.AcceptsBlockTime(wallTimeMs, wallTimeMs), name)
		require.Equal(t, test.isExpected, view.AcceptsBlockTime(wallTimeMs, wallTimeMs+hourMs), name)
	}
}
