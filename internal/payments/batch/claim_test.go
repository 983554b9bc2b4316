package batch

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
)

// useNewMachine continues on a disk that has the first recordCount records of f.disk.
func (f *fixture) useNewMachine(recordCount int) {
	f.options.FS = memfs.New()
	require.NoError(f.t, f.options.FS.MkdirAll(f.options.Paths.StateDirectory))
	for index := range recordCount {
		path := filepath.Join(f.options.Paths.StateDirectory, fmt.Sprintf("%08d%s", index, recordSuffix))
		record, err := vfs.ReadFile(f.disk, path)
		require.NoError(f.t, err)
		require.NoError(f.t, vfs.WriteFileAtomically(f.options.FS, path, record))
	}
}

func (f *fixture) useLabel(label string) {
	f.options.Label, f.options.Paths = label, NewPaths("/files/payments.csv", label, "")
}

func TestCopyOnAnotherMachineIsRefused(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("1", "2", "3", "4", "5", "6")
	for _, f.options.IsDryRun = range []bool{false, true} {
		f.useNewMachine(0)
		f.requireError("another batch that contains line", "1", "2", "3", "4", "5", "6")
		f.requireError("another batch that contains line", "9", "8", "7", "6", "5", "4")
	}
	require.Len(t, f.listPaidAmounts(), 6)
}

func TestEveryOlderCopyOfTheStatePaysNothingTwice(t *testing.T) {
	f := newFixture(t)
	f.leaveUnknown("1")
	f.advanceOneDay()
	f.requirePaidOnce("1")
	f.requirePaidOnce("1", "2")
	// Each of the three attempts has four records, and the second of them is its claim.
	const recordCount, lastClaimIndex = 12, 9
	for copiedCount := range recordCount + 1 {
		f.useNewMachine(copiedCount)
		f.advanceOneDay()
		switch _, err := f.payFile("1", "2"); {
		case copiedCount < 2:
			require.ErrorIs(t, err, ErrDuplicate)
		case copiedCount <= lastClaimIndex:
			require.ErrorIs(t, err, ErrOutdatedState)
			_, err = vfs.ReadFile(f.options.FS, f.options.Paths.Results)
			require.Error(t, err, "a result file would list paid rows as not sent")
		default:
			require.NoError(t, err)
		}
		require.Len(t, f.listPaidAmounts(), 2)
	}
}

func TestSimultaneousCopiesPayOnce(t *testing.T) {
	for name, copiedCount := range map[string]int{"without state": 0, "with equal state": 4} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if copiedCount > 0 {
				f.requirePaidOnce("1")
			}
			done := make(chan error, 2)
			for range cap(done) {
				f.useNewMachine(copiedCount)
				b, err := f.openFile("1", "2")
				require.NoError(t, err)
				// Both runs prove the markers absent before any deposit commits.
				expectedCount := len(f.node.ListReceived()) + 1 + b.Summarize().NotSentCount
				go func() { done <- b.Run(t.Context()) }()
				require.Eventually(t, func() bool { return len(f.node.ListReceived()) >= expectedCount }, time.Minute, time.Millisecond)
			}
			require.Eventually(t, func() bool { f.commitBlock(); return len(done) == cap(done) }, time.Minute, 2*time.Millisecond)
			require.NotEqual(t, <-done == nil, <-done == nil)
			require.ElementsMatch(t, []string{"1", "2"}, f.listPaidAmounts())
			f.requireRefundedDeposits()
		})
	}
}

func TestRowsArePaidOnceForEachLabel(t *testing.T) {
	f := newFixture(t)
	for _, label := range []string{"january", "february", "january"} {
		f.useLabel(label)
		_, err := f.payFile("1", "2")
		require.NoError(t, err)
	}
	for _, label := range []string{"february", ""} {
		f.useLabel(label)
		f.useNewMachine(0)
		f.requireError("another batch", "1", "2")
	}
	require.Len(t, f.listPaidAmounts(), 4)
}

func TestParseLabel(t *testing.T) {
	label, err := ParseLabel("Payroll_2027-01")
	require.NoError(t, err)
	require.Equal(t, "payroll_2027-01", label)
	for _, text := range []string{"", "../other", "01/2027"} {
		_, err := ParseLabel(text)
		require.ErrorContains(t, err, "expected 1 to 64")
	}
}

func TestExpiredClaimIsRepeated(t *testing.T) {
	f := newFixture(t)
	f.node.SetBehavior(apitest.Behavior{Refusal: &protocol.Refusal{Code: protocol.RefusalUnknownSender}})
	f.requireError("record the batch on the ledger", "1")
	f.node.SetBehavior(apitest.Behavior{})
	f.advanceOneDay()
	f.requirePaidOnce("1")
}

func TestAccountWithOneUnitPaysIt(t *testing.T) {
	f := newFixture(t)
	f.balances[f.options.Key.PublicKey().Address()] = protocol.NewAmount(1)
	f.useLabel("january")
	f.requirePaidOnce("1")
}
