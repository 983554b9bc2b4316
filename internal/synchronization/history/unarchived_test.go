package history

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/synchronization/snapshot"
	"nerova.example/ledger/protocol"
)

func TestUnarchivedDamageIsCountedAndRepairedInTheBackground(t *testing.T) {
	const directory, fileHeaderOffset, recordPrefixOffset = "/blocks/unarchived", 0, 60
	runCluster(t, func(c *cluster) {
		n := c.validators[0]
		require.NoError(c.t, n.log.Prune(20, directory))
		files, err := n.log.ListPrunedFiles(directory)
		require.NoError(c.t, err)
		expected, err := vfs.ReadFile(n.fs, files[1].GetPath())
		require.NoError(c.t, err)
		require.NoError(c.t, n.fs.FlipBit(files[0].GetPath(), 8*fileHeaderOffset))
		require.NoError(c.t, n.fs.FlipBit(files[1].GetPath(), 8*recordPrefixOffset))
		genesis, logger := protocol.Checkpoint{NextValidators: c.set}, slog.New(slog.DiscardHandler)
		genesis.Header.NextValidatorsHash = c.set.Hash()
		fetcher := snapshot.NewFetcher(snapshot.FetcherConfig{Logger: logger, History: snapshot.NewGenesisChain(genesis)})
		repairer := NewRepairer(genesis, n.log, fetcher, logger)
		repairer.UnarchivedDirectory = directory
		var availableSize atomic.Int64
		availableSize.Store(int64(len(expected)))
		repairer.getVolume = func(string) (vfs.Volume, error) { return vfs.Volume{AvailableSize: availableSize.Load()}, nil }
		c.workers.Go(func() { repairer.Run(c.ctx, func() bool { return false }) })

		time.Sleep(2 * scrubPause)
		require.Equal(c.t, 2, n.GetStorage().DamageCount, "a repair must not fill the volume")

		availableSize.Store(1 << 20)
		time.Sleep(2 * maxRetryDelay)
		require.Equal(c.t, 1, n.GetStorage().DamageCount)
		actual, err := vfs.ReadFile(n.fs, files[1].GetPath())
		require.NoError(c.t, err)
		require.Equal(c.t, expected, actual)

		require.NoError(c.t, files[0].Remove())
		time.Sleep(2 * maxRetryDelay)
		require.Zero(c.t, n.GetStorage().DamageCount)
	})
}

func TestRestartDeletesTheFileOfAnInterruptedRepair(t *testing.T) {
	const directory = "/blocks/unarchived"
	runCluster(t, func(c *cluster) {
		n := c.validators[0]
		require.NoError(c.t, n.log.Prune(10, directory))
		expectedNames, err := n.fs.List(directory)
		require.NoError(c.t, err)
		require.NoError(c.t, vfs.WriteFileAtomically(n.fs, directory+"/repair.tmp", []byte("partial")))
		_, err = NewRetainer(n.config)
		require.NoError(c.t, err)
		actualNames, err := n.fs.List(directory)
		require.NoError(c.t, err)
		require.Equal(c.t, expectedNames, actualNames)
	})
}
