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
		"quorum":               {[]time.Duration{time.Hour, time.Hour, time.Hour}, true},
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
		require.True(t, view.AcceptsBlockTime(wallTimeMs, wallTimeMs+hourMs, wallTimeMs), name)
		require.Equal(t, test.isExpected, view.AcceptsBlockTime(wallTimeMs, wallTimeMs+hourMs, wallTimeMs+hourMs), name)
		require.Equal(t, name == "quorum", view.AcceptsBlockTime(wallTimeMs, wallTimeMs, wallTimeMs+hourMs), "%s, without a local clock step", name)
	}
}

// newClockView returns the view of validator 0. Validator i+1 is connected if peerOffsets has index i.
func newClockView(t *testing.T, powers []uint64, peerOffsets ...time.Duration) *View {
	var validators []protocol.Validator
	for index, power := range powers {
		validators = append(validators, protocol.Validator{PublicKey: deriveProbedKey(index), Power: power, Operator: "operator"})
	}
	set, err := protocol.NewValidatorSet(validators)
	require.NoError(t, err)
	network := clockOffsets{}
	table := NewTable(deriveProbedKey(0), 5, nil, network)
	view := table.NewView(1, set)
	table.BeginHeight(0, view, view.PredictNext())
	for index, offset := range peerOffsets {
		network[deriveProbedKey(index+1)] = offset
		table.HandleSession(deriveProbedKey(index+1), true)
	}
	return view
}

func TestClockSkewIsWeightedByPower(t *testing.T) {
	const offset = 30 * time.Second
	correct := newClockView(t, []uint64{30, 30, 30, 1, 1, 1}, 0, 0, offset, offset, offset).table
	correct.MeasureClockSkew()
	require.Zero(t, correct.ClockSkew())
	wrong := newClockView(t, []uint64{1, 1, 1, 30, 30, 30}, 0, 0, -offset, -offset, -offset).table
	wrong.MeasureClockSkew()
	require.Equal(t, offset, wrong.ClockSkew())
}

func TestClocksOfOverOneThirdAreNotOverruled(t *testing.T) {
	const wallTimeMs, hourMs = 1_800_000_000_000, 3_600_000
	require.False(t, newClockView(t, []uint64{17, 17, 33, 33}, 0, time.Hour, time.Hour).AcceptsBlockTime(wallTimeMs, wallTimeMs+hourMs, wallTimeMs+hourMs))
	require.True(t, newClockView(t, []uint64{16, 17, 34, 33}, 0, time.Hour).AcceptsBlockTime(wallTimeMs, wallTimeMs+hourMs, wallTimeMs+hourMs))
}

func TestAcceptableClockOfMostValidatorsIsNotSkewed(t *testing.T) {
	table := newClockView(t, []uint64{10, 10, 10, 40}, 0, 0, 7*time.Second).table
	table.MeasureClockSkew()
	require.Zero(t, table.ClockSkew())
}

func TestFollowerMeasuresItsClockAgainstAnyPeers(t *testing.T) {
	for _, peerIndexes := range [][]int{{1}, {5}, {5, 6}} {
		for _, clockError := range []time.Duration{-3 * time.Second, 3 * time.Second} {
			n := newProbedNode(t, 4, 5, peerIndexes...)
			n.clockError = clockError
			n.table.MeasureClockSkew()
			require.Equal(t, clockError, n.table.ClockSkew(), "peers %v", peerIndexes)
		}
	}
}
