package batch

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol"
)

// useApproval replaces the keys by an approval for one hour, which none of the returned keys has signed yet.
func (f *fixture) useApproval(rows ...string) (keys []*protocol.PrivateKey) {
	f.replaceSigners()
	parsed, err := ReadRows(f.formatFile(rows), f.options.Format, f.options.Account)
	require.NoError(f.t, err)
	proof, err := f.options.Ledger.GetChainProof(f.t.Context(), ListAssets(parsed))
	require.NoError(f.t, err)
	for _, signer := range f.options.Signers {
		keys = append(keys, signer.(*protocol.PrivateKey))
	}
	nowMs := f.node.GetLastHeader().Header.TimeMs
	terms := ApprovalTerms{Genesis: f.Genesis, Account: f.options.Account, Signers: protocol.ListPublicKeys(keys), ValidFromMs: nowMs, ExpiryMs: nowMs + 3_600_000}
	f.options.Signers = nil
	f.options.Approval, err = NewApproval(terms, parsed, proof)
	require.NoError(f.t, err)
	return keys
}

// signApproval signs a copy, as on another machine.
func (f *fixture) signApproval(keys ...*protocol.PrivateKey) {
	for _, key := range keys {
		other, err := DecodeApproval(f.options.Approval.Encode(), f.Genesis)
		require.NoError(f.t, err)
		require.NoError(f.t, other.Sign(key))
		require.NoError(f.t, f.options.Approval.MergeSignatures(other))
	}
}

func TestApprovalPaysOnlyWhatEverySignerSigned(t *testing.T) {
	f := newFixture(t)
	keys := f.useApproval("a;1", "b;2;x", "c;3")
	require.ErrorContains(t, f.options.Approval.Sign(protocol.GenerateKey()), "not a signer")
	f.signApproval(keys[0])
	f.requireError(keys[1].PublicKey().Address().String()+" has not signed", "a;1")
	f.signApproval(keys[1])
	for _, row := range []string{"b;20;x", "b;2;y", "d;2;x"} {
		f.requireError("line 3: the approval does not have", "a;1", row)
	}
	require.Empty(t, f.node.ListReceived())
	f.leaveUnknown("b;2;x", "a;1")
	f.requirePaidOnce("b;2;x", "a;1")
	f.advanceOneDay()
	f.requireError("the approval is valid from", "b;2;x", "a;1", "c;3")
}

func TestApprovalRetriesAFailedRowInTheNextWindow(t *testing.T) {
	f := newFixture(t)
	f.signApproval(f.useApproval("a;1")...)
	f.failsPayments, f.options.RetriesFailed = true, true
	f.requireStatuses("failed", "a;1")
	f.failsPayments = false
	f.requireError("cannot send it again before", "a;1")
	f.CommitBlock(apitest.BlockOptions{TimeMs: f.node.GetLastHeader().Header.TimeMs + expiryStepMs})
	f.requirePaidOnce("a;1")
}

func TestApprovalHasAValidWindowAtEveryTime(t *testing.T) {
	startMs := uint64(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli())
	for _, durationMs := range []uint64{1, expiryStepMs, expiryStepMs + 1, 1_000_000} {
		a := Approval{ApprovalTerms: ApprovalTerms{ValidFromMs: startMs, ExpiryMs: startMs + durationMs}}
		for nowMs := startMs; nowMs < a.ExpiryMs; nowMs += 500 {
			expiryMs, err := a.selectExpiry(nowMs)
			require.NoError(t, err)
			require.GreaterOrEqual(t, expiryMs, min(nowMs+minValidityMs, a.ExpiryMs))
			require.Less(t, expiryMs, nowMs+protocol.MaxValidityMs)
			require.Zero(t, (a.ExpiryMs-expiryMs)%expiryStepMs)
			require.Less(t, (a.ExpiryMs-expiryMs)/expiryStepMs, a.countWindows())
		}
		_, err := a.selectExpiry(startMs - protocol.MaxValidityMs)
		require.ErrorContains(t, err, "valid from")
	}
}

func TestApprovalIsRefusedBeforeValidFrom(t *testing.T) {
	const validFromMs = 1_800_000_000_000
	for durationMs := uint64(protocol.MaxValidityMs); durationMs < 3_600_000; durationMs += 30_000 {
		terms, err := ApprovalTerms{ValidFromMs: validFromMs, ExpiryMs: validFromMs + durationMs}.AlignWindows()
		require.NoError(t, err)
		a := Approval{ApprovalTerms: terms}
		require.EqualValues(t, validFromMs, a.getFirstExpiry()-protocol.MaxValidityMs)
		require.Less(t, validFromMs+durationMs-a.ExpiryMs, uint64(expiryStepMs))
		_, err = a.selectExpiry(validFromMs - 1)
		require.Error(t, err)
		_, err = a.selectExpiry(validFromMs + 1)
		require.NoError(t, err)
	}
	_, err := ApprovalTerms{ValidFromMs: validFromMs, ExpiryMs: validFromMs + 60_000}.AlignWindows()
	require.ErrorContains(t, err, "less than 5 minutes")
}

func TestChangedApprovalIsRejected(t *testing.T) {
	f := newFixture(t)
	f.signApproval(f.useApproval("a;1;first reference")[0])
	original := f.options.Approval
	changed := bytes.Replace(original.Encode(), []byte("first reference"), []byte("other reference"), 1)
	for expected, encoded := range map[string][]byte{"damaged": changed, "do not match": checksum.Append(bytes.Clone(changed[:len(changed)-4]))} {
		_, err := DecodeApproval(encoded, f.Genesis)
		require.ErrorContains(t, err, expected)
	}
	_, err := DecodeApproval(original.Encode(), protocol.Hash{1})
	require.ErrorContains(t, err, "belongs to the network")
	other, err := NewApproval(original.ApprovalTerms, original.rows, original.proof)
	require.NoError(t, err)
	require.ErrorContains(t, other.MergeSignatures(original), "expected a copy")
	original.ExpiryMs += maxSignatureCount * expiryStepMs
	_, err = NewApproval(original.ApprovalTerms, original.rows, original.proof)
	require.ErrorContains(t, err, "can be valid for at most")
}

func FuzzDecodeApproval(f *testing.F) {
	f.Add(formatMarkers.getMagic())
	f.Add(append(formatCancels.getMagic(), bytes.Repeat([]byte{1}, 200)...))
	f.Fuzz(func(t *testing.T, contents []byte) {
		_, err := DecodeApproval(checksum.Append(contents), protocol.Hash{})
		require.Error(t, err, "no chain proof has a zero genesis hash")
	})
}

func TestRelease4CannotRepeatAnApprovedRow(t *testing.T) {
	f := newFixture(t)
	originalSigners := f.options.Signers
	f.signApproval(f.useApproval("a;1", "b;1", "unsent;1")...)
	f.CommitBlock(apitest.BlockOptions{TimeMs: f.node.GetLastHeader().Header.TimeMs + expiryStepMs})
	f.requirePaidOnce("b;1", "a;1")
	for _, transaction := range f.node.ListReceived() {
		require.True(t, transaction.VerifySignatures())
	}
	f.options.Signers = originalSigners
	f.commitOperation(buildRelease4Payment("a"))
	f.commitOperation(buildRelease4Payment("b"))
	require.Len(t, f.paidRows, 2)
	f.commitOperation(buildRelease4Payment("unsent"))
	require.Len(t, f.paidRows, 3)
}

func TestApprovalOfTheFirstFormatStillPays(t *testing.T) {
	f := newFixture(t)
	keys := f.useApproval("a;1")
	f.options.Approval.format = formatPayments
	f.signApproval(keys...)
	require.True(t, bytes.HasPrefix(f.options.Approval.Encode(), []byte("nerova-approval-1\n")))
	f.requirePaidOnce("a;1")
}
