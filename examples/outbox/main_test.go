package main

import (
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/api"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

func TestExpiredRecordIsSignedAgainUnderALimitedToken(t *testing.T) {
	o := startOutbox(t, protocol.RefusalExpired, 1)
	settings := config.API{TokensFile: filepath.Join(t.TempDir(), "tokens")}
	require.NoError(t, os.WriteFile(settings.TokensFile, nil, 0o600))
	accounts, err := credentials.ParseAccountLimit([]string{o.signer.PublicKey().Address().String()})
	require.NoError(t, err)
	require.NoError(t, credentials.RegisterGrant(settings.TokensFile, "limited", credentials.Grant{Client: "bank", Scopes: credentials.AllScopes, Accounts: accounts}))
	t.Setenv("NEROVA_TOKEN", "limited")
	network := apitest.NewNetwork(t, 4)
	network.CommitBlock(apitest.BlockOptions{Writes: []trie.Entry{{Key: protocol.Hash{1}, Value: []byte{1}}}})
	network.StartCommitting(10*time.Millisecond, apitest.BlockOptions{})
	require.NoError(t, flag.Set("nodes", apitest.StartConfiguredServer(t, network.AddNode(), settings, api.NewDefaultLimits()).Address))
	require.NoError(t, flag.Set("genesis", network.Genesis.String()))
	expired := o.database.records[0]
	resolveExpired := func(flagValue string) error {
		require.NoError(t, flag.Set("trust-node-state", flagValue))
		require.NoError(t, o.connectLedger())
		defer o.ledger.Close()
		return o.resolveByKey(t.Context(), expired, 0, client.ErrOutcomeUnknown)
	}

	require.ErrorContains(t, resolveExpired("false"), "trust-node-state")
	require.Nil(t, expired.Transaction)
	require.NoError(t, resolveExpired("true"))
	require.NotNil(t, expired.Transaction)
}
