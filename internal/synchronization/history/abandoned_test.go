package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/blocklog"
)

// The log receives the contradicting blocks and prunes them within one chainCheckInterval.
func TestAbandonedFilesAreSeparatedBeforeTheKeptBlocksArePruned(t *testing.T) {
	runCluster(t, func(c *cluster) {
		n := c.startNode(nodeinfo.RetentionFixed, "", 0)
		time.Sleep(5*tickInterval + tickInterval/2)
		abandoned, err := blocklog.Open(n.fs, "/previous", blocklog.Options{BlockFileSize: 1500})
		require.NoError(t, err)
		appendBlocks(t, abandoned, blockCount+1, 0, 0)
		appendBlocks(t, abandoned, blockCount+30, 1, 0)
		require.NoError(t, abandoned.Prune(blockCount+20, "/blocks/unarchived"))
		appendBlocks(t, n.log, 3*blockCount, 0, 0)
		time.Sleep(5 * tickInterval)

		require.Greater(t, n.log.EarliestHeight(), uint64(blockCount+30))
		for height := uint64(1); height < n.log.EarliestHeight(); height++ {
			served, err := blocklog.ReadPruned(n.log, "/blocks/unarchived", height, (*blocklog.Log).ReadHeader)
			require.NoError(t, err)
			require.Zero(t, served.Header.ProposerIndex, "height %d", height)
		}
		require.NotEmpty(t, n.listBlockFiles(t, "/blocks/unarchived/abandoned"))
	})
}

func TestAbandonedFilesThatAreCopiedToARunningNodeAreSeparated(t *testing.T) {
	runCluster(t, func(c *cluster) {
		n := c.startNode(nodeinfo.RetentionFixed, "", 0)
		appendBlocks(t, n.log, 3*blockCount, 0, 0)
		time.Sleep(3 * chainCheckInterval)
		require.Greater(t, n.log.EarliestHeight(), uint64(blockCount+30))
		abandoned, err := blocklog.Open(n.fs, "/previous", blocklog.Options{BlockFileSize: 1500})
		require.NoError(t, err)
		appendBlocks(t, abandoned, blockCount+1, 0, 0)
		appendBlocks(t, abandoned, blockCount+30, 1, 0)
		require.NoError(t, abandoned.Prune(blockCount+20, "/blocks/unarchived"))
		time.Sleep(2 * chainCheckInterval)

		files, err := n.log.ListPrunedFiles("/blocks/unarchived")
		require.NoError(t, err)
		for _, file := range files {
			log, err := file.Open()
			require.NoError(t, err)
			last, err := log.ReadHeader(log.Height())
			require.NoError(t, err)
			require.Zero(t, last.Header.ProposerIndex, file.GetPath())
		}
		require.NotEmpty(t, n.listBlockFiles(t, "/blocks/unarchived/abandoned"))
	})
}
