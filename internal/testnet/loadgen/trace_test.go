package loadgen

import (
	"encoding/json"
	"iter"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

const (
	headerLine     = `{"accounts": 3, "assets": 2, "initial_balance": 100}`
	transferLine   = `{"at_ms": 5, "op": "transfer", "from": 1, "to": 2, "asset": 0, "amount": 340282366920938463463374607431768211455}`
	legText        = `{"from": 1, "to": 2, "asset": 0, "amount": "5"}`
	settlementLine = `{"at_ms": 7, "op": "settlement", "legs": [` + legText + `,` + legText + `]}`
	resubmitLine   = `{"at_ms": 9, "op": "resubmit", "line": 3, "node": 3}`
)

func openText(t testing.TB, lines ...string) (*Trace, error) {
	path := filepath.Join(t.TempDir(), "trace.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	return OpenTrace(path)
}

func collectValues[T any](t testing.TB, sequence iter.Seq2[T, error]) (values []T) {
	for value, err := range sequence {
		require.NoError(t, err)
		values = append(values, value)
	}
	return values
}

func TestByteOrderMarkCRLFAndBlankLines(t *testing.T) {
	clean, err := openText(t, headerLine, transferLine, settlementLine, resubmitLine)
	require.NoError(t, err)
	edited, err := openText(t, "\ufeff"+headerLine+"\r", "\r", transferLine+"\r", " ", settlementLine, resubmitLine, "", "")
	require.NoError(t, err)
	expected := collectValues(t, clean.operations)
	require.Equal(t, expected, collectValues(t, edited.operations))
	require.Equal(t, protocol.MaxAmount(), expected[0].Legs[0].Amount)
	require.Equal(t, Operation{Line: 4, AtMs: 9, Kind: KindResubmit, Node: 3, TargetLine: 3}, expected[2])
	require.Equal(t, TraceHeader{3, 2, protocol.NewAmount(100)}, edited.Header)
}

func TestTraceErrorsNameTheLine(t *testing.T) {
	for _, test := range [][2]string{
		{`{"at_ms": 1`, "unexpected end"},
		{`{"op": "transfer"}`, "at_ms is missing"},
		{`{"at_ms": 1, "op": "mint"}`, `op is "mint"`},
		{`{"at_ms": 1, "op": "settlement"}`, "legs is missing"},
		{`{"at_ms": 1, "op": "transfer", "from": 1, "to": 2, "asset": 0}`, "amount is missing"},
		{`{"at_ms": 1, "op": "transfer", "from": -1}`, "from"},
		{`{"at_ms": 1, "op": "transfer", "amount": 1.5}`, `amount "1.5"`},
		{`{"at_ms": 1, "op": "transfer", "amount": -1}`, `amount "-1"`},
		{strings.Replace(transferLine, "455}", "456}", 1), "exceeds 128 bits"},
		{resubmitLine, "resubmit names line 3"},
		{strings.Repeat("x", maxLineSize), "maximum 1048576 bytes"},
	} {
		_, err := openText(t, headerLine, "", transferLine, test[0])
		require.ErrorContains(t, err, "trace.jsonl line 4")
		require.ErrorContains(t, err, test[1])
	}
	_, err := openText(t, transferLine)
	require.ErrorContains(t, err, "line 1: expected a header")
	_, err = openText(t)
	require.ErrorContains(t, err, "is empty")
}

func FuzzParseLine(f *testing.F) {
	for _, line := range []string{headerLine, transferLine, settlementLine, resubmitLine, `{"outcome": "failed", "height": 1, "index": 0}`} {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if header, err := parseHeader(1, text); err == nil {
			require.NotZero(t, header.Accounts)
		}
		if record, err := parseHistoryRecord(1, text); err == nil && record.HasReceipt() {
			require.NotNil(t, record.Index)
		}
		if expected, err := parseOperation(9, text); err == nil {
			encoded, err := json.Marshal(formatOperation(expected))
			require.NoError(t, err)
			actual, err := parseOperation(9, encoded)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func newWorkload() Workload {
	return Workload{
		Seed: 1, Header: TraceHeader{1000, 2, protocol.NewAmount(1e9)}, NodeCount: 4, AccountSkew: 1, NodeSkew: 1,
		Phases:          []Phase{{"steady", 2000, 3000}, {"idle", 1000, 0}, {"burst", 1000, 10_000}},
		NewAccountShare: 0.1, ReferenceShare: 0.1, SettlementShare: 0.1, OverdraftShare: 0.1, ResubmitShare: 0.1,
	}
}

func generateOperations(t *testing.T, workload Workload) []Operation {
	trace, err := GenerateTrace(workload)
	require.NoError(t, err)
	return collectValues(t, trace.operations)
}

func TestGeneratedTraceRoundTrips(t *testing.T) {
	workload := newWorkload()
	workload.KeyedShare, workload.ResignShare, workload.CancelShare = 0.5, 0.1, 0.1
	generated, err := GenerateTrace(workload)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "trace.jsonl")
	require.NoError(t, generated.WriteFile(path))
	actual, err := OpenTrace(path)
	require.NoError(t, err)
	require.Equal(t, workload.Phases, actual.Phases)
	expected := generateOperations(t, workload)
	require.Equal(t, expected, collectValues(t, actual.operations))
	workload.Seed++
	require.NotEqual(t, expected, generateOperations(t, workload))
}

func TestGeneratedRatesAndShares(t *testing.T) {
	var seconds [4]float64
	counts := map[string]float64{}
	for _, operation := range generateOperations(t, newWorkload()) {
		seconds[operation.AtMs/1000]++
		for name, matches := range map[string]bool{
			string(operation.Kind): true,
			"reference":            operation.Reference != "",
			"overdraft":            len(operation.Legs) > 0 && operation.Legs[0].Amount == overdraftAmount,
			"new account":          len(operation.Legs) > 0 && operation.Legs[0].To >= 1000,
		} {
			if matches {
				counts[name]++
			}
		}
	}
	require.InDeltaSlice(t, []float64{3000, 3000, 0, 10_000}, seconds[:], 400)
	for name, expected := range map[string]float64{"resubmit": 1600, "settlement": 1440, "overdraft": 1440, "reference": 1296, "new account": 1296} {
		require.InDelta(t, expected, counts[name], 4*math.Sqrt(expected), name)
	}
}

func TestHotSenderAtSingleNode(t *testing.T) {
	workload := newWorkload()
	workload.HotSenderShare, workload.IsSingleNode, workload.ResubmitShare = 1, true, 0
	for _, operation := range generateOperations(t, workload) {
		require.Zero(t, operation.Node)
		require.Zero(t, operation.Legs[0].From)
	}
	workload.HotSenderShare = 2
	_, err := GenerateTrace(workload)
	require.ErrorContains(t, err, "hot sender share is 2, expected 0 to 1")
}

func TestZipfMatchesItsDistribution(t *testing.T) {
	const sampleCount, rankCount = 200_000, 10
	random := rand.New(rand.NewPCG(1, 1))
	for _, exponent := range []float64{0, 0.5, 0.99, 1, 1.2, maxSkew} {
		var counts, weights [rankCount]float64
		var totalWeight float64
		for index := range weights {
			weights[index] = math.Pow(float64(index+1), -exponent)
			totalWeight += weights[index]
		}
		sampler := NewZipf(rankCount, exponent)
		for range sampleCount {
			counts[sampler.DrawIndex(random)]++
		}
		for index, actual := range counts {
			expected := sampleCount * weights[index] / totalWeight
			require.InDelta(t, expected, actual, 5*math.Sqrt(expected), "exponent %g, index %d", exponent, index)
		}
	}
}
