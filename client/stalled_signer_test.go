package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

// stalledSigner cancels the call, and signs only once release ends.
type stalledSigner struct {
	*protocol.PrivateKey
	cancelCall context.CancelFunc
	release    context.Context
}

func (s stalledSigner) SignDigest(digest protocol.Hash) (protocol.Signature, error) {
	s.cancelCall()
	<-s.release.Done()
	return s.PrivateKey.SignDigest(digest)
}

func TestContextEndsTheWaitForASigner(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.commitBlocks(1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	release, cancelRelease := context.WithTimeout(t.Context(), time.Minute)
	defer cancelRelease()
	signer := stalledSigner{protocol.GenerateKey(), cancel, release}
	transfer := protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(1)}
	_, err := c.newClient(Config{}).signAndSubmit(ctx, signer.PublicKey().Address(), transfer, []protocol.Signer{signer})
	require.NoError(t, release.Err(), "the call waited for the signer")
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, err, ErrOutcomeUnknown)
}
