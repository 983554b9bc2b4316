package batch

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func TestInterruptionAtEveryDiskOperationPaysEachRowOnce(t *testing.T) {
	rows := []string{"a;1", "b;2", "c;2"}
	for name, interrupt := range map[string]func(f *fixture, seed uint64){
		"power loss":                  func(f *fixture, _ uint64) { f.disk.Crash(0) },
		"torn writes and a day's gap": func(f *fixture, seed uint64) { f.disk.Crash(seed); f.advanceOneDay() },
		"kill, then power loss": func(f *fixture, _ uint64) {
			f.disk.Kill()
			f.disk.FailAfter(4)
			_, _ = f.payFile(rows...) // It may fail.
			f.disk.Crash(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
				f := newFixture(t)
				f.disk.FailAfter(operationCount)
				_, err := f.payFile(rows...)
				if isComplete = err == nil; !isComplete {
					require.ErrorIs(t, err, memfs.ErrInjected)
				}
				interrupt(f, uint64(operationCount)+1)
				f.requirePaidOnce(rows...)
			}
		})
	}
}

func TestExpiredRowsAreSignedAgain(t *testing.T) {
	f := newFixture(t)
	f.leaveUnknown("a;1", "b;1")
	f.advanceOneDay()
	f.requirePaidOnce("a;1", "b;1")
	f.requirePaidOnce("a;1", "b;1")
}

func TestFalseExpiryClaimCausesNoSecondPayment(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("a;1")
	require.NoError(t, f.disk.Remove(f.options.Paths.StateDirectory+"/00000001.record"))
	f.advanceOneDay()
	f.node.SetBehavior(apitest.Behavior{EditOutcome: func(outcome *nodeinfo.Outcome) {
		outcome.Receipt, outcome.Refusal = nil, &protocol.Refusal{Code: protocol.RefusalExpired}
	}})
	f.requirePaidOnce("a;1")
}

func TestEditedFile(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("a;1", "b;2")
	f.requirePaidOnce("B;2", "c;2", "a;1")
	f.requireError("b is paid: 2 EUR", "x;2", "c;2", "a;1")
	f.requireStatuses("conflict paid paid", "b;20", "c;2", "a;1")
	f.requirePayments("a;1", "b;2", "c;2")
}

func TestEditedUnknownRowWaitsForItsExpiry(t *testing.T) {
	f := newFixture(t)
	f.leaveUnknown("a;10")
	f.options.ReportProgress = func(message string) {
		if strings.HasPrefix(message, "Waiting") {
			f.advanceOneDay()
		}
	}
	f.requirePaidOnce("a;11")
}

func TestEditedUnknownRowThatCommitsLateStopsTheRun(t *testing.T) {
	f := newFixture(t)
	transaction := f.leaveUnknown("a;10")
	f.options.ReportProgress = func(string) { f.admitTransaction(transaction) }
	f.requireError("no longer contains", "b;10")
	f.requirePaidOnce("a;10")
}

func TestPendingRowOfOtherSignersIsAwaited(t *testing.T) {
	f := newFixture(t)
	pending := f.leaveUnknown("a;1")
	f.replaceSigners()
	f.options.ReportProgress = func(string) { f.admitTransaction(pending) }
	f.requirePaidOnce("a;1", "b;2")
}

func TestFailedRowsAreSentAgainOnlyOnRequest(t *testing.T) {
	f := newFixture(t)
	for _, f.failsPayments = range []bool{true, false} {
		summary, err := f.payFile("a;1", "b;1")
		require.NoError(t, err)
		require.Equal(t, 2, summary.FailedCount)
	}
	f.options.RetriesFailed = true
	f.requirePaidOnce("a;1", "b;1")
	f.requirePaidOnce("a;1", "b;1")
}

func TestRenamedFileContinuesItsStateDirectory(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("a;1", "b;2")
	f.options.Paths = NewPaths("/files/payments (1).csv", f.options.Paths.StateDirectory)
	f.requirePaidOnce("a;1", "b;2", "c;3")
}

func TestReportsSeparateNewPaymentsFromEarlierOnes(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("a;10", "b;20")
	summary := f.requireRun("a;10", "b;20", "c;5")
	require.Equal(t, []int{1, 3}, []int{summary.NewlyPaidCount, summary.PaidCount})
	require.Equal(t, []AssetTotal{{Asset: "EUR", Amount: "35", PaidAmount: "35", NewlyPaidAmount: "5"}}, summary.Totals)
	require.Equal(t, "earlier earlier current", f.readResultColumn("run"))
}

func TestUnusableStateStopsTheRun(t *testing.T) {
	f := newFixture(t)
	f.requireError("they need 10001 EUR, and the account holds 10000 EUR", "a;1", "b;10000")
	f.requirePaidOnce("a;1")
	lock, err := f.disk.LockDirectory(f.options.Paths.StateDirectory)
	require.NoError(t, err)
	f.requireError("another run", "a;1")
	require.NoError(t, lock.Close())
	require.NoError(t, f.disk.FlipBit(f.options.Paths.StateDirectory+"/00000001.record", 100))
	f.requireError("invalid checksum", "a;1")
	f.options.Account = protocol.GenerateKey().PublicKey().Address()
	f.requireError("belongs to account", "a;1")
	f.requirePayments("a;1")
}

func TestReceiptsSurviveTheLossOfTheState(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("a;1")
	expected, err := vfs.ReadFile(f.disk, f.options.Paths.Receipts)
	require.NoError(t, err)
	require.NoError(t, f.disk.RemoveAll(f.options.Paths.StateDirectory))
	f.requireStatuses("paid_earlier paid", "a;1", "b;2")
	f.requireStatuses("paid_earlier paid paid", "a;1", "b;2", "c;3")
	names, err := f.disk.List("/files")
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "payments.receipts.") })
	require.Len(t, names, 1)
	actual, err := vfs.ReadFile(f.disk, "/files/"+names[0])
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestNewBatchNeedsVersion4(t *testing.T) {
	f := newFixtureWithVersion(t, 3)
	f.requireError("payment files need protocol version 4, and the network has version 3", "a;1")
	require.Empty(t, f.node.ListReceived())
}

func TestRestrictedAccountSendsNothing(t *testing.T) {
	f := newFixture(t)
	f.replaceSigners()
	f.options.Signers = f.options.Signers[:1]
	balance := genesis.NewBalanceEntry(f.options.Account, 0, protocol.NewAmount(5))
	frozen := make([]byte, protocol.FrozenFlagOffset)
	copy(frozen, balance.Value)
	f.writeState(balance.Key, slices.Concat(frozen, []byte{1}))
	f.writeState(protocol.ComputeSystemKey(protocol.KeyPausedAssets), codec.Encode(protocol.AssetSet("").ToggleAsset(0)))
	for _, f.options.IsDryRun = range []bool{true, false} {
		for _, expected := range []string{"requires 2 of the keys", "balance of EUR is frozen", "has paused EUR"} {
			f.requireError(expected, "a;1")
		}
	}
	require.Empty(t, f.node.ListReceived())
}

func FuzzApplyRecord(f *testing.F) {
	for kind := range uint8(recordSignedWithIDs + 2) {
		for _, size := range []int{4, 85, 92} {
			f.Add(append([]byte{kind}, make([]byte, size)...))
		}
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		j := journal{attemptsByKey: map[protocol.IdempotencyKey]*attempt{}, isElected: map[uint64]bool{}}
		if j.applyRecord(record) == nil {
			require.Len(t, j.listUnknown(), len(j.attempts))
		}
	})
}
