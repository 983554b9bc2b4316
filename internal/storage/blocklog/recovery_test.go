package blocklog

import (
	"encoding/binary"
	"errors"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
)

const crashSeedCount = 12

// crashAtEveryOperation runs workload on copies of initial, and cuts the power at each operation.
func crashAtEveryOperation(t *testing.T, initial *memfs.FS, workload func(*memfs.FS) error, check func(*memfs.FS)) {
	t.Helper()
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		for seed := range uint64(crashSeedCount) {
			fs := initial.Clone()
			fs.FailAfter(operationCount)
			err := workload(fs)
			if isComplete = err == nil; !isComplete {
				require.ErrorIs(t, err, memfs.ErrInjected)
			}
			fs.Crash(seed * uint64(operationCount+1))
			check(fs)
		}
	}
}

func TestCrashAtEveryOperationKeepsAcknowledgedBlocks(t *testing.T) {
	t.Parallel()
	const blockCount = 10
	chain := newTestChain(t, blockCount)
	var acknowledgedHeight uint64
	crashAtEveryOperation(t, memfs.New(), func(fs *memfs.FS) error {
		acknowledgedHeight = 0
		for _, height := range []int{blockCount / 2, blockCount} {
			log, err := Open(fs, logDirectory, smallBlockFiles)
			if err != nil {
				return err
			}
			err = errors.Join(chain.appendThrough(log, height), log.Close())
			if acknowledgedHeight = log.Height(); err != nil {
				return err
			}
		}
		return nil
	}, func(fs *memfs.FS) {
		log := openLog(t, fs, smallBlockFiles)
		require.Contains(t, []uint64{acknowledgedHeight, acknowledgedHeight + 1}, log.Height())
		chain.requireMatches(log)
		require.NoError(t, chain.appendThrough(log, blockCount))
		chain.requireMatches(log)
	})
}

func TestBlockVisibleAfterKillSurvivesPowerLoss(t *testing.T) {
	chain := newTestChain(t, 10)
	for operationCount := range 30 {
		fs := memfs.New()
		log := openLog(t, fs, smallBlockFiles)
		fs.FailAfter(operationCount)
		require.ErrorIs(t, chain.appendThrough(log, 10), memfs.ErrInjected)
		fs.Kill()
		visibleHeight := openLog(t, fs, smallBlockFiles).Height()
		fs.Crash(0)
		require.Equal(t, visibleHeight, openLog(t, fs, smallBlockFiles).Height())
	}
}

func TestFinalRecordTruncatedAtEveryByte(t *testing.T) {
	t.Parallel()
	fs, chain := memfs.New(), newTestChain(t, 4)
	active := chain.createLog(fs, singleBlockFile, 4).view.Load().active
	contents, recordOffset := readFile(t, fs, active.path), active.getLastSummary().offset
	for size := recordOffset; size < int64(len(contents)); size++ {
		fs.Kill()
		require.NoError(t, vfs.WriteFileAtomically(fs, active.path, contents[:size]))
		log := openLog(t, fs, singleBlockFile)
		require.EqualValues(t, 3, log.Height())
		require.Equal(t, size-recordOffset, log.DiscardedTailSize())
		require.NoError(t, chain.appendThrough(log, 4))
		require.Equal(t, contents, readFile(t, fs, active.path))
	}
}

func TestCorruptionOfEveryEarlierByteIsReported(t *testing.T) {
	t.Parallel()
	initial, chain := memfs.New(), newTestChain(t, 6)
	active := chain.createLog(initial, smallBlockFiles, 6).view.Load().active
	fileNames, err := initial.List(logDirectory)
	require.NoError(t, err)
	require.Len(t, fileNames, 3, "expected a sealed block file, a transition and the active block file")
	for _, fileName := range fileNames {
		path := filepath.Join(logDirectory, fileName)
		size := int64(len(readFile(t, initial, path)))
		if path == active.path {
			size = active.getLastSummary().offset
		}
		for offset := range size {
			fs := initial.Clone()
			require.NoError(t, fs.FlipBit(path, offset*8+offset%8))
			log, err := Open(fs, logDirectory, smallBlockFiles)
			if err == nil {
				requireFoundOrCorrupt(t, log, chain)
				err = log.VerifyChecksums()
			}
			require.ErrorIs(t, err, ErrCorrupt, "offset %d of %s", offset, path)
			require.ErrorContains(t, err, path)
			require.Equal(t, initial.UsedSize(), fs.UsedSize(), "recovery must not truncate")
		}
	}
}

func requireFoundOrCorrupt(t *testing.T, log *Log, chain *testChain) {
	t.Helper()
	for _, record := range chain.records {
		for _, result := range record.Results {
			if _, isFound, err := log.FindTransaction(result.ID); !isFound {
				require.ErrorIs(t, err, ErrCorrupt)
			}
		}
	}
}

func TestMissingBlockFileIsReported(t *testing.T) {
	initial, chain := memfs.New(), newTestChain(t, 30)
	paths := listBlockFilePaths(chain.createLog(initial, smallBlockFiles, 30))
	for _, path := range paths[1 : len(paths)-1] {
		fs := initial.Clone()
		require.NoError(t, fs.Remove(path))
		log, err := Open(fs, logDirectory, smallBlockFiles)
		if err == nil {
			requireFoundOrCorrupt(t, log, chain)
			err = log.VerifyChecksums()
		}
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func TestOpenRequiresReplayProtectionWindow(t *testing.T) {
	fs, options := memfs.New(), Options{BlockFileSize: 1}
	for _, path := range listBlockFilePaths(newTestChain(t, 8).createLog(fs, options, 8))[:5] {
		require.NoError(t, fs.Remove(path))
	}
	_, err := Open(fs.Clone(), logDirectory, options)
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorContains(t, err, "replay protection")
}

func TestTornRecordMayContainRecordsOfAnotherLog(t *testing.T) {
	otherFS, fs, chain := memfs.New(), memfs.New(), newTestChain(t, 2)
	otherBlockFile := readFile(t, otherFS, listBlockFilePaths(chain.createLog(otherFS, Options{Seed: 2}, 2))[0])
	body := protocol.Body{ExpiryMs: chain.timeMs, Signers: make([]protocol.PublicKey, 1), Payload: otherBlockFile}
	transaction, err := body.AttachSignatures(protocol.Signature{})
	require.NoError(t, err)
	chain.records[1].Transactions[0], chain.records[1].Results[0].ID = transaction, transaction.ID()

	path := listBlockFilePaths(chain.createLog(fs, singleBlockFile, 2))[0]
	contents := readFile(t, fs, path)
	require.NoError(t, vfs.WriteFileAtomically(fs, path, contents[:len(contents)-1]))
	require.EqualValues(t, 1, openLog(t, fs.Clone(), singleBlockFile).Height())
}

func TestFullDiskNamesFileAndLogReopens(t *testing.T) {
	t.Parallel()
	chain := newTestChain(t, 8)
	for capacity := int64(0); capacity < 8000; capacity += 61 {
		fs := memfs.New()
		fs.SetCapacity(capacity)
		log := openLog(t, fs, smallBlockFiles)
		err := chain.appendThrough(log, 8)
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.ErrorContains(t, err, logDirectory+"/0")
		chain.requireMatches(log)
		require.NoError(t, log.Close())

		reopened := openLog(t, fs, smallBlockFiles)
		require.Equal(t, log.Height(), reopened.Height())
		fs.SetCapacity(memfs.Unlimited)
		require.NoError(t, chain.appendThrough(reopened, 8))
		chain.requireMatches(reopened)
	}
}

func TestOpenRejectsUnknownFormatVersion(t *testing.T) {
	fs := memfs.New()
	path := listBlockFilePaths(newTestChain(t, 1).createLog(fs, singleBlockFile, 1))[0]
	header := slices.Clone(readFile(t, fs, path)[:blockFileHeaderSize-checksum.Size])
	binary.BigEndian.PutUint16(header[len(blockFileMagic):], 2)
	require.NoError(t, vfs.WriteFileAtomically(fs, path, checksum.Append(header)))
	_, err := Open(fs.Clone(), logDirectory, singleBlockFile)
	require.ErrorContains(t, err, "format version is 2, this release supports 1")
}
