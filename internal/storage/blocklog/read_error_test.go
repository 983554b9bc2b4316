package blocklog

import (
	"errors"
	"math"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
)

// unreadableFS fails each read that overlaps the bytes from start to end of the file at path, until a rename replaces it.
type unreadableFS struct {
	*memfs.FS
	path       string
	start, end int64
}

type unreadableFile struct {
	vfs.File
	start, end int64
}

func (fs *unreadableFS) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	file, err := fs.FS.Open(path, mode)
	if err != nil || path != fs.path {
		return file, err
	}
	return unreadableFile{file, fs.start, fs.end}, nil
}

func (fs *unreadableFS) Rename(oldPath, newPath string) error {
	if newPath == fs.path {
		fs.path = ""
	}
	return fs.FS.Rename(oldPath, newPath)
}

func (f unreadableFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset < f.end && offset+int64(len(data)) > f.start {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, offset)
}

const unreadableLogHeight = 30

func createStoppedLog(t *testing.T) (*memfs.FS, *testChain, *blockFile) {
	t.Helper()
	fs, chain := memfs.New(), newTestChain(t, unreadableLogHeight)
	active := chain.createLog(fs, singleBlockFile, unreadableLogHeight).view.Load().active
	fs.Kill()
	return fs, chain, active
}

func ignoreRepair(Damage, Rewritten) {}

func TestReadErrorInLastRecordIsNoTornWrite(t *testing.T) {
	fs, _, active := createStoppedLog(t)
	size := active.computeEndOffset()
	_, err := Open(&unreadableFS{fs, active.path, size - 1, size}, logDirectory, singleBlockFile)
	require.ErrorIs(t, err, ErrCorrupt)
	require.Len(t, readFile(t, fs, active.path), int(size))
}

func TestRepairDuringTransientReadErrorKeepsEveryBlock(t *testing.T) {
	intact, chain, active := createStoppedLog(t)
	fs := &unreadableFS{intact, active.path, 0, math.MaxInt64}
	log, _, err := chain.openAndRepair(fs)
	require.ErrorIs(t, err, syscall.EIO)
	fs.path = ""
	require.NoError(t, log.RepairTail(0, chain.newSource(), ignoreRepair))
	require.NoError(t, log.Recover())
	require.EqualValues(t, unreadableLogHeight, log.Height())
	chain.requireMatches(log)
}

func TestRepairKeepsTheRecordsAfterAnUnreadableSector(t *testing.T) {
	fs, chain, active := createStoppedLog(t)
	for _, offset := range []int64{0, active.summaries[10].offset} {
		log, _, err := chain.openAndRepair(&unreadableFS{fs.Clone(), active.path, offset, offset + 512})
		require.NoError(t, err)
		require.EqualValues(t, unreadableLogHeight, log.Height())
		chain.requireMatches(log)
	}
}

func TestRepairKeepsTheRecordsAfterAZeroedFirstSector(t *testing.T) {
	fs, chain, active := createStoppedLog(t)
	contents := readFile(t, fs, active.path)
	clear(contents[:512])
	require.NoError(t, vfs.WriteFileAtomically(fs, active.path, contents))
	log, fetchedCount, err := chain.openAndRepair(fs.Clone())
	require.NoError(t, err)
	require.EqualValues(t, unreadableLogHeight, log.Height())
	require.Equal(t, 1, fetchedCount)
	chain.requireMatches(log)

	chain.records[5].Certificate.Round++ // The stored record no longer verifies.
	log, fetchedCount, err = chain.openAndRepair(fs)
	require.NoError(t, err)
	require.Equal(t, 2, fetchedCount)
	chain.requireMatches(log)
}

func TestDetachingKeepsAnEarlierDamagedFile(t *testing.T) {
	fs, chain, active := createStoppedLog(t)
	expected := readFile(t, fs, active.path)
	for range 2 {
		log := openLog(t, fs, Options{ForRepair: true})
		_, err := log.DetachNewestBlockFile()
		require.NoError(t, err)
		require.NoError(t, log.Recover())
		require.NoError(t, chain.appendThrough(log, 1))
		fs.Kill()
	}
	require.Len(t, readFile(t, fs, active.path+DamagedSuffix), len(expected))
}

func TestRepairKeepsAFileWhoseEndStaysUnreadable(t *testing.T) {
	fs, chain, active := createStoppedLog(t)
	expected, source := readFile(t, fs, active.path), chain.newSource()
	source.HoldsNewestBlocks = true
	log := openLog(t, &unreadableFS{fs, active.path, active.summaries[10].offset, math.MaxInt64}, Options{ForRepair: true})
	require.NoError(t, log.RepairTail(0, source, ignoreRepair))
	require.NoError(t, log.Recover())
	require.EqualValues(t, 10, log.Height())
	require.Equal(t, expected, readFile(t, fs, active.path+DamagedSuffix))
}

func TestUnreadableEndOfTheLogIsReported(t *testing.T) {
	fs, _, active := createStoppedLog(t)
	options := Options{ReadOnly: true, ForRepair: true}
	require.NoError(t, openLog(t, fs, options).CheckEndReadable())
	log := openLog(t, &unreadableFS{fs, active.path, active.summaries[10].offset, math.MaxInt64}, options)
	require.ErrorIs(t, log.CheckEndReadable(), syscall.EIO)
}

// outageFS fails the next failureCount reads of any file.
type outageFS struct {
	vfs.FS
	failureCount atomic.Int64
}

type outageFile struct {
	vfs.File
	fs *outageFS
}

func (fs *outageFS) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	file, err := fs.FS.Open(path, mode)
	return outageFile{file, fs}, err
}

func (f outageFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.fs.failureCount.Add(-1) >= 0 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, offset)
}

func TestReadOutageOfAnyLengthKeepsTheOlderBlockFiles(t *testing.T) {
	intact, chain := memfs.New(), newTestChain(t, unreadableLogHeight)
	require.Greater(t, len(chain.createLog(intact, smallBlockFiles, unreadableLogHeight).ListExtents()), 2)
	for failureCount := range int64(40) {
		fs := &outageFS{FS: intact.Clone()}
		fs.failureCount.Store(failureCount)
		log, _, err := chain.openAndRepair(fs)
		for IsReadError(err) {
			err = log.RepairTail(0, chain.newSource(), ignoreRepair)
			if err == nil {
				err = log.Recover()
			}
		}
		require.NoError(t, err, "%d failed reads", failureCount)
		require.EqualValues(t, 1, log.EarliestHeight(), "%d failed reads", failureCount)
	}
}

func TestLostHeaderBesideADamagedFooterKeepsTheOlderBlockFiles(t *testing.T) {
	fs, chain := memfs.New(), newTestChain(t, unreadableLogHeight)
	paths := listBlockFilePaths(chain.createLog(fs, smallBlockFiles, unreadableLogHeight))
	fs.Kill()
	newest, previous := readFile(t, fs, paths[len(paths)-1]), readFile(t, fs, paths[len(paths)-2])
	newest[0], previous[len(previous)-1] = ^newest[0], ^previous[len(previous)-1]
	require.NoError(t, errors.Join(vfs.WriteFileAtomically(fs, paths[len(paths)-1], newest), vfs.WriteFileAtomically(fs, paths[len(paths)-2], previous)))
	log, _, err := chain.openAndRepair(fs)
	require.NoError(t, err)
	require.EqualValues(t, 1, log.EarliestHeight())
	chain.requireMatches(log)
}

func TestUnreadableBlockFileIsNotTakenForAMissingOne(t *testing.T) {
	fs, chain := memfs.New(), newTestChain(t, 0)
	for range unreadableLogHeight {
		chain.addBlock(1000, 5, 0)
	}
	log := chain.createLog(fs, smallBlockFiles, unreadableLogHeight)
	paths := listBlockFilePaths(log)
	for range 3 { // The window then starts in the oldest block file that pruning keeps.
		chain.addBlock(longIntervalMs-5000, 0, 0)
	}
	require.NoError(t, errors.Join(chain.appendThrough(log, len(chain.records)), log.Prune(log.Height(), ""), log.Close()))
	require.NotEqual(t, paths[0], listBlockFilePaths(log)[0])
	_, err := Open(&unreadableFS{fs, listBlockFilePaths(log)[0], 0, math.MaxInt64}, logDirectory, smallBlockFiles)
	require.True(t, IsReadError(err), "a repair detaches the newest block file after any other damage: %v", err)
}
