package batch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

func TestSeriesIsFrozen(t *testing.T) {
	row := instruction{protocol.Transfer{To: recipient, Asset: 2, Amount: protocol.NewAmount(3)}, "INV-1"}
	require.Equal(t, "78755e3f4457ebc08060578205f344bc", fmt.Sprintf("%x", row.deriveSeries("2027-01")))
	for reference, expected := range map[string]string{
		"007": "7", "'007": "7", "+49": "49", "000": "0", "100": "100", "1,50": "1.5", "2.00": "2", "a\r\n\u00a0b": "A B", "INV-007": "INV-007",
		"true": "TRUE", "Mu\u0308ller": "MÜLLER", "2027-03-05 14:30:15": "date 3-5-27 2:30", "2027-001": "2027-001", "2027-45": "2027-45", "Rent 1": "RENT 1",
	} {
		require.Equal(t, expected, normalizeReference(reference))
	}
}

func TestReformattedDateKeepsItsSeries(t *testing.T) {
	seen := map[string]bool{}
	for _, spellings := range [][]string{
		{"2027-03-05", "05.03.2027", "3/5/2027", "05/03/27", "5-Mar-27", "March 5, 2027", "05. Mrz 27", "2027-03-05 00:00:00"},
		{"2027-03", "Mar-27", "03/2027", "03.2027", "March 2027", "Mär 27", "2027-03-01", "3/1/2027"},
		{"2027-03-05T14:30:15", "3/5/2027 14:30", "3/5/27 2:30 PM"},
		{"3-5", "5-Mar", "3/5"}, {"2027-04"}, {"2028-03"}, {"2027-03-06"},
	} {
		expected := normalizeReference(spellings[0])
		require.False(t, seen[expected], spellings[0])
		seen[expected] = true
		for _, spelling := range spellings {
			require.Equal(t, expected, normalizeReference(spelling), spelling)
		}
	}
}

func TestLabeledBatchPaysTheWholeBalance(t *testing.T) {
	f := newFixture(t)
	f.useLabel("january")
	f.requirePaidOnce("10000")
}

func TestResultRowOfAnOpenOutcomeIsExact(t *testing.T) {
	f := newFixture(t)
	transaction := f.leaveUnknown("7")
	decoded, err := payment.Decode(transaction.Body())
	require.NoError(t, err)
	results, err := vfs.ReadFile(f.disk, f.options.Paths.Results)
	require.NoError(t, err)
	_, actual, _ := strings.Cut(string(results), "\n")
	require.Equal(t, fmt.Sprintf("2,%s,EUR,7,,unknown,unknown_sender: ; the outcome of any earlier submission is unknown,%s,,,,,%s\n", recipient, transaction.ID(), decoded.Key), actual)
}

func TestSplitSortedAndMergedCopiesPayOnlyNewRows(t *testing.T) {
	f := newFixture(t)
	rows := []string{"1", "2", "2", "3;007", "4", "5", "6", "7", "8", "9"}
	f.requirePaidOnce(rows...)
	sentCount := len(f.node.ListReceived())
	for _, row := range rows {
		f.useNewMachine()
		f.requireStatuses("consumed", row)
	}
	require.Len(t, f.node.ListReceived(), sentCount)
	require.Regexp(t, `another batch .* no later than \d{4}-.*Z \(height \d+\)`, f.readResultColumn("detail"))
	f.requireStatuses("consumed paid consumed consumed consumed paid", "9", "10", "3;7", "2", "2", "2")
	f.requireStatuses("paid paid", "10", "2")
	f.requirePayments(append(rows, "10", "2")...)
}

func TestPaidRowOutsideTheSampleIsRejectedByTheLedger(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("2")
	f.useNewMachine()
	rows := slices.Insert(slices.Repeat([]string{"1"}, 2*sampledKeyCount), 1, "2")
	summary := f.requireRun(rows...)
	require.Greater(t, len(f.node.ListReceived()), len(rows))
	require.Equal(t, []int{len(rows) - 1, 1}, []int{summary.PaidCount, summary.ConsumedCount})
	require.NotZero(t, summary.ConsumedBlocks.Last.TimeMs)
	f.requirePayments(rows...)
}

func TestNewReferenceIsANewPayment(t *testing.T) {
	f := newFixture(t)
	f.options.Release3Seed = &[protocol.SeedSize]byte{1}
	f.requirePaidOnce("5;INV-1")
	f.options.Paths = NewPaths("/files/february.csv", "", "")
	f.requireStatuses("paid", "5;INV-2")
	f.requirePayments("5;INV-1", "5;INV-2")
}

func TestSimultaneousCopiesPayOnce(t *testing.T) {
	f := newFixture(t)
	rows, done := []string{"1", "2", "2"}, make(chan error, 2)
	var batches []*Batch
	for range cap(done) {
		f.useNewMachine()
		b, err := f.openFile(rows...)
		require.NoError(t, err)
		batches = append(batches, b)
		go func() { done <- b.Run(t.Context()) }()
	}
	// Both runs find the keys open before any block commits.
	require.Eventually(t, func() bool { return f.node.CountPending() >= 2*len(rows) }, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool { f.commitBlock(); return len(done) == cap(done) }, time.Minute, 2*time.Millisecond)
	require.NoError(t, <-done)
	require.NoError(t, <-done)
	for index := range rows {
		require.ElementsMatch(t, []string{"paid", "consumed"}, []string{batches[0].ListRows()[index].Status, batches[1].ListRows()[index].Status})
	}
	f.requirePayments(rows...)
}

func TestRowsArePaidOnceForEachLabel(t *testing.T) {
	f := newFixture(t)
	for _, label := range []string{"january", "february", "january"} {
		f.useLabel(label)
		f.requireStatuses("paid paid", "1", "1")
	}
	f.useNewMachine()
	f.requireStatuses("consumed consumed", "1", "1")
	f.useLabel("")
	f.requireStatuses("canceled canceled", "1", "1")
	f.requireError("--label appears to be missing", "1", "1", "2")
	f.requireStatuses("paid", "3")
	f.useLabel("march")
	f.requireStatuses("paid", "3")
	f.requirePayments("1", "1", "1", "1", "3", "3")
}

func TestLabeledRowIsNotSignedUntilItsUnlabeledKeyIsClosed(t *testing.T) {
	f := newFixture(t)
	f.useLabel("january")
	f.leaveUnknown("1")
	for _, transaction := range f.node.ListReceived() {
		f.admitTransaction(transaction)
	}
	f.requirePayments()
	f.requirePaidOnce("1")
}

func TestStateDirectoryServesOneLabel(t *testing.T) {
	f := newFixture(t)
	f.useLabel("january")
	f.requirePaidOnce("1")
	for _, f.options.Label = range []string{"february", ""} {
		f.requireError("belongs to the batch with --label january", "1")
	}
}

func TestEveryOlderCopyOfTheStatePaysNothingTwice(t *testing.T) {
	f := newFixture(t)
	f.leaveUnknown("1")
	f.advanceOneDay()
	f.requirePaidOnce("1")
	f.requirePaidOnce("1", "2")
	// Each of the three attempts has one record of its signing and one of its outcome.
	const recordCount = 6
	latest := f.disk
	for copiedCount := range recordCount + 1 {
		f.useCopiedState(latest, copiedCount)
		summary := f.requireRun("1", "2")
		require.Equal(t, 2, summary.EarlierPaidCount+summary.ConsumedCount)
		f.requirePayments("1", "2")
	}
}

func TestInterruptedBatchFinishesAfterExpiryAndPruning(t *testing.T) {
	for _, isStateLost := range []bool{false, true} {
		f := newFixture(t)
		f.setBalance(15)
		f.admitTransaction(f.leaveUnknown("5;a", "5;b", "5;c"))
		f.commitBlock()
		f.pruneBlocks()
		if isStateLost {
			f.useNewMachine()
		}
		summary := f.requireRun("5;a", "5;b", "5;c")
		require.Equal(t, []int{2, 1}, []int{summary.NewlyPaidCount, summary.ConsumedCount})
		f.requirePayments("5;a", "5;b", "5;c")
		if !isStateLost {
			require.Contains(t, f.readResultColumn("detail"), "no node retains the blocks")
			f.node.earliestHeight.Store(0)
			f.requirePaidOnce("5;a", "5;b", "5;c")
		}
	}
}

func TestRowThatACopyPaidInTheMeantimeIsNeverReportedAsPaid(t *testing.T) {
	for _, isPruned := range []bool{false, true} {
		f := newFixture(t)
		f.failsPayments = true
		f.requireStatuses("failed", "1")
		f.leaveUnknown("1", "2")
		original := f.disk
		f.failsPayments = false
		f.useNewMachine()
		f.requirePaidOnce("1", "2")
		if f.disk, f.options.FS = original, original; isPruned {
			f.pruneBlocks()
		}
		f.requireStatuses("consumed consumed", "1", "2")
		f.requirePayments("1", "2")
	}
}

func TestReceiptsSurviveTheLossOfTheState(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("1")
	expected, err := vfs.ReadFile(f.disk, f.options.Paths.Receipts)
	require.NoError(t, err)
	require.NoError(t, f.disk.RemoveAll(f.options.Paths.StateDirectory))
	f.requireStatuses("consumed paid", "1", "2")
	f.requireStatuses("consumed paid paid", "1", "2", "3")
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
	f.requireError("payment files need protocol version 4, and the network has version 3", "1")
	require.Empty(t, f.node.ListReceived())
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

func TestCompleteFileDoesNotPayTheLastRowOfATruncatedCopyAgain(t *testing.T) {
	for _, truncated := range []string{"2;Rent Ma", "2"} {
		f := newFixture(t)
		f.requirePaidOnce("1;Fee", truncated)
		f.requireError(ErrEdited.Error(), "1;Fee", "2;Rent March", "3")
		sentCount := len(f.node.ListReceived())
		f.useNewMachine()
		f.requireError("a truncated copy of this file may have paid line 3", "1;Fee", "2;Rent March", "3")
		require.Len(t, f.node.ListReceived(), sentCount)
		f.requireStatuses("consumed paid consumed", "1;Fee", "2;Rent March", truncated)
	}
}
