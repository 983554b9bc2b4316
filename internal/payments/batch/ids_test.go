package batch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
)

func deriveKey(t *testing.T, text string) protocol.IdempotencyKey {
	id, err := payment.ParseID(text)
	require.NoError(t, err)
	return id.Key()
}

func TestEveryRowNeedsItsOwnValidID(t *testing.T) {
	f := newFixture(t)
	f.requireError(`line 4: payment ID "A" repeats that of line 2`, "a;1", "b;1", "A;2")
	f.requireError("line 3: payment ID is empty", "a;1", ";1")
	f.requireError("a spreadsheet would respell", "007;1")
	require.Empty(t, f.node.ListReceived())
}

func TestEqualContentsUnderNewIDsAreNewPayments(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("a;5;2027-03-05")
	f.requireStatuses("conflict", "a;5;2027-05-03")
	f.requireError("no longer contains", "b;5;2027-03-05")
	f.options.Paths = NewPaths("/files/april.csv", "")
	f.requireStatuses("paid", "b;5;2027-03-05")
	f.requirePayments("a;5;2027-03-05", "b;5;2027-03-05")
}

func TestCopiesPayOnlyTheirNewIDs(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("a;1", "b;2;x")
	expectedIDs := f.readResultColumn("transaction_id")
	f.useNewMachine()
	f.requireStatuses("paid_earlier paid_earlier", "A;1", "b;2;x")
	require.Equal(t, expectedIDs, f.readResultColumn("transaction_id"))
	f.requireStatuses("paid paid_earlier", "c;2;x", "b;2;x")
	require.Len(t, f.node.ListReceived(), 3+4, "each ID takes a payment, and each spelling of one a cancel")
	f.requirePayments("a;1", "b;2;x", "c;2;x")
}

func TestCorrectedRowIsAConflictThatStopsTheFile(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("1;10;x", "2;20;y")
	for range 2 {
		f.requireStatuses("conflict conflict", "1;11;x", "2;20;z")
		require.Regexp(t, `paid 10 EUR to \w+ with the reference "x", but the row has 11 EUR`, f.readResultColumn("detail"))
		// A row was inserted, and the IDs are row numbers.
		f.requireError(ErrConflict.Error(), "1;10;x", "2;15", "3;20;y")
		f.useNewMachine()
	}
	f.requirePayments("1;10;x", "2;20;y")
}

func TestKeyThatAnotherOperationClosedIsNeverPaid(t *testing.T) {
	f := newFixture(t)
	f.commitOperation(instruction{key: deriveKey(t, "a"), transfer: protocol.Transfer{To: protocol.Address{2}, Amount: protocol.NewAmount(1)}}.buildOperation())
	f.commitOperation(keyed.Cancel{Key: deriveKey(t, "b")})
	f.requireStatuses("conflict canceled", "a;1", "b;1")
	f.pruneBlocks()
	f.requireStatuses("consumed canceled paid", "a;1", "b;1", "c;3")
	f.requirePayments("c;3")
}

func TestOneConflictStopsALargeFileBeforeAnyRowIsSent(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("1;1", "2;2")
	f.useNewMachine()
	rows := make([]string, 2048)
	for index := range rows {
		rows[index] = fmt.Sprint(index, ";1")
	}
	f.requireError(ErrConflict.Error(), rows...)
	f.requirePayments("1;1", "2;2")
}

func TestIDThatRelease4PaidOrCanceledIsNotPaidByAFile(t *testing.T) {
	for _, rowCount := range []int{4, 2048} {
		f, rows := newFixture(t), make([]string, rowCount)
		transfer := protocol.Transfer{To: recipient, Amount: protocol.NewAmount(1)}
		f.commitOperation(instruction{key: payment.DeriveRelease4Key("Inv-1", transfer, "x"), transfer: transfer, reference: "x"}.buildOperation())
		f.commitOperation(keyed.Cancel{Key: payment.DeriveRelease4Key("Inv-2", transfer, "x")})
		for index := range rows {
			rows[index] = fmt.Sprintf("Inv-%d;1;x", index)
		}
		for range 2 {
			summary := f.requireRun(rows...)
			require.Equal(t, []int{rowCount - 2, 1, 1}, []int{summary.PaidCount, summary.PaidEarlierCount, summary.CanceledCount})
		}
		f.requirePayments(rows[1:]...)
	}
}

func buildRelease4Payment(id string) protocol.Operation {
	transfer := protocol.Transfer{To: recipient, Amount: protocol.NewAmount(1)}
	return instruction{key: payment.DeriveRelease4Key(id, transfer, ""), transfer: transfer}.buildOperation()
}

func TestRelease4CannotRepeatARow(t *testing.T) {
	f := newFixture(t)
	f.failsPayments = true
	f.requireStatuses("failed", "a;1")
	f.failsPayments = false
	f.useNewMachine()
	f.requirePaidOnce("a;1", "b;1")
	f.commitOperation(buildRelease4Payment("a"))
	f.commitOperation(buildRelease4Payment("b"))
	f.requirePayments("a;1", "b;1")
}

func TestReferencesOfRelease4ThatBecomeIDsAreNotPaidAgain(t *testing.T) {
	f := newFixture(t)
	paid := instruction{transfer: protocol.Transfer{To: recipient, Amount: protocol.NewAmount(1)}, reference: "INV-1"}
	paid.key = newKeyAssigner("")(paid)
	f.commitOperation(paid.buildOperation())
	f.requireError("line 3", "INV-0;1", "INV-1;1")
	f.requirePayments(";1;INV-1")
}

func TestClosedIDDoesNotHideAPaymentOfRelease4(t *testing.T) {
	f := newFixture(t)
	transfer := protocol.Transfer{To: recipient, Amount: protocol.NewAmount(1)}
	var keys []protocol.IdempotencyKey
	for _, idText := range []string{"canceled", "reused"} {
		id, err := payment.ParseID(idText)
		require.NoError(t, err)
		keys = append(keys, id.Key())
		f.commitOperation(instruction{key: payment.DeriveRelease4Key(idText, transfer, "x"), transfer: transfer, reference: "x"}.buildOperation())
	}
	f.commitOperation(keyed.Cancel{Key: keys[0]})
	f.commitOperation(instruction{key: keys[1], transfer: transfer, reference: "y"}.buildOperation())
	summary, err := f.payFile("canceled;1;x", "reused;1;x")
	require.EqualError(t, err, "line 3: a client of release 4 has paid this payment ID too, with idempotency key "+payment.DeriveRelease4Key("reused", transfer, "x").String())
	require.Equal(t, []int{0, 2, 0}, []int{summary.PaidCount, summary.PaidEarlierCount, summary.CanceledCount})
}

func TestSimultaneousCopiesPayOnce(t *testing.T) {
	f := newFixture(t)
	rows, done := []string{"a;1", "b;2", "c;2"}, make(chan error, 2)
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
		require.ElementsMatch(t, []string{"paid", "paid_earlier"}, []string{batches[0].ListRows()[index].Status, batches[1].ListRows()[index].Status})
	}
	f.requirePayments(rows...)
}

func TestEveryOlderCopyOfTheStatePaysNothingTwice(t *testing.T) {
	f := newFixture(t)
	f.leaveUnknown("a;1")
	f.advanceOneDay()
	f.requirePaidOnce("a;1")
	f.requirePaidOnce("a;1", "b;2")
	// There are three attempts and two receipts.
	const recordCount = 5
	latest := f.disk
	for copiedCount := range recordCount + 1 {
		f.useCopiedState(latest, copiedCount)
		summary := f.requireRun("a;1", "b;2")
		require.Equal(t, 2, summary.PaidCount+summary.PaidEarlierCount)
		f.requirePayments("a;1", "b;2")
	}
}

func TestInterruptedBatchFinishesAfterExpiryAndPruning(t *testing.T) {
	rows := []string{"a;5;a", "b;5;b", "c;5;c"}
	for _, isStateLost := range []bool{false, true} {
		f := newFixture(t)
		f.setBalance(15)
		f.admitTransaction(f.leaveUnknown(rows...))
		f.commitBlock()
		f.pruneBlocks()
		if isStateLost {
			f.useNewMachine()
		}
		summary := f.requireRun(rows...)
		require.Equal(t, []int{2, 1}, []int{summary.NewlyPaidCount, summary.ConsumedCount})
		f.requirePayments(rows...)
		if !isStateLost {
			f.node.earliestHeight.Store(0)
			f.requirePaidOnce(rows...)
		}
	}
}

func TestRowThatACopyPaidInTheMeantimeIsNeverReportedAsPaid(t *testing.T) {
	for isPruned, expected := range map[bool]string{false: "paid_earlier paid_earlier", true: "consumed consumed"} {
		f := newFixture(t)
		f.failsPayments = true
		f.requireStatuses("failed", "a;1")
		f.leaveUnknown("a;1", "b;2")
		original := f.disk
		f.failsPayments = false
		f.useNewMachine()
		f.requirePaidOnce("a;1", "b;2")
		if f.disk, f.options.FS = original, original; isPruned {
			f.pruneBlocks()
		}
		f.requireStatuses(expected, "a;1", "b;2")
		f.requirePayments("a;1", "b;2")
	}
}

func TestResultRowOfAnOpenOutcomeIsExact(t *testing.T) {
	f := newFixture(t)
	transaction := f.leaveUnknown("17;7")
	results, err := vfs.ReadFile(f.disk, f.options.Paths.Results)
	require.NoError(t, err)
	_, actual, _ := strings.Cut(string(results), "\n")
	require.Regexp(t, fmt.Sprintf("^2,%s,EUR,7,,unknown,unknown_sender[^,]*,%s,,,,,%s,17\n$", recipient, transaction.ID(), deriveKey(t, "17")), actual)
}

func TestIDWithALocalMonthIsRefusedOnlyInANewPayment(t *testing.T) {
	f := newFixture(t)
	f.requireError("reads as a date", "a;1", "PRO-19;1")
	require.Empty(t, f.node.ListReceived())

	// The first build of release 5 paid such IDs.
	f.commitOperation(instruction{key: deriveKey(t, "PRO-19"), transfer: protocol.Transfer{To: recipient, Amount: protocol.NewAmount(1)}}.buildOperation())
	f.requireStatuses("paid paid_earlier", "a;1", "PRO-19;1")
	f.requireError("reads as a date", "a;1", "PRO 19;1")
}

func TestBegunFileWithLocalMonthsIsCompleted(t *testing.T) {
	f := newFixture(t)
	b, err := f.openFile("PRO-19;1")
	require.NoError(t, err)
	_, err = b.journal.recordAttempts([]*Row{&b.rows[0]}, Encoding{}, 1, b.computeExpiry(t.Context()))
	require.NoError(t, err)
	require.NoError(t, b.Close())
	f.requirePaidOnce("PRO-19;1", "PRO-20;2")
	f.requireError("no longer contains", "PRO 19;1", "PRO 20;2")
	f.requireError("reads as a date", "PRO-19;1", "PRO-20;2", "PRO 19;1")
	f.requireError("reads as a date", "PRO-19;1", "PRO-20;2", "19. Pro;1")
}

func TestOtherSpellingOfAnIDThatTheBatchPaidIsAConflict(t *testing.T) {
	f := newFixture(t)
	f.requirePaidOnce("E1234abcDEF;1")
	f.requireStatuses("conflict", "E1234ABCdef;1")
	require.Contains(t, f.readResultColumn("detail"), `spelling "E1234abcDEF"`)
	f.requirePaidOnce("E1234abcDEF;1")
}
