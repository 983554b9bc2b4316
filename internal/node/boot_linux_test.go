package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBootHasOneIDAndTheUptimeAtTheStartOfTheProcess(t *testing.T) {
	earlier, later := readBoot(time.Hour), readBoot(0)
	require.NotEmpty(t, earlier.ID)
	require.Equal(t, earlier.ID, later.ID)
	require.GreaterOrEqual(t, later.Uptime-earlier.Uptime, time.Hour)
}
