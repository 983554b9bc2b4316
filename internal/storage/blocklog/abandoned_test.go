package blocklog

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
)

var abandonedDirectory = filepath.Join(archiveDirectory, AbandonedName)

// createFork returns two chains of 40 blocks that share those through commonHeight.
func createFork(t *testing.T, commonHeight int) (kept, abandoned *testChain) {
	kept, abandoned = newTestChain(t, 40), newTestChain(t, commonHeight)
	for len(abandoned.records) < len(kept.records) {
		abandoned.addBlock(longIntervalMs+1, 1, protocol.MaxValidityMs)
	}
	return kept, abandoned
}

// replaceLog replaces logDirectory with the whole chain, and prunes it below belowHeight into archiveDirectory.
func (c *testChain) replaceLog(fs vfs.FS, belowHeight uint64) *Log {
	require.NoError(c.t, fs.RemoveAll(logDirectory))
	log := c.createLog(fs, smallBlockFiles, len(c.records))
	require.NoError(c.t, log.Prune(belowHeight, archiveDirectory))
	return log
}

func (c *testChain) requirePrunedBlocks(log *Log, lastHeight uint64) {
	for _, expected := range c.records[:lastHeight] {
		actual, err := ReadPruned(log, archiveDirectory, expected.Header.Height, (*Log).ReadRecord)
		require.NoError(c.t, err)
		require.Equal(c.t, expected.Header, actual.Header)
	}
}

// readPrunedFiles verifies the checksums of the files in both directories, and returns their contents.
func readPrunedFiles(t *testing.T, fs vfs.FS) (contents []string) {
	for _, directory := range []string{archiveDirectory, abandonedDirectory} {
		files, err := ListPrunedFiles(fs, directory)
		require.NoError(t, err)
		for _, file := range files {
			require.NoError(t, file.VerifyChecksums(t.Context().Err))
			data, err := vfs.ReadFile(fs, file.GetPath())
			require.NoError(t, err)
			contents = append(contents, string(data))
		}
	}
	return contents
}

func separateBlocks(t *testing.T, log *Log) (movedPaths []string) {
	previous := readPrunedFiles(t, log.fs)
	movedPaths, err := log.SeparateAbandonedBlocks(archiveDirectory, 0, t.Context().Err)
	require.NoError(t, err)
	require.Subset(t, readPrunedFiles(t, log.fs), previous)
	return movedPaths
}

func TestPrunedFilesFollowTheChainOfTheLog(t *testing.T) {
	for commonHeight := range 14 {
		fs := memfs.New()
		kept, abandoned := createFork(t, commonHeight)
		for index, chain := range []*testChain{abandoned, kept, abandoned} {
			log := chain.replaceLog(fs, 0)
			// The third log deletes its files, so its old blocks exist only in abandonedDirectory.
			require.NoError(t, log.Prune(30, []string{archiveDirectory, archiveDirectory, ""}[index]))
			require.Equal(t, index > 0, len(separateBlocks(t, log)) > 0)
			chain.requirePrunedBlocks(log, log.EarliestHeight()-1)
			require.Empty(t, separateBlocks(t, log))
			require.NoError(t, log.Close())
		}
	}
}

func TestPrunedFilesBelowAGapStayAvailable(t *testing.T) {
	fs, chain := memfs.New(), newTestChain(t, 40)
	log := chain.replaceLog(fs, 15)
	lastHeight := log.EarliestHeight() - 1
	require.NoError(t, log.Prune(30, ""))
	require.Empty(t, separateBlocks(t, log))
	chain.requirePrunedBlocks(log, lastHeight)
}

func TestInterruptedAbandonmentLosesNoBlock(t *testing.T) {
	const commonHeight = 2
	intact, chain := memfs.New(), newTestChain(t, 30)
	require.NoError(t, chain.createLog(intact, Options{BlockFileSize: 8000}, 30).Prune(20, archiveDirectory))
	previous := readPrunedFiles(t, intact)
	abandonFirstFile := func(fs vfs.FS) error {
		files, err := ListPrunedFiles(fs, archiveDirectory)
		if err != nil {
			return err
		}
		return files[0].AbandonAfter(commonHeight)
	}
	for _, wrapFS := range []func(vfs.FS) vfs.FS{func(fs vfs.FS) vfs.FS { return fs }, func(fs vfs.FS) vfs.FS { return noHardLinkFS{fs} }} {
		for operationCount := range 60 {
			fs := intact.Clone()
			fs.FailAfter(operationCount)
			_ = abandonFirstFile(wrapFS(fs))
			fs.Crash(uint64(operationCount))
			log := openLog(t, fs, smallBlockFiles)
			chain.requirePrunedBlocks(log, commonHeight)
			require.NoError(t, abandonFirstFile(fs))
			chain.requirePrunedBlocks(log, commonHeight)
			_, err := ReadPruned(log, archiveDirectory, commonHeight+1, (*Log).ReadRecord)
			require.ErrorIs(t, err, ErrPruned)
			actual := readPrunedFiles(t, fs)
			require.Subset(t, actual, previous)
			require.Len(t, actual, len(previous)+1)
		}
	}
}
