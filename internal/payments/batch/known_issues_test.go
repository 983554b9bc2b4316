package batch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestTwoRunsOfOneApprovalReportOneNewPayment(t *testing.T) {
	f := newFixture(t)
	f.signApproval(f.useApproval("a;1")...)
	f.leaveUnknown("a;1")
	firstDisk := f.disk
	f.useNewMachine()
	f.requireStatuses("paid", "a;1")
	f.disk, f.options.FS = firstDisk, firstDisk
	f.requireRun("a;1")
	f.requirePayments("a;1")
	status := f.readResultColumn("status")
	knownissue.ExpectFailure(t, "both runs report a new payment", func(t require.TestingT) {
		require.Equal(t, "paid_earlier", status, "both runs report a new payment")
	})
}

func TestMigrationExportsEqualUnpaidRowsOfTwoFiles(t *testing.T) {
	f := newFixture(t)
	migrateFile := func(paidRow, unpaidRow string) string {
		rows := []string{paidRow, unpaidRow, ";900;Rent"}
		f.useNewMachine()
		f.admitTransaction(f.writeLegacyState(3, rows...)[0])
		f.commitBlock()
		f.advanceOneDay()
		f.requireRun(rows...)
		exported, err := vfs.ReadFile(f.disk, f.options.Paths.Unpaid)
		require.NoError(t, err)
		return string(exported)
	}
	require.Contains(t, migrateFile(";1", ";2"), "Rent")
	secondExport := migrateFile(";3", ";4")
	knownissue.ExpectFailure(t, "an unpaid row is not exported", func(t require.TestingT) {
		require.Contains(t, secondExport, "Rent", "an unpaid row is not exported")
	})
}

func TestCorrectedPaymentOfRelease4IsAConflict(t *testing.T) {
	f := newFixture(t)
	f.commitOperation(buildRelease4Payment("a"))
	f.requireRun("a;1;corrected")
	knownissue.ExpectFailure(t, "paid twice", func(t require.TestingT) { require.Len(t, f.paidRows, 1, "paid twice") })
}
