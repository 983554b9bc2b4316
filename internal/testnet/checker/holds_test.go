package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/hold"
	"nerova.example/ledger/protocol/record"
)

// The lines of newHoldFixture.
const (
	reservingCall = iota
	settlingCall
	lateRejectingCall
)

// commitHoldCall commits a block with operation. Unless call is nil, it adds the line of that call.
func (f *fixture) commitHoldCall(operation protocol.Operation, account uint64, call *loadgen.HoldRecord) {
	parent, key := f.records[len(f.records)-1].Header, loadgen.DeriveKey(account)
	transaction, err := protocol.NewBody(f.genesisHash, parent.TimeMs+60_000, 1000, operation, key.PublicKey()).Sign(key)
	require.NoError(f, err)
	system, err := rules.LoadSystem(f.genesisHash, f.state)
	require.NoError(f, err)
	input := rules.Input{Parent: parent, TimeMs: parent.TimeMs + 1000, NextVersion: system.Version, Transactions: protocol.Transactions{transaction}}
	execution, err := release.NewRegistry().Execute(system, f.state, input)
	require.NoError(f, err)
	f.state = f.state.ApplyWrites(execution.Writes)
	execution.Header.StateRoot = f.state.ComputeRoot()
	f.records = append(f.records, &blocklog.Record{
		CertifiedHeader: protocol.CertifiedHeader{Header: execution.Header}, Transactions: input.Transactions, Results: execution.Results,
	})
	if call == nil {
		return
	}
	height := execution.Header.Height
	call.Signed, call.StatusHeight = []loadgen.Fingerprint{computeFingerprint(transaction.ID())}, height
	line := loadgen.HistoryRecord{
		Line: 2 * height, AtMs: int64(height)*1000 - 500, DoneMs: int64(height)*1000 + 200, Op: call.Call, ID: transaction.ID(), Version: record.Version,
		Outcome: loadgen.OutcomeSucceeded, Height: height, Index: new(uint32(0)), Hold: call,
	}
	if code := execution.Results[0].Code; code != protocol.ResultSucceeded {
		line.Outcome, line.Code = loadgen.OutcomeFailed, code.String()
	}
	f.history = append(f.history, line)
}

// newReservedFixture has a hold whose deadline is between heights 3 and 4.
func newReservedFixture(t *testing.T) (*fixture, hold.Hold) {
	f := newGenesisFixtureAtVersion(t, accountCount, record.Version)
	f.lastLine = 1 // Every nonce thus counts as random.
	reserve := hold.Reserve{Details: record.Details{ID: "HOLD-1"}, Terms: hold.Terms{
		DeadlineMs: startMs + 3500, DurationMs: 3000, Payee: loadgen.DeriveKey(1).PublicKey().Address(), Amount: protocol.NewAmount(10),
	}}
	held := reserve.BuildHold(loadgen.DeriveKey(0).PublicKey().Address())
	f.commitHoldCall(reserve, 0, &loadgen.HoldRecord{Call: loadgen.KindReserve, Hold: held, Status: client.HoldReserved, IsConfirmed: true})
	return f, held
}

func newHoldFixture(t *testing.T) *fixture {
	f, held := newReservedFixture(t)
	amount := protocol.NewAmount(7)
	f.commitHoldCall(hold.Settle{Hold: held, Amount: amount}, 1,
		&loadgen.HoldRecord{Call: loadgen.KindSettle, Hold: held, Amount: amount, Status: client.HoldSettled, SettledAmount: amount, IsConfirmed: true})
	f.commitHoldCall(hold.Reject{Hold: held}, 1, &loadgen.HoldRecord{Call: loadgen.KindReject, Hold: held, Status: client.HoldSettled, SettledAmount: amount})
	f.certifyChain()
	return f
}

func (f *fixture) refuseHoldCall(index int, code string) {
	line := &f.history[index]
	line.Outcome, line.Code, line.Hold.Status, line.Hold.IsConfirmed = loadgen.OutcomeRefused, code, "", false
}

func TestOnlyPaymentIDsWithTheExternalPrefixNeedNoHistory(t *testing.T) {
	for prefix, isAccepted := range map[string]bool{"HOLD-": true, "OTHER-": false, "": false} {
		f := newHoldFixture(t)
		f.history, f.externalIDPrefix = nil, prefix
		require.Equal(t, isAccepted, len(f.evaluateRun().Violations) == 0, prefix)
	}
}

func TestCallsAboutHoldsAreToldTheTruth(t *testing.T) {
	wrongResult := []Kind{KindWrongResult}
	for name, test := range map[string]struct {
		expected []Kind
		edit     func(f *fixture)
	}{
		"correct answers":                {nil, func(*fixture) {}},
		"settled before the settlement":  {wrongResult, func(f *fixture) { f.history[reservingCall].Hold.Status = client.HoldSettled }},
		"reserved after the settlement":  {wrongResult, func(f *fixture) { f.history[reservingCall].Hold.StatusHeight = 2 }},
		"confirmed second outcome":       {wrongResult, func(f *fixture) { f.history[lateRejectingCall].Hold.IsConfirmed = true }},
		"unconfirmed settlement":         {wrongResult, func(f *fixture) { f.history[settlingCall].Hold.IsConfirmed = false }},
		"other settled amount":           {wrongResult, func(f *fixture) { f.history[lateRejectingCall].Hold.SettledAmount = protocol.NewAmount(8) }},
		"other terms than the requested": {wrongResult, func(f *fixture) { f.history[reservingCall].Hold.Hold.DeadlineMs++ }},
		"refused settlement that paid":   {[]Kind{KindWrongRefusal}, func(f *fixture) { f.refuseHoldCall(settlingCall, string(protocol.RefusalOverloaded)) }},
		"known hold not found": {[]Kind{KindStaleRead, KindUnsentTransaction}, func(f *fixture) {
			f.refuseHoldCall(lateRejectingCall, loadgen.CodeNoHold)
			f.history[lateRejectingCall].Hold.Signed = nil
		}},
		"second outcome in the chain": {[]Kind{KindDoublePayment, KindWrongResult}, func(f *fixture) {
			f.records[3].Results[0].Code = protocol.ResultSucceeded
			f.certifyChain()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newHoldFixture(t)
			test.edit(f)
			requireKinds(t, test.expected, f.evaluateRun().Violations)
		})
	}
}

func TestLateReleaseIsReported(t *testing.T) {
	for releaseHeight, expected := range map[int][]Kind{5: nil, 15: {KindLateRelease}} {
		f, held := newReservedFixture(t)
		for len(f.records) < releaseHeight {
			f.commitBlock()
		}
		f.commitHoldCall(hold.Expire{Hold: held}, 2, nil)
		f.certifyChain()
		verdict := f.evaluateRun()
		requireKinds(t, expected, verdict.Violations)
		require.Equal(t, map[int]uint64{releaseHeight - 3: 1}, verdict.Holds.Releases)
	}
}
