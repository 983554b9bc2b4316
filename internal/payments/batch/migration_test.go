package batch

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
)

// writeLegacyState records rows as the release does before it sends them, and returns their
// transactions. The end-to-end tests run the real programs.
func (f *fixture) writeLegacyState(release int, rows ...string) (transactions []*protocol.Transaction) {
	f.hasIDs = false
	parsed, err := readLegacyRows(f.formatFile(rows), f.options)
	require.NoError(f.t, err)
	j, header, assignKey := newJournal(f.options), f.node.GetLastHeader().Header, newKeyAssigner("")
	w := append(append(codec.Writer{recordRelease3Signed}, j.genesis[:]...), j.signers[0][:]...)
	if release == 4 {
		w = append(append(codec.Writer{recordRelease4Signed}, j.genesis[:]...), j.account[:]...)
		codec.WriteList(&w, j.signers)
		w.ShortBytes(nil) // The label.
	}
	w.Uint64(header.Height << 32) // The first nonce differs between state directories.
	w.Uint64(header.TimeMs + uint64(validity.Milliseconds()))
	w.Uint64(header.Height)
	w.Uint32(uint32(len(parsed)))
	for index, row := range parsed {
		w.Uint32(uint32(index))
		if row.writeContents(&w); release == 4 {
			assignKey(row.instruction).EncodeTo(&w)
		}
	}
	require.NoError(f.t, f.disk.MkdirAll(j.directory))
	require.NoError(f.t, j.appendRecord(w))
	for _, a := range j.attempts {
		transaction, err := protocol.SignBody(j.buildBody(a), f.options.Signers)
		require.NoError(f.t, err)
		transactions = append(transactions, transaction)
	}
	return transactions
}

// payExportedRows pays the export of a migration as it was written.
func (f *fixture) payExportedRows() {
	options := f.options
	contents, err := vfs.ReadFile(f.disk, options.Paths.Unpaid)
	require.NoError(f.t, err)
	options.Paths = NewPaths(options.Paths.Unpaid, "")
	b, err := Open(strings.NewReader(string(contents)), options)
	require.NoError(f.t, err)
	_, err = f.runBatch(b)
	require.NoError(f.t, err)
}

func TestRelease4KeysAreFrozen(t *testing.T) {
	row, assignKey := instruction{transfer: protocol.Transfer{To: recipient, Asset: 2, Amount: protocol.NewAmount(3)}, reference: "INV-1"}, newKeyAssigner("2027-01")
	for index := range 2 {
		require.Equal(t, fmt.Sprint("78755e3f4457ebc08060578205f344bc:", index), assignKey(row).String())
	}
	for reference, expected := range map[string]string{
		"007": "7", "'007": "7", "+49": "49", "000": "0", "100": "100", "1,50": "1.5", "2.00": "2", "a\r\n\u00a0b": "A B", "INV-007": "INV-007",
		"true": "TRUE", "Mu\u0308ller": "MÜLLER", "2027-03-05 14:30:15": "date 3-5-27 2:30", "2027-001": "2027-001", "2027-45": "2027-45", "Rent 1": "RENT 1",
		"05. Mrz 27": "date 3-5-27 0:0", "03.2027": "date 1-3-27 0:0",
	} {
		require.Equal(t, expected, normalizeReference(reference))
	}
}

func TestMigrationPaysEachRowOnceAfterAFailureOfEveryDiskOperation(t *testing.T) {
	rows := []string{";1;a", ";2", ";2", ";3;b, c"}
	for _, release := range []int{3, 4} {
		for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
			f := newFixture(t)
			transactions := f.writeLegacyState(release, rows[:3]...)
			f.admitTransaction(transactions[1])
			f.commitBlock()
			f.advanceOneDay()
			f.disk.FailAfter(operationCount)
			_, err := f.payFile(rows...)
			isComplete = err == nil
			f.disk.Crash(0)
			for range 2 {
				f.requireStatuses("canceled paid canceled canceled", rows...)
				f.payExportedRows()
				f.requirePayments(rows...)
			}
		}
	}
}

func TestMigrationWaitsForTransactionsThatCanStillCommit(t *testing.T) {
	for _, release := range []int{3, 4} {
		f := newFixture(t)
		pending := f.writeLegacyState(release, ";1")[0]
		f.options.ReportProgress = func(string) { f.admitTransaction(pending) }
		f.requireStatuses("paid canceled", ";1", ";2")
		f.payExportedRows()
		f.requirePayments(";1", ";2")
	}
}

func TestMigrationExportsOnlyTheRowsThatItCanceled(t *testing.T) {
	f, rows := newFixture(t), []string{";1", ";2", ";3"}
	f.writeLegacyState(4, rows[2])
	f.advanceOneDay()
	parsed, err := readLegacyRows(f.formatFile(rows), f.options)
	require.NoError(t, err)
	for index := range parsed {
		parsed[index].key = newKeyAssigner("")(parsed[index].instruction)
	}
	f.commitOperation(parsed[0].buildOperation())
	f.commitOperation(keyed.Cancel{Key: parsed[1].key})
	f.options.IsDryRun = true
	require.Equal(t, 1, f.requireRun(rows...).NotSentCount)
	f.options.IsDryRun = false
	f.requireStatuses("paid_earlier canceled canceled", rows...)
	exported, err := vfs.ReadFile(f.disk, f.options.Paths.Unpaid)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("\uFEFFpayment_id,to,asset,amount,reference\n%s,%s,EUR,3,\n", parsed[2].key, recipient), string(exported))
	f.payExportedRows()
	f.commitOperation(parsed[2].buildOperation()) // A copy that release 4 still pays.
	f.requirePayments(";1", ";3")
}

func TestMigrationWithoutBlocksExportsNoRowThatMayBePaid(t *testing.T) {
	for release, expected := range map[int]string{3: "unknown unknown", 4: "consumed canceled"} {
		f := newFixture(t)
		f.admitTransaction(f.writeLegacyState(release, ";1", ";2")[0])
		f.commitBlock()
		f.pruneBlocks()
		_, err := f.payFile(";1", ";2")
		require.Equal(t, expected, f.readResultColumn("status"))
		if release == 3 {
			require.ErrorContains(t, err, "pruned")
			require.NotContains(t, f.readResultColumn("idempotency_key"), ":", "a cancel would succeed although row 1 is paid")
		}
	}
}

func TestMigrationRequiresEveryPaidRow(t *testing.T) {
	f := newFixture(t)
	transactions := f.writeLegacyState(4, ";1;2027-03-05", ";2", ";2")
	f.admitTransaction(transactions[0])
	f.admitTransaction(transactions[2])
	f.commitBlock()
	f.advanceOneDay()
	f.requireError("no longer contains", ";10;2027-03-05", ";2")
	f.requireStatuses("conflict paid", ";1;2027-05-03", ";2")
}

func TestRelease3StateThatPaidNothingMayBeACopy(t *testing.T) {
	f := newFixture(t)
	f.writeLegacyState(3, ";1")
	f.advanceOneDay()
	f.requireError("had paid a copy", ";1")
	require.Equal(t, "unknown", f.readResultColumn("status"))
}

func TestFileOfAnEarlierReleaseIsNotPaidAnewWithIDs(t *testing.T) {
	for _, directory := range []string{"/files/payments.csv.batch", "/files/payments.csv.may.batch"} {
		f := newFixture(t)
		f.options.Paths.StateDirectory = directory
		f.writeLegacyState(4, ";1")
		f.hasIDs = true
		for _, stateDirectory := range []string{"", "/files/other"} {
			f.options.Paths = NewPaths("/files/payments.csv", stateDirectory)
			f.requireError(directory, "a;1")
		}
		require.NoError(t, f.disk.RemoveAll(directory))
		resultsPath := strings.NewReplacer(".csv", "", stateSuffix, ".results.csv").Replace(directory)
		require.NoError(t, vfs.WriteFileAtomically(f.disk, resultsPath, []byte(resultHeaderPrefix+",run,idempotency_key\n")))
		f.requireError("has no record of that run", "a;1")
		require.Empty(t, f.node.ListReceived())
	}
}

func TestMigratedFileWithItsStateElsewhereIsNotPaidAnewWithIDs(t *testing.T) {
	f := newFixture(t)
	f.options.Paths.StateDirectory = "/state"
	f.admitTransaction(f.writeLegacyState(4, ";1")[0])
	f.requirePaidOnce(";1")
	f.hasIDs, f.options.Paths = true, NewPaths("/files/payments.csv", "")
	f.requireError("has no record of that run", "a;1")
}

func TestMigrationExportsEqualUnpaidRowsOfTwoFiles(t *testing.T) {
	f := newFixture(t)
	for _, rows := range [][]string{{";1", ";900;Rent"}, {";2", ";900;Rent"}} {
		f.useNewMachine()
		f.admitTransaction(f.writeLegacyState(3, rows...)[0])
		f.commitBlock()
		f.advanceOneDay()
		for range 2 {
			f.requireRun(rows...)
			f.payExportedRows()
		}
		// A copy from before the migration must not give the row another ID.
		f.useCopiedState(f.disk, 1)
		f.requireRun(rows...)
		if _, err := vfs.ReadFile(f.disk, f.options.Paths.Unpaid); err == nil {
			f.payExportedRows()
		}
	}
	f.requirePayments(";1", ";900;Rent", ";2", ";900;Rent")
}

func TestKeyWithoutLettersIsExportedAsAValidID(t *testing.T) {
	for text, expectedPrefix := range map[string]string{"45231911854159109643804977730207:0": "key-", "45231911854159109643804977730a07:0": ""} {
		var key protocol.IdempotencyKey
		require.NoError(t, key.UnmarshalText([]byte(text)))
		id := formatExportedID(key)
		require.Equal(t, expectedPrefix+text, id)
		require.True(t, isExportedID(id))
		deriveKey(t, id)
	}
}

func TestMigrationRefundsTheDepositsOfAKilledClaim(t *testing.T) {
	f := newFixture(t)
	f.admitTransaction(f.writeLegacyState(3, ";1")[0])
	b, err := f.openFile(";1")
	require.NoError(t, err)
	deposit := marker{kind: markerRow, value: 7}
	w := codec.Writer{recordRelease3Claim}
	w.Fixed(make([]byte, 3*8))
	w.Uint32(1)
	w.Uint8(deposit.kind)
	w.Uint64(deposit.value)
	w.Fixed(make([]byte, 1+4+4)) // The label, the asset and the count of conflicting markers.
	require.NoError(t, b.journal.appendRecord(w))
	key, err := b.deriveMarkerKey(deposit)
	require.NoError(t, err)
	f.commitOperation(protocol.Transfer{To: key.PublicKey().Address(), Amount: protocol.NewAmount(1)})
	_, err = f.runBatch(b)
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(10_000-1), f.balances[f.options.Account])
}
