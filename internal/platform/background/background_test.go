package background

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseFollowsTheLoad(t *testing.T) {
	for utilization, expectedMs := range map[float64]int64{-0.1: 0, 0: 0, 0.5: 40, 1: 80, 1.2: 80} {
		require.Equal(t, expectedMs, computePause(10*time.Millisecond, utilization).Milliseconds())
	}
	require.Less(t, computePause(time.Hour, 1), time.Second, "the process was suspended during the step")
}
