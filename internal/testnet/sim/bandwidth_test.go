package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/transport"
)

func TestAccessLinkKeepsItsRateOnlyDuringTheFault(t *testing.T) {
	const messageSize, bitRate, duration = 1000 - frameOverheadBytes, 8000, 2500 * time.Millisecond
	bufferedAt := func(dueAt time.Duration) time.Duration { return dueAt + maxBufferDelay }
	for name, test := range map[string]struct {
		lanes    []transport.Lane
		expected []time.Duration
	}{
		"bulk":      {[]transport.Lane{transport.LaneBulk, transport.LaneSync, transport.LaneBulk, transport.LaneBulk}, []time.Duration{1e9, 2e9, duration, duration}},
		"consensus": {make([]transport.Lane, 4), []time.Duration{1e9, 2e9, duration, duration}},
		"both":      {[]transport.Lane{transport.LaneBulk, transport.LaneBulk, transport.LaneConsensus}, []time.Duration{1e9, duration, bufferedAt(1e9)}},
	} {
		t.Run(name, func(t *testing.T) {
			s, target, actual := &simulation{}, &host{}, make([]time.Duration, len(test.lanes))
			s.limitBitRates(target, bitRate, 0, duration)
			for index, lane := range test.lanes {
				s.passAccessLink(&target.uplink, transmission{lane: lane, size: messageSize, done: func() { actual[index] = s.now }})
			}
			s.runUntil(time.Minute)
			require.Equal(t, test.expected, actual)
		})
	}
}
