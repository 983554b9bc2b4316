package batch

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
)

func TestInterruptionAtEveryDiskOperationPaysEachRowOnce(t *testing.T) {
	amounts := []string{"1", "2", "2"}
	for name, interrupt := range map[string]func(f *fixture, seed uint64){
		"power loss":                  func(f *fixture, _ uint64) { f.disk.Crash(0) },
		"torn writes and a day's gap": func(f *fixture, seed uint64) { f.disk.Crash(seed); f.advanceOneDay() },
		"kill, then power loss": func(f *fixture, _ uint64) {
			f.disk.Kill()
			f.disk.FailAfter(4)
			_, _ = f.payFile(amounts...) // It may fail.
			f.disk.Crash(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
				f := newFixture(t)
				f.disk.FailAfter(operationCount)
				_, err := f.payFile(amounts...)
				if isComplete = err == nil; !isComplete {
					require.ErrorIs(t, err, memfs.ErrInjected)
				}
				interrupt(f, uint64(operationCount)+1)
				f.requirePaidOnce(amounts...)
			}
		})
	}
}

func TestExpiredRowsAreSignedAgain(t *testing.T) {
	f := newFixture(t)
	f.leaveUnknown("1", "1")
	f.advanceOneDay()
	f.requirePaidOnce("1", "1")
	f.requirePaidOnce("1", "1")
}

func TestFalseExpiryClaimCausesNoSecondPayment(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("1")
	require.NoError(t, f.disk.Remove(f.options.Paths.StateDirectory+"/00000001.record"))
	f.advanceOneDay()
	f.node.SetBehavior(apitest.Behavior{EditOutcome: func(outcome *nodeinfo.Outcome) {
		outcome.Receipt, outcome.Refusal = nil, &protocol.Refusal{Code: protocol.RefusalExpired}
	}})
	f.requirePaidOnce("1")
}

func TestEditedFile(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("1", "2", "2")
	f.requirePaidOnce("2", "3", "2", "1", "2")
	f.requireError("no longer contains", "2", "30", "2", "1", "2")
	f.requireError("no longer contains", "2", "3", "2", "1")
	f.requirePayments("1", "2", "2", "2", "3")
}

func TestEditedUnknownRowWaitsForItsExpiry(t *testing.T) {
	f := newFixture(t)
	f.leaveUnknown("10")
	f.options.ReportProgress = func(message string) {
		if strings.HasPrefix(message, "Verifying") {
			f.advanceOneDay()
		}
	}
	f.requirePaidOnce("11")
}

func TestEditedUnknownRowThatCommitsLateStopsTheRun(t *testing.T) {
	f := newFixture(t)
	transaction := f.leaveUnknown("10")
	f.options.ReportProgress = func(string) { f.admitTransaction(transaction) }
	f.requireError("no longer contains", "11")
	f.requirePaidOnce("10")
}

func TestFailedRowsAreSentAgainOnlyOnRequest(t *testing.T) {
	f := newFixture(t)
	for _, f.failsPayments = range []bool{true, false} {
		summary, err := f.payFile("1", "1")
		require.NoError(t, err)
		require.Equal(t, 2, summary.FailedCount)
	}
	f.options.RetriesFailed = true
	f.requirePaidOnce("1", "1")
	f.requirePaidOnce("1", "1")
}

func TestRenamedFileContinuesItsStateDirectory(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("1", "2")
	f.options.Paths = NewPaths("/files/payments (1).csv", "", f.options.Paths.StateDirectory)
	f.requirePaidOnce("1", "2", "3")
}

func TestReportsSeparateNewPaymentsFromEarlierOnes(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("10", "20")
	firstRun := f.node.GetLastHeader().Header
	f.advanceOneDay()
	summary := f.requireRun("10", "20", "5")
	require.Equal(t, []int{1, 2}, []int{summary.NewlyPaidCount, summary.EarlierPaidCount})
	require.Equal(t, []AssetTotal{{Asset: "EUR", Amount: "35", PaidAmount: "35", NewlyPaidAmount: "5", EarlierPaidAmount: "30", ConsumedAmount: "0"}}, summary.Totals)
	require.NotZero(t, summary.EarlierPaidBlocks.First.TimeMs)
	require.Less(t, summary.EarlierPaidBlocks.Last.TimeMs, firstRun.TimeMs)
	require.Equal(t, "earlier earlier current", f.readResultColumn("run"))
}

func TestUnusableStateStopsTheRun(t *testing.T) {
	f := newFixture(t)
	f.requireError("they need 10001 EUR, and the account holds 10000 EUR", "1", "10000")
	f.requirePaidOnce("1")
	lock, err := f.disk.LockDirectory(f.options.Paths.StateDirectory)
	require.NoError(t, err)
	f.requireError("another run", "1")
	require.NoError(t, lock.Close())
	require.NoError(t, f.disk.FlipBit(f.options.Paths.StateDirectory+"/00000001.record", 100))
	f.requireError("invalid checksum", "1")
	f.options.Account = protocol.GenerateKey().PublicKey().Address()
	f.requireError("belongs to account", "1")
	f.requirePayments("1")
}

func TestResultFileReportsAnOpenOutcome(t *testing.T) {
	f := newFixture(t)
	transaction := f.leaveUnknown("7")
	require.Equal(t, "unknown", f.readResultColumn("status"))
	require.Contains(t, f.readResultColumn("detail"), "unknown_sender")
	require.Equal(t, transaction.ID().String(), f.readResultColumn("transaction_id"))
	require.Empty(t, f.readResultColumn("height")+f.readResultColumn("index")+f.readResultColumn("block_time"))
}

func FuzzApplyRecord(f *testing.F) {
	f.Add(append([]byte{recordSigned}, make([]byte, 93)...))
	f.Add(append([]byte{recordRelease3Signed}, make([]byte, 92)...))
	f.Add([]byte{recordUnsuccessful, 0, 0, 0, 1, 0, 0, 0, 0})
	f.Add([]byte{recordReceipts})
	f.Add([]byte(encodeClaim(claim{created: []marker{{}}})))
	f.Add([]byte{recordRelease3ClaimOutcome, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, record []byte) {
		var j journal
		if j.applyRecord(record) == nil {
			require.Len(t, selectUnknown(j.attempts), len(j.attempts))
		}
	})
}

func FuzzReadSketch(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 1, 2, 3, 4, 5, 6, 7, 8})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		fileSystem := memfs.New()
		require.NoError(t, vfs.WriteFileAtomically(fileSystem, "/"+sketchName, encoded))
		if sketch, err := readSketch(fileSystem, "/"); err == nil {
			require.Len(t, encoded, 4+8*len(sketch))
		}
	})
}
