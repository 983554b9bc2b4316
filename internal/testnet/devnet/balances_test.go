package devnet

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

func TestConcurrentRunsShareAnEmptyCacheDirectory(t *testing.T) {
	accounts := loadgen.TraceHeader{Accounts: 500, Assets: 20, InitialBalance: protocol.NewAmount(1)}
	readBalances := func(cacheDirectory string) ([]byte, error) {
		path, err := PrepareBalances(t.Context(), cacheDirectory, accounts)
		if err != nil {
			return nil, err
		}
		return os.ReadFile(path)
	}
	expected, err := readBalances(t.TempDir())
	require.NoError(t, err)

	var group errgroup.Group
	cacheDirectory, contents := t.TempDir(), make([][]byte, 8)
	networkLock, err := vfs.OS.LockDirectory(cacheDirectory)
	require.NoError(t, err)
	for index := range contents {
		group.Go(func() (err error) { contents[index], err = readBalances(cacheDirectory); return err })
	}
	require.NoError(t, errors.Join(group.Wait(), networkLock.Close()))
	for _, actual := range contents {
		require.Equal(t, expected, actual)
	}
}
