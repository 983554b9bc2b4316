package background

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseFollowsTheLoad(t *testing.T) {
	for utilization, expectedMs := range map[float64]time.Duration{-0.1: 0, 0: 0, 0.5: 40, 1: 80, 1.2: 80} {
		require.Equal(t, expectedMs*time.Millisecond, computePause(10*time.Millisecond, utilization))
	}
	require.Less(t, computePause(time.Hour, 1), time.Second, "the process was suspended during the step")
}
