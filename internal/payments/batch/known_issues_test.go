package batch

import (
	"testing"

	"github.com/stretchr/testify/require"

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

func TestCorrectedPaymentOfRelease4IsAConflict(t *testing.T) {
	f := newFixture(t)
	f.commitOperation(buildRelease4Payment("a"))
	f.requireRun("a;1;corrected")
	knownissue.ExpectFailure(t, "paid twice", func(t require.TestingT) { require.Len(t, f.paidRows, 1, "paid twice") })
}
