package laneplane

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/lanes"
)

func TestSkippedFlushesNeverIncludeTheLastOnesBeforeTheDeadline(t *testing.T) {
	const deadline = time.Second
	for name, row := range map[string]struct {
		status        lanes.Status
		isLoadLight   bool
		expectedCount int
	}{
		"large forwards":             {lanes.Status{}, false, 40},
		"light load":                 {lanes.Status{}, true, 13},
		"light load with a queue":    {lanes.Status{HasQueued: true}, true, 40},
		"small forwards and a queue": {lanes.Status{HasSmallForwards: true, HasQueued: true}, false, 16},
	} {
		var flushTimes []time.Duration
		for now := time.Duration(0); now < deadline; flushTimes = append(flushTimes, now) {
			now = scheduleFlush(now, deadline, chooseFlushInterval(row.status, row.isLoadLight))
		}
		require.Len(t, flushTimes, row.expectedCount, name)
		require.Equal(t, []time.Duration{deadline - 2*lanes.FlushInterval, deadline - lanes.FlushInterval, deadline}, flushTimes[len(flushTimes)-3:], name)
	}
}
