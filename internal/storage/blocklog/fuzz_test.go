package blocklog

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol/codec"
)

// exerciseLog runs every read after replacing one file. Each may fail, but none may panic or
// return the location of another transaction.
func exerciseLog(t *testing.T, initial *memfs.FS, chain *testChain, path string, contents []byte) {
	t.Helper()
	fs := initial.Clone()
	require.NoError(t, vfs.WriteFileAtomically(fs, path, contents))
	log, err := Open(fs, logDirectory, smallBlockFiles)
	if err != nil {
		require.ErrorContains(t, err, logDirectory)
		return
	}
	if err := log.VerifyChecksums(); err != nil {
		require.ErrorContains(t, err, logDirectory)
	}
	for _, record := range chain.records {
		_, _ = log.ReadRecord(record.Header.Height)
		for _, result := range record.Results {
			location, isFound, _ := log.FindTransaction(result.ID)
			if results, err := log.ReadResults(location.Height); isFound && err == nil {
				require.Equal(t, result.ID, results[location.Index].ID)
			}
		}
	}
}

func FuzzBlockFile(f *testing.F) {
	fs, chain := memfs.New(), newTestChain(f, 6)
	paths := listBlockFilePaths(chain.createLog(fs, smallBlockFiles, 6))
	for index, path := range paths {
		f.Add(uint8(index), readFile(f, fs, path))
	}
	f.Fuzz(func(t *testing.T, index uint8, contents []byte) {
		exerciseLog(t, fs, chain, paths[int(index)%len(paths)], contents)
	})
}

// FuzzSection recomputes the checksums, so that its input reaches the decoders.
func FuzzSection(f *testing.F) {
	fs, chain := memfs.New(), newTestChain(f, 4)
	active := chain.createLog(fs, singleBlockFile, 4).view.Load().active
	contents, last := readFile(f, fs, active.path), active.getLastSummary()
	for index := range sectionCount {
		require.NotZero(f, last.sections[index].size)
		f.Add(uint8(index), contents[last.computeSectionOffset(index):last.computeSectionOffset(index+1)])
	}
	f.Fuzz(func(t *testing.T, selector uint8, data []byte) {
		index, modified := section(selector)%sectionCount, last
		modified.sections[index].size, modified.sections[index].checksum = uint32(len(data)), checksum.Compute(data)
		var prefix codec.Writer
		prefix.Uint64(active.marker)
		modified.EncodeTo(&prefix)
		replaced := slices.Concat(contents[:last.computeSectionOffset(index)], data, contents[last.computeSectionOffset(index+1):])
		copy(replaced[last.offset:], checksum.Append(prefix))
		exerciseLog(t, fs, chain, active.path, replaced)
	})
}

func FuzzTransitionFile(f *testing.F) {
	fs, chain := memfs.New(), newTestChain(f, 4)
	chain.createLog(fs, smallBlockFiles, 4)
	path := filepath.Join(logDirectory, formatTransitionName(4))
	encoded, _ := checksum.Strip(readFile(f, fs, path))
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) { exerciseLog(t, fs, chain, path, checksum.Append(slices.Clone(data))) })
}
