package api

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/protocol"
)

func TestTokenIsValidAgainAfterTheClockIsCorrected(t *testing.T) {
	a, err := newAuthenticator("", func() *quota { return new(quota) }, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	grants := map[protocol.Hash]credentials.Grant{credentials.ComputeTokenHash("token"): {Expiry: time.Now().Add(time.Hour)}}
	a.replaceCredentials(grants, nil)
	// A reload does this while the wall clock is past the expiry.
	a.findCredential("token").revoke(newAuthenticationError("token expired"))
	a.replaceCredentials(grants, nil)
	require.NoError(t, a.findCredential("token").validity.Err())
}
