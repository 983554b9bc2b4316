package devnet

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/checker"
	"nerova.example/ledger/internal/testnet/loadgen"
)

func FuzzSummaryJSON(f *testing.F) {
	seed, err := json.Marshal(Summary{
		Validators: []ValidatorReport{{}}, Nodes: []*checker.NodeSummary{{}}, Observations: []checker.Observation{{}},
		Statistics: &loadgen.Statistics{}, History: &checker.HistorySummary{},
	})
	require.NoError(f, err)
	require.NoError(f, json.Unmarshal(seed, new(Summary)))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Summary
		if json.Unmarshal(data, &first) != nil {
			return
		}
		// A time zone offset above 23 hours decodes but does not encode.
		first.StartTime = first.StartTime.UTC()
		expected, err := json.Marshal(first)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(expected, &second))
		actual, err := json.Marshal(second)
		require.NoError(t, err)
		require.Equal(t, string(expected), string(actual))
	})
}
