package blocklog

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
)

// createLogWithDamagedEnd returns a log whose only file has a corrupt record, followed by bytes that are no record.
func createLogWithDamagedEnd(t *testing.T) (fs *unreadableFS, chain *testChain, contents []byte) {
	t.Helper()
	intact, chain, active := createStoppedLog(t)
	contents = append(readFile(t, intact, active.path), "no record"...)
	contents[active.summaries[10].offset] ^= 1
	require.NoError(t, vfs.WriteFileAtomically(intact, active.path, contents))
	return &unreadableFS{FS: intact, path: active.path}, chain, contents
}

func TestInterruptedRepairKeepsTheNewestBlockFile(t *testing.T) {
	t.Run("hard links", func(t *testing.T) { checkInterruptedRepairs(t, func(fs vfs.FS) vfs.FS { return fs }) })
	t.Run("no hard links", func(t *testing.T) { checkInterruptedRepairs(t, func(fs vfs.FS) vfs.FS { return noHardLinkFS{fs} }) })
}

func checkInterruptedRepairs(t *testing.T, wrapFS func(vfs.FS) vfs.FS) {
	t.Helper()
	damaged, chain, expectedContents := createLogWithDamagedEnd(t)
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		fs := damaged.Clone()
		fs.FailAfter(operationCount)
		_, _, err := chain.openAndRepair(wrapFS(fs))
		isComplete = err == nil
		fs.Crash(uint64(operationCount))
		log, _, err := chain.openAndRepair(fs)
		require.NoError(t, err)
		require.EqualValues(t, unreadableLogHeight, log.Height(), "power loss after %d operations", operationCount)
		require.Equal(t, expectedContents, readFile(t, fs, damaged.path+DamagedSuffix))
	}
}

type noHardLinkFS struct{ vfs.FS }

func (noHardLinkFS) Link(string, string) error { return syscall.EPERM }

func TestRepairKeepsTheDamagedFileWithoutHardLinks(t *testing.T) {
	damaged, chain, expectedContents := createLogWithDamagedEnd(t)
	log, _, err := chain.openAndRepair(noHardLinkFS{damaged.FS})
	require.NoError(t, err)
	chain.requireMatches(log)
	require.Equal(t, expectedContents, readFile(t, damaged.FS, damaged.path+DamagedSuffix))
}

func TestRepairWithoutHardLinksCopiesAroundAnUnreadablePage(t *testing.T) {
	damaged, chain, expectedContents := createLogWithDamagedEnd(t)
	damagedPath := damaged.path + DamagedSuffix
	damaged.start, damaged.end = readErrorSize, 2*readErrorSize
	log, _, err := chain.openAndRepair(noHardLinkFS{damaged})
	require.NoError(t, err)
	chain.requireMatches(log)
	clear(expectedContents[damaged.start:damaged.end])
	require.Equal(t, expectedContents, readFile(t, damaged.FS, damagedPath))
}
