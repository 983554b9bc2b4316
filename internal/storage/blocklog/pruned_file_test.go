package blocklog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs/memfs"
)

func TestPrunedBlockIsFoundAmongOverlappingFiles(t *testing.T) {
	fs, chain := memfs.New(), newTestChain(t, 30)
	log := chain.createLog(fs, Options{BlockFileSize: 1}, 30)
	require.NoError(t, log.Prune(3, archiveDirectory))
	require.NoError(t, log.Close())
	require.NoError(t, fs.RemoveAll(logDirectory))
	log = chain.createLog(fs, Options{BlockFileSize: 8000}, 30)
	require.NoError(t, log.Prune(20, archiveDirectory))

	actual, err := ReadPruned(log, archiveDirectory, 3, (*Log).ReadRecord)
	require.NoError(t, err)
	require.Equal(t, chain.records[2], actual)
}
