package loadgen

import (
	"context"
	"fmt"
	"iter"
	"math"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

// fakeClient succeeds after delay, except for the nonces in answers.
type fakeClient struct {
	delay, blockingDelay time.Duration
	// A nil error means no answer.
	answers map[uint64]error
	sent    [][]byte
}

var fakeReceipt = &protocol.Receipt{Block: &protocol.CertifiedHeader{Header: protocol.Header{Height: 1}}}

func (c *fakeClient) SubmitAsync(ctx context.Context, transaction *protocol.Transaction, done func(*protocol.Receipt, error), _ ...client.Option) {
	c.sent = append(c.sent, transaction.Bytes())
	time.Sleep(c.blockingDelay)
	switch err, found := c.answers[transaction.Nonce()]; {
	case !found:
		time.AfterFunc(c.delay, func() { done(fakeReceipt, nil) })
	case err == nil:
		context.AfterFunc(ctx, func() { done(nil, ctx.Err()) })
	default:
		done(nil, err)
	}
}

func (*fakeClient) StreamBlocks(ctx context.Context, blocks client.BlockRange, _ ...client.Option) iter.Seq2[*client.Block, error] {
	return func(yield func(*client.Block, error) bool) {
		for height := blocks.From; ; height++ {
			time.Sleep(700 * time.Millisecond)
			if !yield(&client.Block{CertifiedHeader: &protocol.CertifiedHeader{Header: protocol.Header{Height: height}}}, ctx.Err()) {
				return
			}
		}
	}
}

func (*fakeClient) GetBalance(context.Context, protocol.Address, protocol.AssetID, ...client.Option) (*client.Balance, error) {
	return &client.Balance{Amount: protocol.NewAmount(5), Block: fakeReceipt.Block}, nil
}

func newConfig(t testing.TB, trace *Trace, fake *fakeClient) Config {
	return Config{Trace: trace, Client: fake, NodeCount: 3, StartTime: time.Now(), HistoryPath: filepath.Join(t.TempDir(), "history.jsonl")}
}

// runTrace runs on a virtual clock that starts at the same time in every call.
func runTrace(t *testing.T, trace *Trace, fake *fakeClient, configure func(*Config)) (result *Result, history []HistoryRecord) {
	synctest.Test(t, func(t *testing.T) {
		config := newConfig(t, trace, fake)
		if configure != nil {
			configure(&config)
		}
		var err error
		result, err = Run(t.Context(), config)
		require.NoError(t, err)
		history = collectValues(t, ReadHistory(config.HistoryPath))
	})
	return result, history
}

func TestOpenLoopRecordsEveryOutcomeInLineOrder(t *testing.T) {
	trace, err := openText(t, headerLine, transferLine, transferLine, transferLine, settlementLine, resubmitLine, `{"at_ms": 9, "op": "resubmit", "line": 6}`)
	require.NoError(t, err)
	fake := &fakeClient{delay: time.Second, answers: map[uint64]error{
		2: nil,
		4: protocol.NewRefusal(protocol.RefusalOverloaded, "queue is full"),
		5: fmt.Errorf("node: %w", protocol.NewRefusal(protocol.RefusalFeatureNotActive, "version 3")),
	}}
	result, history := runTrace(t, trace, fake, nil)
	var actual []string
	for _, r := range history {
		actual = append(actual, fmt.Sprint(r.Line, r.Nonce(), r.Node, r.AtMs, r.DoneMs, " ", r.Outcome, " ", r.Code))
	}
	require.Equal(t, []string{
		"2 2 2 5 30009 unanswered ", "3 3 0 5 1005 succeeded ", "4 4 1 5 5 refused overloaded",
		"5 5 2 7 7 refused feature_not_active", "6 3 0 9 1009 succeeded ", "7 3 1 9 1009 succeeded ",
	}, actual)
	require.NotEqual(t, fake.sent[0], fake.sent[1])
	require.Equal(t, [][]byte{fake.sent[1], fake.sent[1]}, fake.sent[4:])
	require.False(t, history[0].IsResubmitted)
	require.True(t, history[1].IsResubmitted)

	summary := result.Statistics.Summarize()
	require.Equal(t, Histogram{Buckets: map[int64]uint64{1000: 1}, Count: 3}, result.Statistics.Transactions.Latency)
	require.True(t, math.IsInf(float64(summary.Latency.P50), 1))
	require.Equal(t, map[string]uint64{"feature_not_active": 1}, summary.ExpectedRefusals.Codes)
	require.Equal(t, map[Outcome]uint64{OutcomeSucceeded: 2}, summary.Resubmissions.Outcomes)
}

func TestLatencyIncludesLateness(t *testing.T) {
	trace, err := openText(t, headerLine, transferLine, transferLine, transferLine)
	require.NoError(t, err)
	result, _ := runTrace(t, trace, &fakeClient{blockingDelay: 100 * time.Millisecond}, nil)
	require.Equal(t, "200 ms", result.Statistics.Summarize().Lateness.Max.String())
	require.Equal(t, "300 ms", result.Statistics.Summarize().Latency.Max.String())
}

func TestInvalidContentIsSent(t *testing.T) {
	formatTransfer := func(from, asset, amount, referenceSize int) string {
		return fmt.Sprintf(`{"at_ms": 0, "op": "transfer", "from": %d, "to": 9, "asset": %d, "amount": %d, "reference": %q}`,
			from, asset, amount, strings.Repeat("x", referenceSize))
	}
	formatSettlement := func(legCount int) string {
		legs := make([]string, legCount)
		for index := range legs {
			legs[index] = fmt.Sprintf(`{"from": %d, "to": 1, "asset": 0, "amount": 1}`, index)
		}
		return `{"at_ms": 0, "op": "settlement", "legs": [` + strings.Join(legs, ",") + `]}`
	}
	trace, err := openText(t, headerLine, formatTransfer(0, 0, 1, 140), formatTransfer(0, 0, 0, 0), formatTransfer(0, 0, 1, 141),
		formatSettlement(0), formatSettlement(17), formatTransfer(3, 0, 1, 0), formatTransfer(0, 2, 1, 0),
		formatTransfer(0, 0, 1, protocol.MaxTransactionSize))
	require.NoError(t, err)
	fake := &fakeClient{}
	_, history := runTrace(t, trace, fake, nil)
	for index, expected := range []protocol.RefusalCode{"", "malformed", "malformed", "malformed", "malformed", "unknown_sender", "unknown_asset"} {
		require.Equal(t, expected, history[index].PermittedRefusal)
	}
	require.Len(t, fake.sent, 7)
	require.Equal(t, "oversized", history[7].Code)
}

func TestSharesAddUpToTheWholeTrace(t *testing.T) {
	workload := newWorkload()
	workload.Phases = []Phase{{"steady", 2000, 200}, {"burst", 1000, 800}}
	trace, err := GenerateTrace(workload)
	require.NoError(t, err)
	expected, expectedHistory := runTrace(t, trace, &fakeClient{delay: time.Second}, nil)
	merged, mergedHistory := &Statistics{}, make([]HistoryRecord, trace.OperationCount)
	for machineIndex := range 2 {
		result, history := runTrace(t, trace, &fakeClient{delay: time.Second}, func(config *Config) {
			config.IsSelected = func(_ uint64, node int) bool { return node%2 == machineIndex }
		})
		merged.Merge(result.Statistics)
		for _, record := range history {
			mergedHistory[record.Line-firstOperationLine] = record
		}
	}
	require.Equal(t, expectedHistory, mergedHistory)
	require.Equal(t, expected.Statistics, merged)
	require.Equal(t, merged.Seconds[2].Count, merged.Phases[1].Latency.Count)
}

func TestReadersContinueAcrossNodes(t *testing.T) {
	trace, err := openText(t, headerLine)
	require.NoError(t, err)
	result, _ := runTrace(t, trace, &fakeClient{}, func(config *Config) { config.MinDuration, config.ReadsBalances = 10*time.Second, true })
	require.Len(t, result.Reads.Streams[0], 12)
	for index, read := range result.Reads.Streams[0] {
		require.EqualValues(t, index+1, read.Height)
	}
	require.Equal(t, protocol.NewAmount(5), result.Reads.Balances[20].Amount)
	require.Greater(t, result.Reads.Balances[20].MinHeight, result.Reads.Balances[20].Height, "the fake client's balances are stale")
}

func TestRunStopsOnErrors(t *testing.T) {
	trace, err := openText(t, headerLine, transferLine)
	require.NoError(t, err)
	config := newConfig(t, trace, &fakeClient{answers: map[uint64]error{2: nil}})
	config.StartTime = config.StartTime.Add(time.Hour)
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, err = Run(ctx, config)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	config.HistoryPath = t.TempDir()
	_, err = Run(t.Context(), config)
	require.ErrorContains(t, err, config.HistoryPath)
}

// BenchmarkSendTrace measures everything but the SDK: the schedule is faster than any machine.
func BenchmarkSendTrace(b *testing.B) {
	for _, skew := range []float64{0, 1} {
		b.Run(fmt.Sprint("skew=", skew), func(b *testing.B) {
			trace, err := GenerateTrace(Workload{
				Header: TraceHeader{Accounts: 10_000_000, Assets: 1}, AccountSkew: skew, Phases: []Phase{{DurationMs: 50, Rate: maxRate}},
			})
			require.NoError(b, err)
			for b.Loop() {
				r := runner{Config: newConfig(b, trace, &fakeClient{}), origin: time.Now()}
				r.Progress = &Progress{}
				_, err := r.sendTrace(b.Context())
				require.NoError(b, err)
			}
			b.ReportMetric(float64(trace.OperationCount)*float64(b.N)/b.Elapsed().Seconds(), "tx/s")
		})
	}
}
