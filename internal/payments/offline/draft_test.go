package offline

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/settlement"
)

var testKey = protocol.NewKeyFromSeed([protocol.SeedSize]byte{})

func newTestDraft(t testing.TB) *Draft {
	network := apitest.NewNetwork(t, 1)
	ledger, err := client.New(client.Config{Endpoints: []string{apitest.StartServer(t, network.AddNode()).Address}, Genesis: network.Genesis})
	require.NoError(t, err)
	defer ledger.Close()
	proof, err := ledger.GetChainProof(t.Context(), []protocol.AssetID{0})
	require.NoError(t, err)
	draft, err := NewDraft(protocol.NewBody(network.Genesis, 1, 1, protocol.Transfer{Amount: protocol.NewAmount(1)}, testKey.PublicKey()), proof)
	require.NoError(t, err)
	return draft
}

func reloadDraft(t *testing.T, draft *Draft) (*Draft, error) {
	contents, err := draft.Encode()
	require.NoError(t, err)
	return ReadDraft(bytes.NewReader(contents))
}

func TestSignatureOfAnotherEd25519ImplementationCompletesTheDraft(t *testing.T) {
	draft := newTestDraft(t)
	_, err := draft.BuildTransaction()
	require.ErrorContains(t, err, "has not signed")
	require.ErrorContains(t, draft.Sign(protocol.GenerateKey()), "is not a signer")
	require.Error(t, draft.AddSignature(protocol.Signature{}))
	require.ErrorContains(t, draft.MergeSignatures(newTestDraft(t)), "expected "+draft.Body.ComputeID().String())

	digest := draft.Body.ComputeID().Digest()
	require.NoError(t, draft.AddSignature(protocol.Signature(ed25519.Sign(ed25519.NewKeyFromSeed(make([]byte, protocol.SeedSize)), digest[:]))))
	draft, err = reloadDraft(t, draft)
	require.NoError(t, err)
	transaction, err := draft.BuildTransaction()
	require.NoError(t, err)
	require.True(t, transaction.VerifySignatures())
}

func TestModifiedBodyIsRejected(t *testing.T) {
	draft := newTestDraft(t)
	require.NoError(t, draft.Sign(testKey))
	for expected, transfer := range map[string]protocol.Transfer{
		"does not match the transaction": {Amount: protocol.NewAmount(2)},
		"lacks asset 1":                  {Amount: protocol.NewAmount(1), Asset: 1},
	} {
		draft.Body.Payload = codec.Encode(transfer)
		_, err := reloadDraft(t, draft)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzReadDraft(f *testing.F) {
	contents, err := newTestDraft(f).Encode()
	require.NoError(f, err)
	f.Add(contents)
	f.Fuzz(func(t *testing.T, contents []byte) {
		if expected, err := ReadDraft(bytes.NewReader(contents)); err == nil {
			actual, err := reloadDraft(t, expected)
			require.NoError(t, err)
			require.Equal(t, expected.Body, actual.Body)
		}
	})
}

func TestDraftOfThePublishedRelease5CanBeSigned(t *testing.T) {
	id, err := payment.ParseID("rent")
	require.NoError(t, err)
	draft := newTestDraft(t) // Its nonce has no prefix.
	draft.Payment.Key = id.Key()
	require.NoError(t, draft.CheckKeyDerivation(id.Key()))

	draft.Payment.Key = payment.DeriveRelease4Key("rent", protocol.Transfer{Amount: protocol.NewAmount(1)}, "")
	require.ErrorContains(t, draft.CheckKeyDerivation(id.Key()), "release 4 created it")
	require.ErrorContains(t, draft.CheckKeyDerivation(protocol.IdempotencyKey{}), "earlier release")
}

func TestDraftCancelsOnlyTheRelease4KeyOfItsOwnPayment(t *testing.T) {
	template, otherKey, amount := newTestDraft(t), protocol.GenerateKey(), protocol.NewAmount(1)
	owner, other := testKey.PublicKey().Address(), otherKey.PublicKey().Address()
	original := settlement.Settlement{Legs: []settlement.Leg{{From: other, To: owner, Amount: amount}, {From: owner, To: other, Amount: amount}}}
	id, err := payment.ParseID("swap")
	require.NoError(t, err)
	operation, err := payment.AttachDetails(payment.MoveLegToFront(original, owner), id.Key(), "")
	require.NoError(t, err)
	draft, err := NewDraft(protocol.NewBody(template.Body.Genesis, 1, 1, operation, testKey.PublicKey(), otherKey.PublicKey()), template.proof)
	require.NoError(t, err)
	addCancel := func(id, reference string) error {
		target, err := NewRelease4Payment(id, owner, original, reference)
		require.NoError(t, err)
		return draft.AddRelease4Cancel(target, 0, []protocol.PublicKey{otherKey.PublicKey()})
	}
	require.ErrorContains(t, addCancel("rent", ""), "is not release 4's key")
	require.ErrorContains(t, addCancel("swap", "other contents"), "is not release 4's key")
	require.NoError(t, addCancel("swap", ""))
	surplus, err := testKey.SignDigest(draft.Release4Cancels[0].Body.ComputeID().Digest())
	require.NoError(t, err)
	require.NoError(t, draft.AddSignature(surplus), "an external signer signs every listed digest")
	require.False(t, draft.Release4Cancels[0].HasSignature(testKey.PublicKey()))

	signedCopy, err := reloadDraft(t, draft)
	require.NoError(t, err)
	require.NoError(t, signedCopy.Sign(otherKey))
	require.NoError(t, draft.Sign(testKey))
	require.NoError(t, draft.MergeSignatures(signedCopy))
	draft, err = reloadDraft(t, draft)
	require.NoError(t, err)
	cancel, err := draft.Release4Cancels[0].BuildTransaction()
	require.NoError(t, err)
	require.True(t, cancel.VerifySignatures())
	require.Equal(t, payment.Payment{Kind: "cancel", Account: other, Key: payment.DeriveRelease4Key("swap", original, "")}, draft.Release4Cancels[0].Payment)
	require.Equal(t, []protocol.Hash{cancel.ID().Digest()}, draft.ListCancelDigests())

	cancelDraft, err := NewDraft(protocol.NewBody(template.Body.Genesis, 1, 1, keyed.Cancel{Key: id.Key()}, testKey.PublicKey()), template.proof)
	require.NoError(t, err)
	require.NoError(t, cancelDraft.InheritRelease4Cancel(draft.Release4Cancels[0]))
	require.Empty(t, cancelDraft.ListCancelDigests(), "an inherited cancel accepts no signature")
}
