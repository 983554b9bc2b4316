package memfs

import (
	"bytes"
	"maps"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
)

func fillSectors(value string, sectorCount int) []byte {
	return bytes.Repeat([]byte(value), sectorCount*sectorSize)
}

// collectOutcomes returns the distinct contents of "file" after modify and a crash, with repeated
// bytes collapsed. The file starts as two synced sectors of "a".
func collectOutcomes(t *testing.T, modify func(*FS, vfs.File)) []string {
	t.Helper()
	runSeed := func(seed uint64) []byte {
		fs := New()
		require.NoError(t, vfs.WriteFileAtomically(fs, "file", fillSectors("a", 2)))
		file, err := fs.Open("file", vfs.ReadWrite)
		require.NoError(t, err)
		modify(fs, file)
		fs.Crash(seed)
		require.Error(t, file.Sync())
		contents, err := vfs.ReadFile(fs, "file")
		require.NoError(t, err)
		return contents
	}
	outcomes := map[string]bool{}
	for seed := range uint64(300) {
		contents := runSeed(seed)
		require.Equal(t, contents, runSeed(seed))
		outcomes[string(slices.Compact(contents))] = true
	}
	return slices.Sorted(maps.Keys(outcomes))
}

func TestCrashDropsTearsAndReordersUnsyncedWrites(t *testing.T) {
	outcomes := collectOutcomes(t, func(fs *FS, file vfs.File) {
		_, err := file.WriteAt(fillSectors("b", 2), 0)
		require.NoError(t, err)
		_, err = file.WriteAt(fillSectors("c", 1), 2*sectorSize)
		require.NoError(t, err)
		fs.Kill()
	})
	require.Subset(t, outcomes, []string{"a", "bc", "ab", "ba", "ac", "b\x00"})
}

func TestCrashKeepsSyncedWrites(t *testing.T) {
	require.Equal(t, []string{"", "ab"}, collectOutcomes(t, func(_ *FS, file vfs.File) {
		require.NoError(t, vfs.WriteDurably(file, fillSectors("b", 2), sectorSize))
		require.NoError(t, file.Truncate(0))
	}))
}

func TestRenameIsAtomicAndNeedsDirectorySync(t *testing.T) {
	// The operations are create, write, sync, rename and directory sync.
	for operationCount, expected := range [][]string{{"a"}, {"a"}, {"a"}, {"a"}, {"a", "b"}, {"b"}} {
		require.Equal(t, expected, collectOutcomes(t, func(fs *FS, _ vfs.File) {
			fs.FailAfter(operationCount)
			require.Equal(t, operationCount == 5, vfs.WriteFileAtomically(fs, "file", fillSectors("b", 2)) == nil)
		}))
	}
}

func TestFullDiskStoresPrefixAndCloneIsIndependent(t *testing.T) {
	fs := New()
	fs.SetCapacity(2)
	file, err := fs.Open("file", vfs.OpenOrCreate)
	require.NoError(t, err)
	require.ErrorIs(t, vfs.WriteDurably(file, []byte{1, 2, 3}, 0), syscall.ENOSPC)
	clone := fs.Clone()
	require.NoError(t, fs.FlipBit("file", 8))
	for source, expected := range map[*FS][]byte{fs: {1, 3}, clone: {1, 2}} {
		actual, err := vfs.ReadFile(source, "file")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestCloneDurableOmitsUnsyncedChangesAndKeepsTheOriginal(t *testing.T) {
	fs := New()
	require.NoError(t, vfs.WriteFileAtomically(fs, "file", []byte("synced")))
	file, err := fs.Open("file", vfs.ReadWrite)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("unsynced"), 0)
	require.NoError(t, err)
	require.NoError(t, fs.Rename("file", "renamed"))

	durable, err := vfs.ReadFile(fs.CloneDurable(), "file")
	require.NoError(t, err)
	require.Equal(t, "synced", string(durable))
	visible, err := vfs.ReadFile(fs, "renamed")
	require.NoError(t, err)
	require.Equal(t, "unsynced", string(visible))
}
