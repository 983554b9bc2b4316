package signer

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

func TestBackupFromJustBeforeAPowerLossIsDetectedWithoutATruncation(t *testing.T) {
	fs, backup := crashAfterBackup(t)
	contents, readErr := vfs.ReadFile(backup, recordPath)
	file, err := fs.Open(recordPath, vfs.ReadWrite)
	require.NoError(t, errors.Join(readErr, err))
	require.NoError(t, vfs.WriteDurably(file, contents, 0))
	err = signBallot(openSigner(t, fs), newBallot(2, 0, protocol.VotePrevote, 2))
	knownissue.ExpectFailure(t, "signed a second block at height 2", func(t require.TestingT) {
		require.Error(t, err, "signed a second block at height 2")
	})
}

// The image is opened after a reboot, so no runtime directory holds a mark.
func TestRestoredDiskImageDoesNotSignTwice(t *testing.T) {
	fs, signer := createSigner(t)
	require.NoError(t, signBallot(signer, newPrevote(1)))
	image := fs.CloneImage()
	require.NoError(t, signBallot(signer, newPrevote(2)))
	err := signBallot(openSigner(t, image), newBallot(2, 0, protocol.VotePrevote, 2))
	knownissue.ExpectFailure(t, "signed a second block at height 2", func(t require.TestingT) {
		require.Error(t, err, "signed a second block at height 2")
	})
}

// Release 4 stores no cleared fence when it overrides a lost record, and its first vote clears IsOverridden.
func TestUpgradeAfterRelease4OverrodeALostRecordIsNotFenced(t *testing.T) {
	fs, _ := createWithVolatileMark(t)
	fs.Kill()
	signAsRelease4(t, fs, newPrevote(1))
	err := signBallot(openWithVolatileMark(t, fs), newPrevote(6))

	knownissue.ExpectFailure(t, "the validator is fenced", func(t require.TestingT) {
		require.NoError(t, err, "the validator is fenced")
	})
}

// systemd creates no such directory, and no file of the image names it.
func TestRolledBackRecordCannotBeMovedOutsideSystemd(t *testing.T) {
	err := moveImageFromBeforeUpgrade(t, "/mnt/memory")
	knownissue.ExpectFailure(t, "moved a rolled-back record", func(t require.TestingT) {
		require.Error(t, err, "moved a rolled-back record")
	})
}

func TestOverrideByAnEarlierBuildHoldsWithoutBirthTimes(t *testing.T) {
	fs, signer := createWithVolatileMark(t)
	require.NoError(t, signer.Close())
	signer.volatileMark.writeOrigin(markOrigin{})
	unloweredMarks := fs.Clone()
	signer = openSigner(t, fs)
	require.NoError(t, errors.Join(signer.DiscardVotes(), signer.Close()))
	copyRuntimeDirectory(t, unloweredMarks, fs)
	err := signBallot(openWithVolatileMark(t, fs), newPrevote(2))
	knownissue.ExpectFailure(t, "fenced again", func(t require.TestingT) { require.NotErrorIs(t, err, ErrFenced, "fenced again") })
}

// Release 5 overrides a lost record without lowering the mark in memory, and writes no list of superseded marks.
func TestOverrideByRelease5HoldsAtTheUpgrade(t *testing.T) {
	err := signBallot(openWithVolatileMark(t, overrideLostRecordAsRelease5(t)), newPrevote(5))
	knownissue.ExpectFailure(t, "fenced again", func(t require.TestingT) { require.NotErrorIs(t, err, ErrFenced, "fenced again") })
}
