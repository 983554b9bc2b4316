package batch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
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

func TestFileCancelsWithFundsAlthoughAnotherPaymentEmptiesItsAccount(t *testing.T) {
	const rowCount = maxUnfundedCancelCount + 1
	var rows []string
	for index := range rowCount {
		rows = append(rows, fmt.Sprintf("id-%d;1", index))
	}
	f := newFixture(t)
	f.setBalance(rowCount + 1)
	other, err := f.options.Ledger.SignFor(f.options.Account, protocol.Transfer{To: protocol.Address{2}, Amount: protocol.NewAmount(1)}, f.options.Signers...)
	require.NoError(t, err)
	f.options.Signers[0] = &hookedSigner{Signer: f.options.Signers[0], beforeSigning: func(index int) {
		if index == 0 {
			f.admitTransaction(other)
		}
	}}
	f.requirePaidOnce(rows...)
	knownissue.ExpectFailure(t, "cancels without funds", func(t require.TestingT) {
		require.LessOrEqual(t, f.unfundedCancelCount, maxUnfundedCancelCount, "cancels without funds")
	})
}
