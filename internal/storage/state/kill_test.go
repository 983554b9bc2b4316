package state

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
)

const killedDirectoryVariable = "STATE_TEST_KILLED_DIRECTORY"

// newBalancesAtHeight changes a tenth of the balances from one height to the next.
func newBalancesAtHeight(entryCount int, height uint64) model {
	contents, keys := newBalances(entryCount, 0)
	for index, key := range keys {
		contents[key][0] = byte((height + uint64(index)) / 10)
	}
	return contents
}

// The test runs itself as a child that savepoints through the kernel's direct I/O
// until it is killed.
func TestKillDuringDirectWritesKeepsLastSavepoint(t *testing.T) {
	const entryCount = 3000
	if directory := os.Getenv(killedDirectoryVariable); directory != "" {
		store, err := Open(vfs.OS, directory, Options{CacheSize: 1, maxBufferedSize: 1, maxChildCount: 20})
		require.NoError(t, err)
		for {
			if store.latest.height >= 10 {
				store.UpgradeFormat()
			}
			require.NoError(t, commitWrites(store, newBalancesAtHeight(entryCount, store.latest.height+1).listEntries()))
			fmt.Println(store.GetStatistics().SavepointHeight) // Ends the child if the parent has exited.
			require.NoError(t, store.WriteSavepoint())
		}
	}
	t.Parallel()
	directory := t.TempDir()
	_, err := Import(vfs.OS, directory, 0, newBalancesAtHeight(entryCount, 0).streamEntries())
	require.NoError(t, err)
	for round := range 12 {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), killedDirectoryVariable+"="+directory)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		var durableHeight uint64
		for range 1 + round {
			_, err = fmt.Fscanln(output, &durableHeight)
			require.NoError(t, err)
		}
		time.Sleep(rand.N(time.Millisecond))
		require.NoError(t, command.Process.Kill())
		require.ErrorContains(t, command.Wait(), "killed")
		summary, err := Verify(vfs.OS, directory)
		require.NoError(t, err)
		require.GreaterOrEqual(t, summary.Height, durableHeight)
		require.Equal(t, newBalancesAtHeight(entryCount, summary.Height).computeRoot(), summary.Root)
	}
}
