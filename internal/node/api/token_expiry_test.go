package api

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/protocol"
)

func TestTokenForOtherAccountsDoesNotHideAnExpiry(t *testing.T) {
	path, now := filepath.Join(t.TempDir(), "tokens"), time.Now().Truncate(time.Second)
	for index, expiry := range []time.Time{now.Add(time.Hour), now.Add(2 * time.Hour), now.AddDate(1, 0, 0)} {
		accounts, err := credentials.ParseAccountLimit([]string{protocol.Address{byte(index + 1)}.String()})
		require.NoError(t, err)
		grant := credentials.Grant{Client: "bank", Scopes: credentials.ScopeRead, Expiry: expiry, Accounts: accounts}
		require.NoError(t, credentials.RegisterGrant(path, credentials.GenerateToken(), grant))
	}
	var log strings.Builder
	logger := slog.New(slog.NewTextHandler(&log, nil))
	a, err := newAuthenticator(path, func() *quota { return new(quota) }, logger)
	require.NoError(t, err)
	require.WithinDuration(t, now.Add(time.Hour), a.listExpiries()["bank"], 0)
	(&reloader{authenticator: a, logger: logger}).reloadFiles()
	require.Equal(t, 2, strings.Count(log.String(), "client token expires soon"), log.String())
}
