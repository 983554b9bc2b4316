package batch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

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

func TestDefaultApprovalNeedsNoMoreSignaturesThanInRelease5(t *testing.T) {
	const release5SignatureCount, defaultValidityMs = 241, 8 * 3_600_000
	f := newFixture(t)
	key := f.useApproval("a;1")[0]
	terms := f.options.Approval.ApprovalTerms
	terms.Encoding.IsRecorded = true
	countSignatures := func(validityMs uint64) int {
		terms.ExpiryMs = terms.ValidFromMs + validityMs
		approval, err := NewApproval(terms, f.options.Approval.rows, f.options.Approval.proof)
		require.NoError(t, err)
		require.NoError(t, approval.Sign(key))
		return len(approval.signatures[key.PublicKey()])
	}
	require.Equal(t, 126, countSignatures(20*60_000))
	signatureCount := countSignatures(defaultValidityMs)
	knownissue.ExpectFailure(t, "3001 signatures", func(t require.TestingT) {
		require.LessOrEqual(t, signatureCount, release5SignatureCount, "%d signatures", signatureCount)
	})
}

func TestApprovalOfSeveralAssetsCancelsWhileItHasFunds(t *testing.T) {
	const euroRowCount = maxUnfundedCancelCount + 1
	rows := []string{"dollar;1;;USD"}
	for index := range euroRowCount {
		rows = append(rows, fmt.Sprintf("id-%d;1;;EUR", index))
	}
	f := newFixture(t)
	f.options.Format.Assets = append(f.options.Format.Assets, protocol.Asset{Code: "USD"})
	f.setBalance(euroRowCount)
	f.CommitBlock(apitest.BlockOptions{Writes: []trie.Entry{apitest.NewAssetEntry(1, "USD"), genesis.NewBalanceEntry(f.options.Account, 1, protocol.NewAmount(1))}})
	// The fixture debits every asset from one balance.
	f.balances[f.options.Account] = protocol.NewAmount(uint64(len(rows)))
	f.signApproval(f.useApproval(rows...)...)
	require.Equal(t, len(rows), f.requireRun(rows...).PaidCount)
	knownissue.ExpectFailure(t, "cancels without funds", func(t require.TestingT) {
		require.LessOrEqual(t, f.unfundedCancelCount, maxUnfundedCancelCount, "cancels without funds")
	})
}
