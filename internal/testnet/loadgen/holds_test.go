package loadgen

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGeneratedHoldsSurviveATraceFile(t *testing.T) {
	generated, err := GenerateTrace(Workload{
		Header: TraceHeader{Accounts: 10, Assets: 2}, Phases: []Phase{{DurationMs: 10_000, Rate: 200}}, NodeCount: 4,
		HoldShare: 0.5, ReturnShare: 0.5, FreezeShare: 0.02, PaymentIDShare: 0.5, DatedShare: 0.5, ResubmitShare: 0.1,
	})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "trace.jsonl")
	require.NoError(t, generated.WriteFile(path))
	opened, err := OpenTrace(path)
	require.NoError(t, err)
	operations := collectValues(t, opened.operations)
	require.Equal(t, collectValues(t, generated.operations), operations)
	counts := map[OperationKind]int{}
	for _, operation := range operations {
		counts[operation.Kind]++
	}
	for _, kind := range []OperationKind{KindReserve, KindSettle, KindReject, KindReturn, KindFreeze, KindUnfreeze} {
		require.Positive(t, counts[kind], kind)
	}
}

func TestUnusableHoldLineIsReported(t *testing.T) {
	const leg = `"at_ms": 5, "from": 1, "to": 2, "asset": 0, "amount": 7`
	for line, expected := range map[string]string{
		`{"op": "reserve", "duration_ms": 1000, ` + leg + `}`:                   "reserve needs a payment_id",
		`{"op": "reserve", "payment_id": "B", "duration_ms": 999, ` + leg + `}`: "duration_ms is 999",
		`{"op": "return", "payment_id": "B", ` + leg + `}`:                      "original_id is missing",
		`{"at_ms": 5, "op": "settle", "line": 2}`:                               "settle names line 2, expected a reserve",
		`{"at_ms": 5, "op": "settle", "line": 3, "amount": 0}`:                  "amount of the settle is 0",
		`{"at_ms": 5, "op": "cancel", "line": 3}`:                               "expected neither a hold nor a return",
		`{"at_ms": 5, "op": "freeze", "to": 3}`:                                 "freeze needs to and asset",
	} {
		_, err := openText(t, headerLine, formatPaymentLine(1, "INV-1"), `{"op": "reserve", "payment_id": "A", "duration_ms": 1000, `+leg+`}`, line)
		require.ErrorContains(t, err, expected)
	}
}
