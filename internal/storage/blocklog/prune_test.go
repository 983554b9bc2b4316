package blocklog

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
)

// separateMounts treats every directory as a file system of its own.
type separateMounts struct{ vfs.FS }

func (fs separateMounts) Rename(oldPath, newPath string) error {
	if filepath.Dir(oldPath) != filepath.Dir(newPath) {
		return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: syscall.EXDEV}
	}
	return fs.FS.Rename(oldPath, newPath)
}

func TestPruneFreesSpaceAndKeepsReplayProtection(t *testing.T) {
	fs, chain := memfs.New(), newTestChain(t, 40)
	log := chain.createLog(fs, smallBlockFiles, 40)
	usedSize := fs.UsedSize()
	require.NoError(t, log.Prune(math.MaxUint64, ""))
	require.Less(t, fs.UsedSize(), usedSize/3)
	require.Greater(t, log.EarliestHeight(), uint64(30))
	chain.requireMatches(log)
	fs.Crash(0)
	require.Equal(t, log.EarliestHeight(), openLog(t, fs, smallBlockFiles).EarliestHeight())
}

func TestCrashWhileArchivingLosesNoBlock(t *testing.T) {
	for name, mount := range map[string]func(vfs.FS) vfs.FS{
		"rename": func(fs vfs.FS) vfs.FS { return fs },
		"copy":   func(fs vfs.FS) vfs.FS { return separateMounts{fs} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			initial, chain := memfs.New(), newTestChain(t, 13)
			chain.createLog(initial, smallBlockFiles, 13)
			crashAtEveryOperation(t, initial, func(fs *memfs.FS) error {
				log, err := Open(mount(fs), logDirectory, smallBlockFiles)
				if err != nil {
					return err
				}
				return log.Prune(13, archiveDirectory)
			}, func(fs *memfs.FS) {
				log := openLog(t, mount(fs), smallBlockFiles)
				chain.requireMatches(log)
				require.NoError(t, log.Prune(13, archiveDirectory))
				archive, err := Open(fs, archiveDirectory, Options{ReadOnly: true})
				require.NoError(t, err)
				require.EqualValues(t, 1, archive.EarliestHeight())
				require.Greater(t, archive.Height(), uint64(4))
				require.Equal(t, log.EarliestHeight()-1, archive.Height())
				require.NoError(t, archive.VerifyChecksums())
			})
		})
	}
}

func TestFailedArchivingKeepsBlocksReadable(t *testing.T) {
	fs, chain := memfs.New(), newTestChain(t, 13)
	log := chain.createLog(separateMounts{fs}, smallBlockFiles, 13)
	require.ErrorIs(t, log.Prune(13, logDirectory+"/."), vfs.ErrLocked)

	fs.SetCapacity(fs.UsedSize() + 100)
	require.ErrorIs(t, log.Prune(13, archiveDirectory), syscall.ENOSPC)
	fs.SetCapacity(memfs.Unlimited)

	require.EqualValues(t, 1, log.EarliestHeight())
	chain.requireMatches(log)
}

func TestPruningARestoredLogOverwritesNoArchivedFile(t *testing.T) {
	for name, seed := range map[string]uint64{"own backup": 1, "backup of another node": 2} {
		for _, fs := range []vfs.FS{memfs.New(), separateMounts{memfs.New()}} {
			chain := newTestChain(t, 30)
			original := chain.createLog(fs, smallBlockFiles, 30)
			restored, err := Open(fs, "/restored", Options{BlockFileSize: 3000, RunSize: 4, Seed: seed})
			require.NoError(t, err)
			require.NoError(t, chain.appendThrough(restored, 1))
			require.NoError(t, chain.installSnapshot(restored, 17, 20))
			require.NoError(t, chain.appendThrough(restored, 30))
			originalPath := listBlockFilePaths(original)[0]
			complete, short := readFile(t, fs, originalPath), readFile(t, fs, listBlockFilePaths(restored)[0])

			require.NoError(t, original.Prune(13, archiveDirectory))
			require.NoError(t, restored.Prune(17, archiveDirectory), name)

			archivedPath := filepath.Join(archiveDirectory, filepath.Base(originalPath))
			require.True(t, slices.Equal(complete, readFile(t, fs, archivedPath)), name)
			require.Equal(t, short, readFile(t, fs, archivedPath+".2"), name)
		}
	}
}
