package loadgen

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestMergedPercentileIsNeverUnderstated(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		samples := rapid.SliceOfN(rapid.Int64Range(0, 1e6), 1, 500).Draw(t, "samples")
		var halves [2]Histogram
		for index, sample := range samples {
			halves[index%2].addSample(sample, finePrecisionBits)
		}
		halves[0].Merge(halves[1])
		slices.Sort(samples)
		expected, actual := samples[(len(samples)*99+99)/100-1], int64(halves[0].ComputePercentiles().P99)
		require.GreaterOrEqual(t, actual, expected)
		require.LessOrEqual(t, actual, expected+expected/2048)
	})
}

func TestInfiniteLatencyInJSON(t *testing.T) {
	var histogram Histogram
	histogram.addSample(7, finePrecisionBits)
	histogram.addSample(infiniteLatency, finePrecisionBits)
	encoded, err := json.Marshal(histogram.ComputePercentiles())
	require.NoError(t, err)
	require.JSONEq(t, `{"p50": 7, "p99": 1e9, "p999": 1e9, "max": 1e9, "count": 2}`, string(encoded))
	var decoded Percentiles
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.Equal(t, "7 ms, infinite", decoded.P50.String()+", "+decoded.P99.String())
}
