package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/privilege"
)

const serviceUserID = 61234

// createServiceHome returns an empty directory that belongs to serviceUserID.
func createServiceHome(t *testing.T) string {
	t.Helper()
	home, err := os.MkdirTemp("", "nerova-service-") // The parent of t.TempDir is private.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(home)) })
	if err := os.Chown(home, serviceUserID, serviceUserID); err != nil {
		t.Skipf("needs root: %v", err)
	}
	return home
}

func TestCommandsOfRootKeepTheOwnerOfTheHome(t *testing.T) {
	home := createServiceHome(t)
	requireExitCode(t, exitSuccess, append(writeGenesisInputs(t), "genesis")...)

	for _, test := range []struct {
		expectedExitCode int
		arguments        []string
	}{
		{exitSuccess, []string{"init", "--operator", "alpha", "--seed", "alpha/descriptor.toml", "--api-host", "localhost"}},
		{exitSuccess, []string{"genesis", "install", "--hash", readGenesisHash(t, "genesis"), "genesis"}},
		{exitSuccess, []string{"peer", "add", "bravo/descriptor.toml"}},
		{exitSuccess, []string{"token", "create", "bank"}},
		{exitSuccess, []string{"token", "revoke", "bank"}},
		{exitSuccess, []string{"descriptor", "create", "--operator", "charlie"}},
		{exitFailure, []string{"fence", "override", "--" + acceptRiskFlag}},
		{exitSuccess, []string{"repair"}},
	} {
		requireExitCode(t, test.expectedExitCode, append(test.arguments, "--home", home)...)
		require.NoError(t, filepath.Walk(home, func(path string, file fs.FileInfo, err error) error {
			require.NoError(t, err)
			require.Equal(t, serviceUserID, privilege.GetOwner(file).UserID, "%s after %v", path, test.arguments)
			return nil
		}))
	}

	require.NoError(t, os.Chown(config.FilePath(home), 0, 0))
	_, stderr := requireExitCode(t, exitFailure, "peer", "list", "--home", home)
	require.Contains(t, stderr, "ran as user 61234")
}

func TestUnexpandedHomeIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	requireExitCode(t, exitUsage, "init", "--home=~/alpha", "--operator", "alpha", "--advertised-address", "localhost:1")
	require.NoDirExists(t, "~")
}
