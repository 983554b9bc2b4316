package devnet

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/loadgen"
)

func TestLimitMeterReportsRefusalsByLimitAcrossARestart(t *testing.T) {
	var meter limitMeter
	startTime, trace := time.Unix(1000, 0), &loadgen.Trace{}
	trace.DurationMs = 2000
	for second, refusedCount := range []int{0, 300, 100} {
		if second == 2 {
			meter.restartCounters()
		}
		meter.addSample(startTime.Add(time.Duration(second)*time.Second), fmt.Sprintf(
			"%sblock\"} %d\n%[1]sramp\"} 0\nnerova_lane_block_limit_transactions %[3]d\n", refusalSeriesPrefix, refusedCount, 1000*second))
	}
	require.Equal(t, map[string][]float64{"block": {200}}, meter.computeRefusalRates(startTime, trace))
	require.Equal(t, []float64{1500}, meter.blockLimitIntegral.computePhaseRates(startTime, trace))
}
