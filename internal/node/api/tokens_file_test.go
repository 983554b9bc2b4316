package api

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/operations/credentials"
)

func TestUnreadableTokensFileAdmitsNoOneOnceItHasChanged(t *testing.T) {
	file := tokensFile{path: filepath.Join(t.TempDir(), "tokens")}
	countGrants := func(readError error) int {
		if file.readFile = os.ReadFile; readError != nil {
			file.readFile = func(string) ([]byte, error) { return nil, readError }
		}
		grants, err := file.loadGrants()
		require.ErrorIs(t, err, readError)
		return len(grants)
	}
	for _, name := range []string{"first", "second"} {
		require.NoError(t, credentials.RegisterToken(file.path, name, name))
	}
	require.Equal(t, 2, countGrants(nil))
	require.Equal(t, 2, countGrants(syscall.EMFILE))

	_, err := credentials.RevokeTokens(file.path, "first")
	require.NoError(t, err)
	require.Zero(t, countGrants(syscall.EACCES))
	require.Zero(t, countGrants(syscall.EMFILE))
	require.Equal(t, 1, countGrants(nil))

	require.NoError(t, os.Remove(file.path))
	require.Zero(t, countGrants(syscall.ENOENT))
}
