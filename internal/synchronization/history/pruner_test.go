package history

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
)

func (n *testNode) listBlockFiles(t *testing.T, directory string) (paths []string) {
	t.Helper()
	names, err := n.fs.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".blocks") {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	return paths
}

func TestArchiveProvesNoRangeWithADamagedBlockOutsideTheSamples(t *testing.T) {
	runCluster(t, func(c *cluster) {
		archive := c.startNode(nodeinfo.RetentionArchive, nameOperator(0), 0)
		file, err := archive.fs.Open(archive.listBlockFiles(t, "/blocks")[1], vfs.ReadWrite)
		require.NoError(t, err)
		require.NoError(t, vfs.WriteDurably(file, []byte("damage"), 700))
		received := receivedChallenge{}
		received.FirstHeight, received.LastHeight, received.SampledHeights = 1, blockCount, []uint64{1, blockCount}
		_, err = archive.prover.answerChallenge(received, newThrottle(c.ctx, proofBytesPerSecond))
		require.ErrorIs(t, err, blocklog.ErrCorrupt)
		require.Len(t, archive.log.ListDamage(), 1, "the repairer must learn of it")
	})
}

func TestRetainedBlocksDeletesOnlyWhatArchivesProve(t *testing.T) {
	runCluster(t, func(c *cluster) {
		n := c.startNode(nodeinfo.RetentionFixed, "", 0, c.validators[0])
		c.startArchive(0)
		c.startNode(nodeinfo.RetentionArchive, nameOperator(1), 1, c.validators[1])
		time.Sleep(settlingTime)
		kept, err := blocklog.Open(n.fs, "/blocks/unarchived", blocklog.Options{ReadOnly: true})
		require.NoError(t, err)
		require.Equal(t, [2]uint64{1, blockCount - 80}, [2]uint64{kept.EarliestHeight(), kept.Height()})

		c.startArchive(2)
		time.Sleep(settlingTime)
		require.Empty(t, n.listBlockFiles(t, "/blocks/unarchived"))
	})
}

func TestPruningByAnEarlierReleaseIsNoDamage(t *testing.T) {
	runCluster(t, func(c *cluster) {
		n := c.validators[0]
		time.Sleep(settlingTime)
		stopped := n.fs.Clone()
		names, err := stopped.List("/blocks")
		require.NoError(t, err)
		// An earlier release deletes the temporary block files when it starts.
		for _, name := range names {
			if filepath.Ext(name) == ".tmp" {
				require.NoError(t, stopped.Remove("/blocks/"+name))
			}
		}
		require.NoError(t, stopped.Remove(n.listBlockFiles(t, "/blocks")[0]))
		log, err := blocklog.Open(stopped, "/blocks", blocklog.Options{})
		require.NoError(t, err)
		_, err = log.ReadRecord(n.log.EarliestHeight())
		require.ErrorIs(t, err, blocklog.ErrPruned)
	})
}

func TestLostOldestBlockFileIsDamageAfterARestart(t *testing.T) {
	runCluster(t, func(c *cluster) {
		for _, n := range []*testNode{c.validators[0], c.startNode(nodeinfo.RetentionFixed, "", 0)} {
			time.Sleep(settlingTime)
			earliestHeight, stopped := n.log.EarliestHeight(), n.fs.Clone()
			require.NoError(t, stopped.Remove(n.listBlockFiles(t, "/blocks")[0]))
			log, err := blocklog.Open(stopped, "/blocks", blocklog.Options{})
			require.NoError(t, err)
			_, err = log.ReadRecord(earliestHeight)
			require.ErrorIs(t, err, blocklog.ErrCorrupt)
			require.Len(t, log.ListDamage(), 1)
		}
	})
}

func TestLogThatCannotBePrunedKeepsNoProvenUnarchivedFile(t *testing.T) {
	runCluster(t, func(c *cluster) {
		n := c.validators[0]
		require.NoError(t, n.log.Prune(10, "/blocks/unarchived"))
		require.NotEmpty(t, n.listBlockFiles(t, "/blocks/unarchived"))
		n.isLogRequired.Store(true)
		c.startArchive(0)
		c.startArchive(1)
		time.Sleep(challengeLifetime / 2)
		require.Greater(t, n.GetStorage().LogSize, n.GetStorage().BudgetSize)
		require.Empty(t, n.listBlockFiles(t, "/blocks/unarchived"))

		n.isLogRequired.Store(false)
		c.requirePruning(true, n)
	})
}

func TestUnprovenLogKeepsNoProvenUnarchivedFile(t *testing.T) {
	runCluster(t, func(c *cluster) {
		n := c.validators[0]
		require.NoError(t, n.log.Prune(n.log.ListExtents()[1].FirstHeight, "/blocks/unarchived"))
		archive := c.startArchive(0)
		require.NoError(t, archive.fs.Remove(archive.listBlockFiles(t, "/blocks")[1]))
		c.startArchive(1)
		time.Sleep(settlingTime)
		require.Empty(t, n.listBlockFiles(t, "/blocks/unarchived"))
	})
}
