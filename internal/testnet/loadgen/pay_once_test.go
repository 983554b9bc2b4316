package loadgen

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

// fakePayer signs two digests with every signer, and pays after a second. The first byte of a digest is the endpoint.
type fakePayer struct {
	Payer
	endpoint byte
}

func (p fakePayer) PayOnce(_ context.Context, _ client.Payment, signers ...protocol.Signer) (client.PaymentResult, error) {
	for index := range 2 * len(signers) {
		if _, err := signers[index/2].SignDigest(protocol.Hash{p.endpoint, byte(index % 2)}); err != nil {
			return client.PaymentResult{}, err
		}
	}
	time.Sleep(time.Second)
	return client.PaymentResult{Resolution: client.Resolution{Status: client.PaymentPaid}, IsPaid: true, Receipt: fakeReceipt}, nil
}

func (p fakePayer) CancelPayment(ctx context.Context, payment client.Payment, signers ...protocol.Signer) (client.PaymentResult, error) {
	result, err := p.PayOnce(ctx, payment, signers...)
	result.Status, result.IsPaid = client.PaymentCanceled, false
	return result, err
}

func formatPaymentLine(from int, id string) string {
	return fmt.Sprintf(`{"at_ms": 5, "op": "transfer", "from": %d, "to": 9, "asset": 0, "amount": 7, "payment_id": %q}`, from, id)
}

func TestCallsWithOneIDRunConcurrentlyOnOneMachine(t *testing.T) {
	lowest := Operation{Legs: []Leg{{From: 1}, {From: 2}}}.findIDOwner()
	trace, err := openText(t, headerLine,
		formatPaymentLine(int(lowest), "INV-1"), formatPaymentLine(int(lowest), "inv-1"), formatPaymentLine(int(3-lowest), "INV-1"),
		`{"at_ms": 5, "op": "resign", "line": 3}`, `{"at_ms": 5, "op": "resubmit", "line": 5}`,
		`{"at_ms": 5, "op": "settlement", "payment_id": "INV-1", "legs": [{"from": 2, "to": 1, "asset": 0, "amount": 5}, {"from": 1, "to": 2, "asset": 0, "amount": 4}]}`,
		formatPaymentLine(int(lowest), "INV-2"), formatPaymentLine(int(lowest), "INV-3"))
	require.NoError(t, err)
	_, history := runTrace(t, trace, &fakeClient{}, func(config *Config) {
		config.OpenPayer = func(endpoint int) (Payer, error) { return fakePayer{endpoint: byte(endpoint)}, nil }
		config.IsSelected = func(line uint64, _ int) bool { return line%2 == 0 }
	})
	var actual []string
	for _, record := range history {
		actual = append(actual, fmt.Sprint(record.Line, record.PaymentLine, record.DoneMs, " ", record.Payment.ID))
		require.Equal(t, []Fingerprint{{byte(record.Node), 0}, {byte(record.Node), 1}}, record.Payment.Signed)
		require.True(t, record.Payment.IsPaid)
	}
	require.Equal(t, []string{
		"2 2 1005 INV-1", "3 2 1005 inv-1", "4 0 1005 INV-1", "5 2 1005 inv-1", "6 2 1005 inv-1", "7 2 1005 INV-1", "8 0 1005 INV-2",
	}, actual)
	require.Equal(t, history[0].Payment.ContentsHash, history[1].Payment.ContentsHash)
	require.NotEqual(t, history[0].Payment.SpellingHash, history[1].Payment.SpellingHash)
	require.NotEqual(t, history[0].Payment.ContentsHash, history[2].Payment.ContentsHash)
}

func TestOwnerCancelsTheIDOfASettlementWithItsCreationTime(t *testing.T) {
	trace, err := openText(t, headerLine,
		`{"at_ms": 5, "op": "settlement", "payment_id": "A", "created_at_ms": -20, "legs": [{"from": 2, "to": 1, "asset": 0, "amount": 5}, {"from": 1, "to": 2, "asset": 0, "amount": 4}]}`,
		`{"at_ms": 9, "op": "cancel", "line": 2}`)
	require.NoError(t, err)
	_, history := runTrace(t, trace, &fakeClient{}, func(config *Config) {
		config.OpenPayer = func(endpoint int) (Payer, error) { return fakePayer{endpoint: byte(endpoint)}, nil }
	})
	require.Equal(t, []client.PaymentStatus{client.PaymentPaid, client.PaymentCanceled}, []client.PaymentStatus{history[0].Payment.Status, history[1].Payment.Status})
	require.Equal(t, []uint64{2, 2}, []uint64{history[0].PaymentLine, history[1].PaymentLine})

	cancel := collectValues(t, trace.resolveSubmissions)[1].original
	call := NewSigner(protocol.Hash{}, time.UnixMilli(1000)).preparePayment(nil, cancel, &HistoryRecord{})
	require.Equal(t, time.UnixMilli(980), call.payment.CreatedAt)
	require.Equal(t, []protocol.PublicKey{DeriveKey(cancel.findIDOwner()).PublicKey()}, protocol.ListPublicKeys(call.signers))
}

func TestSignerFailsOnceItsCallHasReturned(t *testing.T) {
	call := NewSigner(protocol.Hash{}, time.Time{}).preparePayment(nil, Operation{Legs: []Leg{{}}}, &HistoryRecord{})
	require.Empty(t, call.closeSigners())
	_, err := call.signers[0].SignDigest(protocol.Hash{1})
	require.ErrorContains(t, err, "has returned")
}

func TestUnusablePaymentIDIsReportedWithItsLine(t *testing.T) {
	for line, expected := range map[string]string{
		formatPaymentLine(1, ""):                                      "line 3: payment ID",
		`{"at_ms": 5, "op": "resign", "line": 2, "payment_id": "A"}`:  "line 3: payment_id needs a transfer or a settlement",
		`{"at_ms": 5, "op": "cancel", "line": 2, "created_at_ms": 1}`: "line 3: created_at_ms needs a payment_id",
	} {
		_, err := openText(t, headerLine, formatPaymentLine(1, "INV-1"), line)
		require.ErrorContains(t, err, expected)
	}
}

func TestGeneratedPaymentIDsSurviveATraceFile(t *testing.T) {
	generated, err := GenerateTrace(Workload{
		Header: TraceHeader{Accounts: 10, Assets: 1}, Phases: []Phase{{DurationMs: 1000, Rate: 2000}}, PaymentIDShare: 0.5, ResignShare: 0.1,
		DatedShare: 0.5, CreationAge: time.Second, ConflictShare: 0.02, CancelShare: 0.02,
	})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "trace.jsonl")
	require.NoError(t, generated.WriteFile(path))
	opened, err := OpenTrace(path)
	require.NoError(t, err)
	operations := collectValues(t, opened.operations)
	require.Equal(t, collectValues(t, generated.operations), operations)
	var idCount int
	for _, operation := range operations {
		if require.Equal(t, operation.PaymentID != "", operation.Reference != ""); operation.PaymentID != "" {
			idCount++
		}
	}
	require.InDelta(t, 900, idCount, 100)
	require.Greater(t, len(opened.repeatedIDs), 150)
}
