package batch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

func TestFileThatEmptiesItsAccountCancelsWhileItHasFunds(t *testing.T) {
	const rowCount = 1001
	var rows []string
	for index := range rowCount {
		rows = append(rows, fmt.Sprintf("id-%d;1", index))
	}
	f := newFixture(t)
	f.setBalance(rowCount)
	f.requirePaidOnce(rows...)
	require.Equal(t, 1, f.unfundedCancelCount, "only the cancel of the last row may lack funds")
	for _, index := range []int{0, rowCount - 1} {
		f.setBalance(1)
		f.commitOperation(buildRelease4Payment(fmt.Sprintf("id-%d", index)))
	}
	f.requirePayments(rows...)
}

func TestConflictInTheFinalChunkStopsTheLastRow(t *testing.T) {
	const rowCount = maxUnfundedCancelCount + 1
	var rows []string
	for index := range rowCount {
		rows = append(rows, fmt.Sprintf("id-%d;1", index))
	}
	f := newFixture(t)
	f.setBalance(rowCount)
	other := instruction{key: deriveKey(t, fmt.Sprintf("id-%d", rowCount-2)), transfer: protocol.Transfer{To: protocol.Address{2}, Amount: protocol.NewAmount(1)}}
	transaction, err := f.options.Ledger.SignFor(f.options.Account, other.buildOperation(), f.options.Signers...)
	require.NoError(t, err)
	f.options.Signers[0] = &hookedSigner{Signer: f.options.Signers[0], beforeSigning: func(index int) {
		if index == 0 {
			f.admitTransaction(transaction)
		}
	}}
	summary, err := f.payFile(rows...)
	require.Equal(t, rowCount-2, summary.PaidCount)
	require.ErrorIs(t, err, ErrConflict)
}

func TestRowThatRelease4PaysTooIsReported(t *testing.T) {
	// Signature 0 is that of the payment, and 1 that of its cancel.
	for signatureIndex := range 2 {
		f := newFixture(t)
		transaction, err := f.options.Ledger.SignFor(f.options.Account, buildRelease4Payment("a"), f.options.Signers...)
		require.NoError(t, err)
		f.options.Signers[0] = &hookedSigner{Signer: f.options.Signers[0], beforeSigning: func(index int) {
			if index == signatureIndex {
				f.admitTransaction(transaction)
			}
		}}
		_, err = f.payFile("a;1")
		require.ErrorIs(t, err, client.ErrPaidByRelease4Too)
		require.ErrorContains(t, err, "line 2")
	}
	f := newFixture(t)
	f.commitOperation(buildRelease4Payment("a"))
	f.requireStatuses("paid_earlier", "a;1")
}
