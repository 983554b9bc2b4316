package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/setup"
)

func TestHomeFlagOverridesTheTokenVariable(t *testing.T) {
	home := t.TempDir()
	require.NoError(t, config.Default().Save(home))
	t.Setenv("NEROVA_TOKEN_FILE", "other.token")
	selectTokenFile := func() string {
		flags := networkFlags{home: home}
		flags.applyEnvironment()
		require.NoError(t, flags.applyHome())
		return flags.tokenFile
	}
	require.Equal(t, "other.token", selectTokenFile())
	tokenPath := filepath.Join(home, setup.OperatorTokenFileName)
	require.NoError(t, os.WriteFile(tokenPath, nil, 0o600))
	require.Equal(t, tokenPath, selectTokenFile())
}
