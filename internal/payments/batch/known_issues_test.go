package batch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestNumberedFilesKeepSeparateResults(t *testing.T) {
	first, second := NewPaths("payments.001", ""), NewPaths("payments.002", "")
	knownissue.ExpectFailure(t, "both files have one results path", func(t require.TestingT) {
		require.NotEqual(t, first.Results, second.Results, "both files have one results path")
	})
}

func TestRerunChecksFundsBeforeSending(t *testing.T) {
	f := newFixture(t)
	f.leaveUnknown("a;6", "b;6")
	f.setBalance(10)
	_, err := f.payFile("a;6", "b;6")
	t.Log("error of the rerun:", err)
	knownissue.ExpectFailure(t, "an unfunded file was paid in part", func(t require.TestingT) {
		require.Empty(t, f.paidRows, "an unfunded file was paid in part")
	})
}

func TestApprovalIsRefusedBeforeValidFrom(t *testing.T) {
	const validFromMs = 1_800_000_000_000
	approval := Approval{ApprovalTerms: ApprovalTerms{ValidFromMs: validFromMs, ExpiryMs: validFromMs + 45*60_000}}
	_, err := approval.selectExpiry(validFromMs - 200_000)
	knownissue.ExpectFailure(t, "accepted 200 s before ValidFromMs", func(t require.TestingT) {
		require.Error(t, err, "accepted 200 s before ValidFromMs")
	})
}
