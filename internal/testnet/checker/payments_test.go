package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
)

func newKeyedOperation(kind loadgen.OperationKind, keyIndex uint64) loadgen.Operation {
	return loadgen.Operation{Kind: kind, Legs: []loadgen.Leg{newLeg(0, 1, 5)}, IsKeyed: true, KeyIndex: keyIndex}
}

// newPaymentFixture commits operations, which all belong to the payment of line 2.
// Adjacent lines are in the histories of different machines.
func newPaymentFixture(t *testing.T, operations ...loadgen.Operation) *fixture {
	f := newGenesisFixtureAtVersion(t, accountCount, keyed.Version)
	for index, operation := range operations {
		f.commitBlock(operation)
		f.history[index].PaymentLine = 2
		if index > 0 && operation.Kind == loadgen.KindTransfer {
			f.history[index].Op = loadgen.KindResign
		}
	}
	f.certifyChain()
	return f
}

// forgeLastSuccess makes the last line succeed without an answer to its client.
func (f *fixture) forgeLastSuccess() {
	f.history[len(f.history)-1].Outcome = loadgen.OutcomeUnanswered
	f.records[len(f.records)-1].Results[0].Code = protocol.ResultSucceeded
	f.certifyChain()
}

func TestResignedPaymentSucceedsAtMostOnce(t *testing.T) {
	payment, cancel := newKeyedOperation(loadgen.KindTransfer, 31), newKeyedOperation(loadgen.KindCancel, 31)
	for name, test := range map[string]struct {
		operations []loadgen.Operation
		expected   []Kind
	}{
		"copies from two machines": {[]loadgen.Operation{payment, payment}, []Kind{KindDoublePayment, KindWrongResult}},
		"copies from one machine":  {[]loadgen.Operation{payment, payment, payment}, []Kind{KindDoublePayment, KindWrongResult}},
		"payment after a cancel":   {[]loadgen.Operation{cancel, cancel, payment}, []Kind{KindWrongResult}},
		"cancel after a payment":   {[]loadgen.Operation{payment, cancel}, []Kind{KindWrongResult}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPaymentFixture(t, test.operations...)
			verdict := f.evaluateRun()
			require.Empty(t, verdict.Violations)
			require.EqualValues(t, len(test.operations), verdict.Checked.StateHeight)
			f.forgeLastSuccess()
			requireKinds(t, test.expected, f.evaluateRun().Violations)
		})
	}
}

// The ledger and the model agree on this chain.
func TestCopyThatWasSignedWithAnotherKeyIsADoublePayment(t *testing.T) {
	f := newPaymentFixture(t, newKeyedOperation(loadgen.KindTransfer, 0), newKeyedOperation(loadgen.KindTransfer, 1))
	requireKinds(t, []Kind{KindDoublePayment}, f.evaluateRun().Violations)
}
