package api

import (
	"log/slog"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/credentials"
)

func TestEachNewTokenIsAcceptedAtOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens")
	a, err := newAuthenticator(path, func() *quota { return new(quota) }, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	for _, token := range []string{"first", "second", "third"} {
		request := &http.Request{Header: http.Header{"Authorization": {"Bearer " + token}}}
		_, err = a.authenticate(request)
		require.ErrorContains(t, err, "token is unknown")
		require.NoError(t, credentials.RegisterToken(path, token, token))
		_, err = a.authenticate(request)
		require.NoError(t, err)
	}
}

func TestActivatedCertificateIsServedAtOnce(t *testing.T) {
	certificatePath, keyPath := filepath.Join(t.TempDir(), "api.crt"), filepath.Join(t.TempDir(), "api.key")
	require.NoError(t, credentials.CreateCertificate(certificatePath, keyPath, []string{"localhost"}))
	r := &reloader{settings: config.API{TLSCertificate: certificatePath, TLSKey: keyPath}, logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, r.loadCertificate())
	for _, host := range []string{"first.test", "second.test"} {
		_, err := credentials.RenewCertificate(certificatePath, keyPath, []string{host})
		require.NoError(t, err)
		_, err = credentials.ActivateCertificate(certificatePath, keyPath)
		require.NoError(t, err)
		served, err := r.getCertificate(nil)
		require.NoError(t, err)
		require.NoError(t, served.Leaf.VerifyHostname(host))
	}
}
