package loadgen

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
)

const keyedLine = `{"at_ms": 1, "op": "transfer", "from": 1, "to": 2, "asset": 1, "amount": 5, "reference": "INV-1", "keyed": true}`

func TestResignAndCancelUseTheKeyOfTheirPayment(t *testing.T) {
	trace, err := openText(t, headerLine,
		`{"at_ms": 1, "op": "settlement", "keyed": true, "legs": [`+legText+`,`+legText+`]}`,
		`{"at_ms": 1, "op": "transfer", "from": 2, "to": 1, "asset": 0, "amount": 5, "keyed": true}`,
		keyedLine,
		`{"at_ms": 50, "op": "resign", "line": 4}`,
		`{"at_ms": 60, "op": "resubmit", "line": 5}`,
		`{"at_ms": 70, "op": "cancel", "line": 6}`)
	require.NoError(t, err)
	signer, transactions := NewSigner(protocol.Hash{}, time.Now()), map[uint64]*protocol.Transaction{}
	var keyIndexes, paymentLines []uint64
	for _, entry := range collectValues(t, trace.resolveSubmissions) {
		transactions[entry.scheduled.Line], err = signer.SignOperation(entry.original)
		require.NoError(t, err)
		require.Equal(t, keyed.Version, transactions[entry.scheduled.Line].Format().Version)
		require.Empty(t, entry.original.findPermittedRefusal(trace.Header))
		keyIndexes, paymentLines = append(keyIndexes, entry.original.KeyIndex), append(paymentLines, entry.paymentLine)
	}
	require.Equal(t, []uint64{0, 0, 1, 1, 1, 1}, keyIndexes)
	require.Equal(t, []uint64{0, 0, 4, 4, 4, 4}, paymentLines)

	payment, resigned := transactions[4], transactions[5]
	require.Equal(t, payment.Payload(), resigned.Payload())
	require.EqualValues(t, 5, resigned.Nonce())
	require.Equal(t, payment.ID().ExpiryMs()+49, resigned.ID().ExpiryMs())
	require.Equal(t, resigned.Bytes(), transactions[6].Bytes())
	require.False(t, trace.targets[4].isResubmitted)
	transfer, err := codec.Decode(payment.Payload(), keyed.ReadTransfer)
	require.NoError(t, err)
	require.Equal(t, "INV-1", transfer.Reference)
	cancel, err := codec.Decode(transactions[7].Payload(), keyed.ReadCancel)
	require.NoError(t, err)
	require.Equal(t, keyed.Cancel{Key: transfer.Key, Asset: 1}, cancel)
	require.Equal(t, payment.Signer(0), transactions[7].Signer(0))
}

func TestResignAndCancelNeedAKeyedPayment(t *testing.T) {
	_, err := openText(t, headerLine, transferLine, `{"at_ms": 9, "op": "resign", "line": 2}`)
	require.ErrorContains(t, err, `line 3: resign names line 2, expected a payment with "keyed": true`)
	_, err = openText(t, headerLine, keyedLine, `{"at_ms": 9, "op": "cancel", "line": 2}`, `{"at_ms": 9, "op": "cancel", "line": 3}`)
	require.ErrorContains(t, err, "line 4: cancel names line 3")
}

func TestKeyedShareChangesOnlyTheKeys(t *testing.T) {
	workload := newWorkload()
	expected := generateOperations(t, workload)
	for index := range expected {
		expected[index].IsKeyed = expected[index].Kind != KindResubmit
	}
	workload.KeyedShare = 1
	require.Equal(t, expected, generateOperations(t, workload))
}
