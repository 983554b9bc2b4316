package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

// The lines of newPaymentIDFixture, which all have one payment ID.
const (
	overdraftCall = iota
	payingCall
	repeatedCall
	conflictingCall
)

// newPaymentIDFixture gives repeatedCall the key at repeatedKeyIndex. payingCall also signs a cancel, and a transaction that never commits.
func newPaymentIDFixture(t *testing.T, repeatedKeyIndex uint64) *fixture {
	f := newGenesisFixtureAtVersion(t, accountCount, keyed.Version)
	f.lastLine = 1 // Every nonce thus counts as random.
	statuses := []client.PaymentStatus{client.PaymentOpen, client.PaymentPaid, client.PaymentPaid, client.PaymentConflict}
	for index, amount := range []uint64{1000, 5, 5, 6} {
		operation := loadgen.Operation{Kind: loadgen.KindTransfer, Legs: []loadgen.Leg{newLeg(0, 1, amount)}, IsKeyed: true, Reference: "INV"}
		if index == repeatedCall {
			operation.KeyIndex = repeatedKeyIndex
		}
		f.commitBlock(operation)
		from, to := loadgen.DeriveKey(0).PublicKey().Address(), loadgen.DeriveKey(1).PublicKey().Address()
		f.history[index].Payment = &loadgen.PaymentRecord{
			ID: "PAY-1", Status: statuses[index], IsPaid: statuses[index] == client.PaymentPaid, Signed: []loadgen.Fingerprint{computeFingerprint(f.history[index].ID)},
			ContentsHash: loadgen.HashContents([]uint64{loadgen.HashLeg(from, to, 0, protocol.NewAmount(amount))}, "INV"),
		}
	}
	f.commitBlock(newKeyedOperation(loadgen.KindCancel, 7))
	paying := f.history[payingCall].Payment
	paying.Signed = append(paying.Signed, loadgen.Fingerprint{1}, computeFingerprint(f.history[len(statuses)].ID))
	f.history = f.history[:len(statuses)]
	for index := range f.history {
		f.history[index].Line, f.history[index].PaymentLine = uint64(2+2*index), 2 // Even lines are on one machine.
	}
	f.certifyChain()
	return f
}

func (f *fixture) setStatus(index int, status client.PaymentStatus) {
	f.history[index].Payment.Status, f.history[index].Payment.IsPaid = status, status == client.PaymentPaid
}

func (f *fixture) dropAnswer(index int) {
	f.history[index].Outcome, f.history[index].Code, f.history[index].Height = loadgen.OutcomeUnanswered, "", 0
	f.setStatus(index, "")
}

func TestCallsOfPayOnceAreToldTheTruth(t *testing.T) {
	wrongResult := []Kind{KindWrongResult}
	for name, test := range map[string]struct {
		expected []Kind
		edit     func(f *fixture)
	}{
		"correct answers":               {nil, func(*fixture) {}},
		"paying call without an answer": {nil, func(f *fixture) { f.dropAnswer(payingCall) }},
		"consumed instead of paid":      {nil, func(f *fixture) { f.setStatus(repeatedCall, client.PaymentConsumed) }},
		"conflict of another spelling": {nil, func(f *fixture) {
			f.setStatus(repeatedCall, client.PaymentConflict)
			f.history[repeatedCall].Payment.SpellingHash++
		}},
		"conflict of equal contents":      {wrongResult, func(f *fixture) { f.setStatus(repeatedCall, client.PaymentConflict) }},
		"other contents called paid":      {wrongResult, func(f *fixture) { f.setStatus(conflictingCall, client.PaymentPaid) }},
		"paid ID called open":             {wrongResult, func(f *fixture) { f.setStatus(repeatedCall, client.PaymentOpen) }},
		"own payment called open":         {wrongResult, func(f *fixture) { f.setStatus(payingCall, client.PaymentOpen) }},
		"conflict before a payment":       {wrongResult, func(f *fixture) { f.setStatus(overdraftCall, client.PaymentConflict) }},
		"canceled without a cancel":       {wrongResult, func(f *fixture) { f.setStatus(overdraftCall, client.PaymentCanceled) }},
		"unknown without a creation time": {wrongResult, func(f *fixture) { f.setStatus(repeatedCall, client.PaymentUnknown) }},
		"unknown with a creation time": {nil, func(f *fixture) {
			f.setStatus(repeatedCall, client.PaymentUnknown)
			f.history[repeatedCall].Payment.IsDated = true
		}},
		"cancel that paid":        {wrongResult, func(f *fixture) { f.history[payingCall].Payment.IsCancel = true }},
		"is_paid with a conflict": {wrongResult, func(f *fixture) { f.history[conflictingCall].Payment.IsPaid = true }},
		"paid by an unrelated ID": {wrongResult, func(f *fixture) { f.history[repeatedCall].PaymentLine = 0 }},
		"other amount signed": {wrongResult, func(f *fixture) {
			f.history[payingCall].Payment.ContentsHash++
			f.history[repeatedCall].Payment.ContentsHash++
		}},
		"refused but paid": {[]Kind{KindWrongRefusal}, func(f *fixture) {
			f.dropAnswer(payingCall)
			refuseRecord(&f.history[payingCall], protocol.RefusalOverloaded)
		}},
		"cancel that no call signed": {[]Kind{KindUnsentTransaction}, func(f *fixture) {
			f.history[payingCall].Payment.Signed = f.history[payingCall].Payment.Signed[:1]
		}},
		"receipt of another call": {[]Kind{KindLostTransaction}, func(f *fixture) { f.history[repeatedCall].ID = f.history[conflictingCall].ID }},
		"unread payment":          {[]Kind{KindIncompleteCheck}, func(f *fixture) { f.readHeights = map[int]uint64{0: 1} }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPaymentIDFixture(t, 0)
			test.edit(f)
			requireKinds(t, test.expected, f.evaluateRun().Violations)
		})
	}
}

func TestCanceledIDIsNeitherPaidNorOpen(t *testing.T) {
	newCall := func(height uint32, status client.PaymentStatus) paymentCall {
		return paymentCall{PaymentRecord: loadgen.PaymentRecord{Status: status, IsPaid: status == client.PaymentPaid}, receipt: &execution{height: height}}
	}
	cancel, paying := newCall(5, client.PaymentCanceled), newCall(6, client.PaymentPaid)
	cancel.canceled, paying.paid = cancel.receipt, paying.receipt
	for name, test := range map[string]struct {
		expected []Kind
		other    paymentCall
	}{
		"open before the cancel":     {nil, newCall(4, client.PaymentOpen)},
		"canceled after the cancel":  {nil, newCall(6, client.PaymentCanceled)},
		"canceled before the cancel": {[]Kind{KindWrongResult}, newCall(4, client.PaymentCanceled)},
		"open after the cancel":      {[]Kind{KindWrongResult}, newCall(6, client.PaymentOpen)},
		"paid after the cancel":      {[]Kind{KindWrongResult}, paying},
	} {
		t.Run(name, func(t *testing.T) {
			var checker Checker
			checker.checkCallsOfID([]paymentCall{test.other, cancel})
			requireKinds(t, test.expected, checker.summary.Violations)
		})
	}
}

// The ledger and the model agree on this chain, and neither client got an answer.
func TestIDThatWasPaidUnderTwoKeysIsADoublePayment(t *testing.T) {
	f := newPaymentIDFixture(t, 1)
	f.dropAnswer(payingCall)
	f.dropAnswer(repeatedCall)
	requireKinds(t, []Kind{KindDoublePayment}, f.evaluateRun().Violations)
}

func TestCancelOfTheSDKIsNoGoodput(t *testing.T) {
	blocks := newPaymentIDFixture(t, 0).evaluateRun().Blocks
	require.Equal(t, []uint32{1, 1, 0}, []uint32{blocks[3].ClientCount, blocks[4].TransactionCount, blocks[4].ClientCount})
}
