package blocklog

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/testnet/knownissue"
)

// prunedFixture is a log whose first file is pruned.
type prunedFixture struct {
	fs     *memfs.FS
	chain  *testChain
	log    *Log
	file   PrunedFile
	stored *blockFile
}

func createPrunedFixture(t *testing.T) prunedFixture {
	fs, chain := memfs.New(), newTestChain(t, 20)
	log := chain.createLog(fs, smallBlockFiles, 20)
	require.NoError(t, log.Prune(log.ListExtents()[1].FirstHeight, archiveDirectory))
	files, err := log.ListPrunedFiles(archiveDirectory)
	require.NoError(t, err)
	opened, err := files[0].Open()
	require.NoError(t, err)
	require.Greater(t, opened.Height(), uint64(2))
	return prunedFixture{fs, chain, log, files[0], opened.view.Load().active}
}

func (f prunedFixture) damageByte(t *testing.T, offset int64) {
	require.NoError(t, f.fs.FlipBit(f.file.GetPath(), 8*offset))
	require.ErrorIs(t, f.log.VerifyPrunedFile(f.file, f.chain.newSource().Throttle), ErrCorrupt)
	require.Len(t, f.log.ListPrunedDamage(), 1)
}

func (f prunedFixture) requireRefusedRepair(t *testing.T, source Source) {
	expected := readFile(t, f.fs, f.file.GetPath())
	_, err := f.log.RepairPrunedFile(f.file, source)
	require.Error(t, err)
	require.Equal(t, expected, readFile(t, f.fs, f.file.GetPath()))
	require.Len(t, f.log.ListPrunedDamage(), 1)
	names, err := f.fs.List(archiveDirectory)
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Base(f.file.GetPath())}, names)
}

func TestEveryFieldOfAPrunedRecordIsRepaired(t *testing.T) {
	t.Parallel()
	initial := createPrunedFixture(t)
	original, runByteCount := readFile(t, initial.fs, initial.file.GetPath()), 0
	for _, stored := range initial.stored.summaries {
		for offset := stored.offset; offset < stored.computeEndOffset(); offset += 8 {
			f := initial
			f.fs = initial.fs.Clone()
			f.log, f.file.fs = openLog(t, f.fs, smallBlockFiles), f.fs
			f.damageByte(t, offset)

			rewritten, err := f.log.RepairPrunedFile(f.file, f.chain.newSource())

			require.NoError(t, err)
			require.LessOrEqual(t, rewritten.FetchedCount, 1)
			require.NoError(t, f.file.VerifyChecksums(t.Context().Err))
			for _, expected := range f.chain.records[:len(f.stored.summaries)] {
				actual, err := ReadPruned(f.log, archiveDirectory, expected.Header.Height, (*Log).ReadRecord)
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			}
			require.Empty(t, f.log.ListPrunedDamage())
			if offset < stored.computeSectionOffset(sectionRunDirectory) {
				require.Equal(t, original, readFile(t, f.fs, f.file.GetPath()))
			} else {
				runByteCount++
			}
		}
	}
	require.Positive(t, runByteCount)
}

func TestPrunedRepairAcceptsAnotherCertificate(t *testing.T) {
	f := createPrunedFixture(t)
	require.NoError(t, f.fs.FlipBit(f.file.GetPath(), 8*f.stored.summaries[1].computeSectionOffset(sectionHeader)))
	_, err := ReadPruned(f.log, archiveDirectory, 2, (*Log).ReadEncodedBlock)
	require.ErrorIs(t, err, ErrCorrupt)
	require.Len(t, f.log.ListPrunedDamage(), 1)
	f.chain.records[1].Certificate.Round++

	_, err = f.log.RepairPrunedFile(f.file, f.chain.newSource())

	require.NoError(t, err)
	actual, err := ReadPruned(f.log, archiveDirectory, 2, (*Log).ReadRecord)
	require.NoError(t, err)
	require.Equal(t, f.chain.records[1], actual)
}

func TestPrunedFileIsNotRepairedWithAnotherBlock(t *testing.T) {
	for name, test := range map[string]struct {
		damagedSection section
		modifyRecord   func(*Record)
	}{
		"hash":    {sectionTransactions, func(r *Record) { r.Header.ProposerIndex++ }},
		"parent":  {sectionHeader, func(r *Record) { r.Header.ParentHash[0]++ }},
		"time":    {sectionHeader, func(r *Record) { r.Header.TimeMs++ }},
		"results": {sectionHeader, func(r *Record) { r.Results[0].Effects[0]++ }},
	} {
		t.Run(name, func(t *testing.T) {
			f := createPrunedFixture(t)
			last := f.stored.getLastSummary()
			f.damageByte(t, last.computeSectionOffset(test.damagedSection))
			test.modifyRecord(f.chain.records[last.height-1])
			f.requireRefusedRepair(t, f.chain.newSource())
		})
	}
}

func TestPrunedFileStaysIfNoPeerHasItsBlock(t *testing.T) {
	f := createPrunedFixture(t)
	f.damageByte(t, f.stored.summaries[1].computeSectionOffset(sectionTransactions))
	source := f.chain.newSource()
	source.FetchRecord = func(uint64, bool) (*Record, error) { return nil, errors.New("no source") }
	f.requireRefusedRepair(t, source)

	require.NoError(t, f.file.Remove())
	_, err := f.log.RepairPrunedFile(f.file, source)
	require.NoError(t, err)
	require.Empty(t, f.log.ListPrunedDamage())
}

func TestPrunedRepairRestoresNoAbandonedBlock(t *testing.T) {
	for lastHeight := range uint64(2) {
		f := createPrunedFixture(t)
		f.damageByte(t, f.stored.summaries[1].computeSectionOffset(sectionTransactions))
		source := f.chain.newSource()
		source.FetchRecord = func(height uint64, _ bool) (*Record, error) {
			require.NoError(t, f.file.AbandonAfter(lastHeight))
			return f.chain.records[height-1], nil
		}
		_, err := f.log.RepairPrunedFile(f.file, source)
		require.Error(t, err)
		_, err = ReadPruned(f.log, archiveDirectory, 3, (*Log).ReadRecord)
		require.ErrorIs(t, err, ErrPruned)
	}
}

func TestPrunedFileWithADamagedFooterIsRepaired(t *testing.T) {
	f := createPrunedFixture(t)
	f.damageByte(t, f.stored.computeEndOffset())
	_, err := f.log.RepairPrunedFile(f.file, f.chain.newSource())
	knownissue.ExpectFailure(t, "checksum mismatch in the footer", func(t require.TestingT) { require.NoError(t, err) })
}
