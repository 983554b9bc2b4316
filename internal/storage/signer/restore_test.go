package signer

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func newPrevote(height uint64) protocol.Ballot { return newBallot(height, 0, protocol.VotePrevote, 1) }

func copyMark(t *testing.T, destination, source vfs.FS) {
	t.Helper()
	contents, err := vfs.ReadFile(source, markPath)
	require.NoError(t, err)
	require.NoError(t, vfs.WriteFileAtomically(destination, markPath, contents))
}

// signAsRelease3 replaces the record with one that has no identity, and leaves the mark unchanged.
func signAsRelease3(t *testing.T, fs vfs.FS, ballot protocol.Ballot) {
	t.Helper()
	require.NoError(t, vfs.WriteFileAtomically(fs, recordPath, encodeRelease3Record(ballot)))
}

func encodeRelease3Record(ballot protocol.Ballot) []byte {
	value := codec.Encode(storedRecord{Record: Record{Ballots: []protocol.Ballot{ballot}}, publicKey: testKey.PublicKey(), genesis: testGenesis})
	return slices.Concat(encodeSlot(value, fileBinding{}, 0, minSlotSize), encodeSlot(value, fileBinding{}, 1, minSlotSize))
}

// requireDetected also requires that a crash at any operation of Open does not hide the restore.
func requireDetected(t *testing.T, restored *memfs.FS, cause string) {
	t.Helper()
	defect := openSigner(t, restored.CloneImage()).Defect()
	require.ErrorIs(t, defect, ErrRestored)
	require.ErrorContains(t, defect, cause)
	forEachCrashInOpen(t, restored, func(signer *Signer) {
		require.False(t, signer.Record().IsOverridden)
		require.ErrorIs(t, signBallot(signer, newPrevote(100)), ErrFenced)
	})
}

func forEachCrashInOpen(t *testing.T, initial *memfs.FS, check func(*Signer)) {
	t.Helper()
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		for seed := range uint64(10) {
			fs := initial.CloneImage()
			fs.FailAfter(operationCount)
			_, err := Open(fs, signerDirectory, markPath, testKey, testGenesis)
			isComplete = err == nil
			fs.Crash(seed)
			check(openSigner(t, fs))
		}
	}
}

func TestRestoreIsDetected(t *testing.T) {
	fs, signer := createSigner(t)
	require.NoError(t, signBallot(signer, newPrevote(5)))
	require.NoError(t, signer.OverrideFence())
	fileCopy, image := fs.Clone(), fs.CloneImage()
	require.NoError(t, signBallot(signer, newBallot(5, 0, protocol.VotePrecommit, 1)))

	t.Run("file copy with its mark", func(t *testing.T) { requireDetected(t, fileCopy, "is now in file") })
	t.Run("image that lacks one vote, twice", func(t *testing.T) {
		for range 2 {
			restored := image.CloneImage()
			copyMark(t, restored, fs)
			requireDetected(t, restored, "before the last vote")
			openSigner(t, restored)
			copyMark(t, fs, restored)
		}
	})
	t.Run("record of release 3", func(t *testing.T) {
		signAsRelease3(t, fs, newPrevote(4))
		requireDetected(t, fs, "before the last vote")
	})
}

// requireIntact also requires that a crash at any operation of Open leaves the record intact.
func requireIntact(t *testing.T, fs *memfs.FS) {
	t.Helper()
	forEachCrashInOpen(t, fs, func(signer *Signer) {
		require.NoError(t, signer.Defect())
		require.NoError(t, signBallot(signer, newPrevote(100)))
	})
}

func TestIntactRecordIsNeverStale(t *testing.T) {
	fs := memfs.New()
	require.NoError(t, CreateRecord(fs, signerDirectory, testKey.PublicKey()))
	requireIntact(t, fs)
	// An upgrade, then a rollback and a second upgrade.
	for _, height := range []uint64{3, 6} {
		signAsRelease3(t, fs, newPrevote(height))
		requireIntact(t, fs)
		require.NoError(t, signBallot(openSigner(t, fs), newPrevote(height+1)))
		fs.Kill()
		requireIntact(t, fs)
	}
}

func findDefect(t *testing.T, home string) error {
	t.Helper()
	signer, err := Open(vfs.OS, home+signerDirectory, home+markPath, testKey, testGenesis)
	require.NoError(t, err)
	require.NoError(t, signer.Close())
	return signer.Defect()
}

func TestRenameKeepsRecordIntactAndCopyDoesNot(t *testing.T) {
	root := t.TempDir()
	original, renamed, copied := filepath.Join(root, "original"), filepath.Join(root, "renamed"), filepath.Join(root, "copied")
	require.NoError(t, CreateRecord(vfs.OS, original+signerDirectory, testKey.PublicKey()))
	require.NoError(t, findDefect(t, original))
	require.NoError(t, os.Rename(original, renamed))
	require.NoError(t, os.Chmod(renamed+recordPath, 0o640))
	require.NoError(t, findDefect(t, renamed))
	require.NoError(t, os.CopyFS(copied, os.DirFS(renamed)))
	require.ErrorIs(t, findDefect(t, copied), ErrRestored)
}

func TestBackupOfRunningNodeIsDetectedWhenRestoredInPlace(t *testing.T) {
	fs, signer := createSigner(t)
	require.NoError(t, signBallot(signer, newPrevote(5)))
	backup := fs.Clone()
	require.NoError(t, errors.Join(signBallot(signer, newPrevote(6)), signer.Close()))
	inPlaceRestore{}.applyTo(t, fs, backup)
	requireDetected(t, fs, "is now in file")
}

func TestCrashInCloseKeepsRecordIntact(t *testing.T) {
	fs, signer := createSigner(t)
	initialCount := fs.OperationCount()
	require.NoError(t, signer.Close())
	for operationCount := range fs.OperationCount() - initialCount + 1 {
		for seed := range uint64(10) {
			fs, signer := createSigner(t)
			require.NoError(t, signBallot(signer, newPrevote(5)))
			fs.FailAfter(operationCount)
			_ = signer.Close()
			fs.Crash(seed)
			require.Equal(t, signer.Record(), openSigner(t, fs).Record())
		}
	}
}

func TestCopyThatPreservesTimesIsDetectedInRecordOfRelease3(t *testing.T) {
	for _, age := range []time.Duration{0, time.Minute} {
		home := t.TempDir()
		require.NoError(t, vfs.OS.MkdirAll(home+signerDirectory))
		require.NoError(t, os.WriteFile(home+recordPath, encodeRelease3Record(newPrevote(5)), 0o600))
		require.NoError(t, os.Chtimes(home+recordPath, time.Time{}, time.Now().Add(-age)))
		_, _, origin, err := (&slotFile{fs: vfs.OS, path: home + recordPath}).read()
		require.NoError(t, err)
		if origin.BirthTimeNs == 0 {
			t.Skip("the file system reports no birth times")
		}
		require.Equal(t, age > 0, errors.Is(findDefect(t, home), ErrRestored))
	}
}

func TestUnusableMarkIsAnErrorAndChangesNothing(t *testing.T) {
	fs, signer := createSigner(t)
	require.NoError(t, signer.Close())
	_, err := Open(fs, signerDirectory, "/unmounted"+markPath, testKey, testGenesis)
	require.ErrorContains(t, err, "/unmounted")
	_, err = Open(fs, "/other", markPath, protocol.GenerateKey(), testGenesis)
	require.ErrorContains(t, err, "belongs to key "+testKey.PublicKey().String())
	require.False(t, openSigner(t, fs).Record().IsStale)
}

func TestMoveCodeAcceptsOnlyTheLatestRecord(t *testing.T) {
	fs, source := createSigner(t)
	outdated := fs.Clone()
	require.NoError(t, signBallot(source, newPrevote(5)))
	moved := fs.Clone()
	destinationID := prepareMove(t, moved)
	for _, invalidID := range []string{"", prepareMove(t, outdated), "x" + destinationID[1:]} {
		_, err := source.BeginMove(invalidID)
		require.ErrorContains(t, err, "does not match")
	}
	code, err := source.BeginMove(destinationID)
	require.NoError(t, err)
	require.ErrorIs(t, signBallot(source, newPrevote(6)), ErrFenced)
	_, err = source.BeginMove(destinationID)
	require.ErrorContains(t, err, "already moved")
	require.ErrorContains(t, openSigner(t, outdated).FinishMove(code), "does not match")

	require.NoError(t, openSigner(t, moved).FinishMove(code))
	moved.Crash(0)
	require.NoError(t, signBallot(openSigner(t, moved), newPrevote(6)))

	movedAgain := fs.Clone()
	copyMark(t, movedAgain, moved)
	require.ErrorIs(t, openSigner(t, movedAgain).FinishMove(code), ErrRestored)
}

func prepareMove(t *testing.T, fs *memfs.FS) string {
	t.Helper()
	destination := openSigner(t, fs)
	destinationID, err := destination.PrepareMove()
	require.NoError(t, err)
	require.NoError(t, destination.Close())
	fs.Crash(0)
	return destinationID
}

func TestMoveCodeFinishesOneCopyOnce(t *testing.T) {
	fs, source := createSigner(t)
	require.NoError(t, signBallot(source, newPrevote(5)))
	destination, otherDestination := fs.Clone(), fs.Clone()
	prepareMove(t, otherDestination)
	code, err := source.BeginMove(prepareMove(t, destination))
	require.NoError(t, err)

	for name, other := range map[string]*Signer{
		"source": source, "copy of the source": openSigner(t, fs.Clone()),
		"other destination": openSigner(t, otherDestination), "copy of the destination": openSigner(t, destination.Clone()),
	} {
		require.ErrorContains(t, other.FinishMove(code), "does not match", name)
		require.ErrorIs(t, signBallot(other, newPrevote(6)), ErrFenced, name)
	}
	moved := openSigner(t, destination)
	require.NoError(t, moved.FinishMove(code))
	require.False(t, moved.Record().IsStale)

	_, err = moved.BeginMove(prepareMove(t, destination.Clone()))
	require.NoError(t, err)
	require.ErrorContains(t, moved.FinishMove(code), "does not match", "the first code must not undo a second move")
}

func TestDiscardedVotesFreeTheirHeights(t *testing.T) {
	fs, signer := createSigner(t)
	require.NoError(t, signBallot(signer, newPrevote(9)))
	require.NoError(t, signer.DiscardVotes())
	require.NoError(t, signer.Close())
	fs.Crash(0)
	signer = openSigner(t, fs)
	require.NoError(t, signBallot(signer, newPrevote(4)))
}

func TestCopyOfAnInterruptedStartIsDetected(t *testing.T) {
	initial, signer := createSigner(t)
	require.NoError(t, signBallot(signer, newPrevote(5)))
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		fs := initial.CloneImage()
		fs.FailAfter(operationCount)
		_, err := Open(fs, signerDirectory, markPath, testKey, testGenesis)
		isComplete = err == nil
		fs.Kill()
		require.ErrorIs(t, openSigner(t, fs.Clone()).Defect(), ErrRestored, "after %d operations", operationCount)
		require.NoError(t, openSigner(t, fs).Defect(), "after %d operations", operationCount)
	}
}

// crashAfterBackup returns a disk whose record alone holds the prevote of height 2, which backup lacks.
func crashAfterBackup(t *testing.T) (fs, backup *memfs.FS) {
	t.Helper()
	fs, signer := createSigner(t)
	require.NoError(t, errors.Join(signBallot(signer, newPrevote(1)), signer.syncMark()))
	backup = fs.Clone()
	require.NoError(t, signBallot(signer, newPrevote(2)))
	fs.Crash(0)
	return fs, backup
}

func TestBackupFromJustBeforeAPowerLossIsDetected(t *testing.T) {
	fs, backup := crashAfterBackup(t)
	requireIntact(t, fs)
	inPlaceRestore{deletesOtherFiles: true}.applyTo(t, fs, backup)
	requireDetected(t, fs, "has overwritten its file")
}

func TestFreedPreallocationOfARunningSignerIsNoEvidence(t *testing.T) {
	fs, signer := createSigner(t)
	require.NoError(t, errors.Join(signer.recordFile.file.Truncate(2*minSlotSize), signBallot(signer, newPrevote(1))))
	fs.Crash(0)
	requireIntact(t, fs)
}

func TestCurrentBackupOfAStoppedNodeIsIntactInPlace(t *testing.T) {
	fs, signer := createSigner(t)
	require.NoError(t, errors.Join(signBallot(signer, newPrevote(1)), signer.Close()))
	inPlaceRestore{}.applyTo(t, fs, fs.Clone())
	requireIntact(t, fs)
}

func TestMoveToAHomeThatSharesTheRecordIsRefused(t *testing.T) {
	_, signer := createSigner(t)
	destinationID, err := signer.PrepareMove()
	require.NoError(t, err)
	_, err = signer.BeginMove(destinationID)
	require.ErrorContains(t, err, "shares signing record")
	require.NoError(t, signBallot(signer, newPrevote(1)))
}
