package gateway

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

// scriptedSigner signs unless its behavior returns an error.
type scriptedSigner struct {
	*protocol.PrivateKey
	behavior func() error
}

func (s scriptedSigner) SignDigest(digest protocol.Hash) (protocol.Signature, error) {
	return s.Sign(digest), s.behavior()
}

func TestExternalKeyRestartsAProgramThatExitsOrStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, digest := protocol.GenerateKey(), protocol.Hash{1}
		var startCount atomic.Int64
		external, err := StartExternalKey(t.Context(), func(ctx context.Context) (protocol.Signer, error) {
			switch startCount.Add(1) {
			case 1:
				return scriptedSigner{key, func() error { return errors.New("it closed its output") }}, nil
			case 2:
				return scriptedSigner{key, func() error { <-ctx.Done(); return ctx.Err() }}, nil
			case 3:
				return protocol.GenerateKey(), nil
			default:
				return key, nil
			}
		})
		require.NoError(t, err)
		for index, expectedError := range []string{"closed its output", "has not answered within 10s", "the restarted signer has the key"} {
			_, err := external.SignDigest(digest)
			require.ErrorContains(t, err, expectedError)
			require.EqualValues(t, index+1, startCount.Load())
			if index != 1 {
				_, err = external.SignDigest(digest)
				require.ErrorContains(t, err, expectedError, "a restart must wait for minRestartDelay")
				time.Sleep(minRestartDelay)
			}
		}
		signature, err := external.SignDigest(digest)
		require.NoError(t, err)
		require.True(t, external.PublicKey().Verify(digest, signature))
	})
}
