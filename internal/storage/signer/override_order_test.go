package signer

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Release 3 stores no fileBinding, and the birth time of a copy does not date the override.
func TestFileCopyOfARecordThatRelease3OverrodeKeepsTheVolatileMark(t *testing.T) {
	fs, signer := createWithVolatileMark(t)
	require.NoError(t, signer.Close())
	value := codec.Encode(storedRecord{Record: Record{Ballots: signer.Record().Ballots, IsOverridden: true}, publicKey: testKey.PublicKey(), genesis: testGenesis})
	slots := slices.Concat(encodeSlot(value, fileBinding{}, 0, minSlotSize), encodeSlot(value, fileBinding{}, 1, minSlotSize))
	require.NoError(t, vfs.WriteFileAtomically(fs, recordPath, slots))
	fileCopy := fs.Clone()
	require.NoError(t, signBallot(openWithVolatileMark(t, fs), newPrevote(9)))
	copyRuntimeDirectory(t, fs, fileCopy)
	signer = openWithVolatileMark(t, fileCopy)
	require.ErrorIs(t, signBallot(signer, newPrevote(9)), ErrFenced)
	require.NoError(t, signer.Close())
	require.EqualValues(t, 8, openSigner(t, fileCopy).getForgottenCommitHeight())
}

func TestImageOfAnOverriddenRecordIsDetectedWithoutBirthTimes(t *testing.T) {
	for _, override := range []func(*Signer) error{(*Signer).OverrideFence, (*Signer).DiscardVotes} {
		// memfs reports birth times, so store the origin that a file system without them produces.
		closeWithoutBirthTime := func(signer *Signer) {
			require.NoError(t, signer.Close())
			signer.volatileMark.writeOrigin(markOrigin{clearedFenceHeight: signer.volatileMark.origin.clearedFenceHeight})
		}
		fs, signer := createWithVolatileMark(t)
		closeWithoutBirthTime(signer)
		signer = openSigner(t, fs)
		require.NoError(t, errors.Join(signer.DiscardVotes(), signer.Close()))
		image := fs.CloneImage()
		signer = openWithVolatileMark(t, fs)
		require.NoError(t, signBallot(signer, newPrevote(6)))
		closeWithoutBirthTime(signer)
		copyRuntimeDirectory(t, fs, image)

		signer = openWithVolatileMark(t, image)
		require.ErrorIs(t, signBallot(signer, newBallot(6, 0, protocol.VotePrevote, 2)), ErrFenced)
		closeWithoutBirthTime(signer)

		signer = openSigner(t, image)
		require.NoError(t, errors.Join(override(signer), signer.Close()))
		require.NoError(t, signBallot(openWithVolatileMark(t, image), newPrevote(6)), "a new override ends the fence")
	}
}

func abandonBlocksAsRelease4(t *testing.T, fs vfs.FS, clearedHeight uint64) {
	t.Helper()
	record := storedRecord{Record: Record{IsOverridden: true}, publicKey: testKey.PublicKey(), genesis: testGenesis, clearedFenceHeight: clearedHeight}
	recordFile, highWater := slotFile{fs: fs, path: recordPath}, markFile{fs: fs, path: markPath}
	require.NoError(t, errors.Join(recordFile.write(codec.Encode(record)), highWater.open(record.publicKey), highWater.write(mark{publicKey: record.publicKey})))
}

func TestUpgradeAfterRelease4AbandonedBlocksIsNotFenced(t *testing.T) {
	// Release 4 takes the cleared height from the record, which a restore may have left behind the mark.
	for _, clearedHeight := range []uint64{3, 5} {
		for _, hasVoted := range []bool{false, true} {
			fs, _ := createWithVolatileMark(t)
			fs.Kill()
			abandonBlocksAsRelease4(t, fs, clearedHeight)
			if hasVoted {
				signAsRelease4(t, fs, newPrevote(4))
			}
			require.NoError(t, signBallot(openWithVolatileMark(t, fs), newPrevote(5)))
		}
	}
}

func TestUpgradeFromRelease3AfterAbandonedBlocksIsNotFenced(t *testing.T) {
	fs, signer := createWithVolatileMark(t)
	require.NoError(t, signer.Close())
	signer = openSigner(t, fs)
	require.NoError(t, errors.Join(signer.DiscardVotes(), signer.Close()))
	signer = openSigner(t, fs)
	require.NoError(t, errors.Join(signBallot(signer, newPrevote(1)), signer.Close()))
	value := codec.Encode(signer.getRecordOrZero())
	slots := slices.Concat(encodeSlot(value, fileBinding{}, 0, minSlotSize), encodeSlot(value, fileBinding{}, 1, minSlotSize))
	require.NoError(t, vfs.WriteFileAtomically(fs, recordPath, slots))
	require.NoError(t, signBallot(openWithVolatileMark(t, fs), newPrevote(2)))
}

func TestMarkOfARetiredRuntimeDirectoryFencesNoIntactRecord(t *testing.T) {
	const newDirectory = "/run/other"
	fs, signer := createWithVolatileMark(t)
	require.NoError(t, errors.Join(signer.Close(), fs.RemoveAll(signerDirectory), fs.MkdirAll(newDirectory)))
	signer, err := openWithRuntimeDirectory(fs, signerDirectory, markPath, newDirectory, testKey, testGenesis)
	require.NoError(t, err)
	require.NoError(t, errors.Join(signer.setFence(1), signBallot(signer, newPrevote(2)), signer.Close()))
	require.NoError(t, openSigner(t, fs).Defect())
}

func TestVolatileMarkProvesBlocksWithoutARecord(t *testing.T) {
	for _, startsNodeFirst := range []bool{false, true} {
		fs, signer := createWithVolatileMark(t)
		require.NoError(t, errors.Join(signer.Close(), fs.RemoveAll(signerDirectory), fs.Remove(markPath)))
		if startsNodeFirst {
			require.NoError(t, openWithVolatileMark(t, fs).Close())
		}
		require.EqualValues(t, 4, openSigner(t, fs).getForgottenCommitHeight())
	}
}

func TestOriginalDiskIsFencedOnlyIfItsReplacementHasVoted(t *testing.T) {
	for hasVoted, expectedErr := range map[bool]error{false: nil, true: ErrFenced} {
		original, signer := createWithVolatileMark(t)
		replacement := memfs.New()
		require.NoError(t, errors.Join(signer.Close(), replacement.MkdirAll(runtimeDirectory)))
		copyRuntimeDirectory(t, original, replacement)
		signer = openWithVolatileMark(t, replacement)
		require.NoError(t, signer.setFence(7))
		if hasVoted {
			require.NoError(t, signBallot(signer, newPrevote(8)))
		}
		copyRuntimeDirectory(t, replacement, original)
		require.ErrorIs(t, signBallot(openWithVolatileMark(t, original), newPrevote(6)), expectedErr)
	}
}

func TestFencedStartInANewRuntimeDirectoryHidesNoMark(t *testing.T) {
	const newDirectory = "/run/other"
	fs, signer := createWithVolatileMark(t)
	fileCopy := fs.Clone()
	require.NoError(t, errors.Join(signBallot(signer, newPrevote(9)), fileCopy.MkdirAll(newDirectory)))
	copyRuntimeDirectory(t, fs, fileCopy)
	signer, err := openWithRuntimeDirectory(fileCopy, signerDirectory, markPath, newDirectory, testKey, testGenesis)
	require.NoError(t, err)
	require.NoError(t, signer.Close())
	require.EqualValues(t, 8, openSigner(t, fileCopy).getForgottenCommitHeight())
}

func TestStartOfAnImageInANewRuntimeDirectoryHidesNoMark(t *testing.T) {
	const newDirectory = "/run/other"
	fs, signer := createWithVolatileMark(t)
	image := fs.CloneImage()
	require.NoError(t, errors.Join(signBallot(signer, newPrevote(9)), image.MkdirAll(newDirectory)))
	copyRuntimeDirectory(t, fs, image)
	conflicting := newBallot(9, 0, protocol.VotePrevote, 2)
	signer, err := openWithRuntimeDirectory(image, signerDirectory, markPath, newDirectory, testKey, testGenesis)
	require.NoError(t, err)
	defect := signer.Defect()
	require.NoError(t, signer.Close())

	require.ErrorIs(t, signBallot(openWithVolatileMark(t, image), conflicting), ErrFenced)
	require.ErrorIs(t, defect, ErrRestored, "the start in %s must apply the mark in %s", newDirectory, runtimeDirectory)
}

func TestUnusedOverrideOfAMissingRecordKeepsTheVolatileMark(t *testing.T) {
	fs, signer := createWithVolatileMark(t)
	require.NoError(t, signer.Close())
	image := fs.CloneImage()
	signer = openWithVolatileMark(t, fs)
	require.NoError(t, errors.Join(signBallot(signer, newPrevote(9)), signer.Close(), fs.RemoveAll(signerDirectory), fs.Remove(markPath)))
	signer = openSigner(t, fs)
	require.NoError(t, errors.Join(signer.OverrideFence(), signer.Close()))

	copyRuntimeDirectory(t, fs, image)
	require.ErrorIs(t, signBallot(openWithVolatileMark(t, image), newPrevote(9)), ErrFenced)
	require.NoError(t, signBallot(openWithVolatileMark(t, fs), newPrevote(9)), "the override holds on its own disk")
}

func TestCommandFindsTheHighestOfSeveralVolatileMarks(t *testing.T) {
	const newDirectory = "/run/other"
	fs, signer := createWithVolatileMark(t)
	require.NoError(t, signer.Close())
	image := fs.CloneImage()
	signer = openWithVolatileMark(t, fs)
	require.NoError(t, errors.Join(signBallot(signer, newPrevote(6)), signer.Close()))
	copyRuntimeDirectory(t, fs, image)
	require.NoError(t, errors.Join(fs.MkdirAll(newDirectory), image.MkdirAll(newDirectory)))
	signer, err := openWithRuntimeDirectory(fs, signerDirectory, markPath, newDirectory, testKey, testGenesis)
	require.NoError(t, err)
	require.NoError(t, errors.Join(signBallot(signer, newPrevote(9)), signer.Close()))

	contents, err := vfs.ReadFile(fs, signer.volatileMark.file.path)
	require.NoError(t, err)
	require.NoError(t, vfs.WriteFileAtomically(image, signer.volatileMark.file.path, contents))
	require.EqualValues(t, 8, openSigner(t, image).getForgottenCommitHeight())
}

func TestFencedReturnToAnEarlierRuntimeDirectoryHidesNoMark(t *testing.T) {
	const newDirectory = "/run/other"
	fs, signer := createWithVolatileMark(t)
	require.NoError(t, errors.Join(signer.Close(), fs.MkdirAll(newDirectory)))
	fileCopy := fs.Clone()
	signer, err := openWithRuntimeDirectory(fs, signerDirectory, markPath, newDirectory, testKey, testGenesis)
	require.NoError(t, err)
	require.NoError(t, errors.Join(signBallot(signer, newPrevote(9)), signer.Close()))
	for _, path := range []string{signer.volatileMark.file.path, signer.volatileMark.file.path + originSuffix} {
		contents, err := vfs.ReadFile(fs, path)
		require.NoError(t, errors.Join(err, vfs.WriteFileAtomically(fileCopy, path, contents)))
	}

	require.NoError(t, openWithVolatileMark(t, fileCopy).Close())
	require.EqualValues(t, 8, openSigner(t, fileCopy).getForgottenCommitHeight())
}

func TestMarkOfARetiredRuntimeDirectoryProvesNoAbandonedBlock(t *testing.T) {
	const newDirectory = "/run/other"
	fs, signer := createWithVolatileMark(t)
	require.NoError(t, errors.Join(signer.Close(), fs.RemoveAll(signerDirectory), fs.MkdirAll(newDirectory)))
	signer, err := openWithRuntimeDirectory(fs, signerDirectory, markPath, newDirectory, testKey, testGenesis)
	require.NoError(t, err)
	require.NoError(t, errors.Join(signer.DiscardVotes(), signBallot(signer, newPrevote(2)), signer.Close()))
	require.NoError(t, errors.Join(fs.Remove(recordPath), fs.Remove(markPath)))
	require.EqualValues(t, 1, openSigner(t, fs).getForgottenCommitHeight())
}

func TestStaleRecordIsNotBehindAMarkThatPrecedesItsOverride(t *testing.T) {
	fs, signer := createWithVolatileMark(t)
	require.NoError(t, errors.Join(signer.Close(), fs.RemoveAll(signerDirectory), fs.Remove(markPath)))
	signer = openSigner(t, fs)
	require.NoError(t, errors.Join(signer.OverrideFence(), signer.MarkStale(), signer.Close()))
	require.Zero(t, openSigner(t, fs).getForgottenCommitHeight())
}

func TestMoveKeepsAnOverrideThatNoVoteHasFollowed(t *testing.T) {
	fs := memfs.New()
	source := openSigner(t, fs)
	require.NoError(t, source.OverrideFence())
	destination := fs.Clone()
	code, err := source.BeginMove(prepareMove(t, destination))
	require.NoError(t, err)
	moved := openSigner(t, destination)
	require.NoError(t, moved.FinishMove(code))
	knownissue.ExpectFailure(t, "the override is lost", func(t require.TestingT) {
		require.True(t, moved.Record().IsOverridden, "the override is lost")
	})
}

func TestStaleRecordOfAnEarlierOverrideKeepsTheVolatileMark(t *testing.T) {
	fs, signer := createWithVolatileMark(t)
	require.NoError(t, errors.Join(signer.setFence(6), signer.OverrideFence(), signBallot(signer, newPrevote(7)), signer.Close()))
	firstRestore, secondRestore := fs.CloneImage(), fs.CloneImage()
	signer = openWithVolatileMark(t, fs)
	require.NoError(t, errors.Join(signer.setFence(8), signer.OverrideFence(), signBallot(signer, newPrevote(9)), signer.Close()))

	copyRuntimeDirectory(t, fs, firstRestore)
	require.NoError(t, openSigner(t, firstRestore).Close())
	require.NoError(t, openWithVolatileMark(t, firstRestore).Close())
	copyRuntimeDirectory(t, firstRestore, secondRestore)
	require.ErrorIs(t, signBallot(openWithVolatileMark(t, secondRestore), newPrevote(9)), ErrFenced)
}
