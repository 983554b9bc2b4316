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

func TestImageOfAnOverriddenRecordIsDetectedWithoutAReboot(t *testing.T) {
	fs, signer := createWithVolatileMark(t)
	require.NoError(t, errors.Join(signer.DiscardVotes(), signer.Close()))
	image := fs.CloneImage()
	signer = openWithVolatileMark(t, fs)
	require.NoError(t, signBallot(signer, newPrevote(6)))
	contents, err := vfs.ReadFile(fs, signer.volatileMark.file.path)
	require.NoError(t, errors.Join(err, vfs.WriteFileAtomically(image, signer.volatileMark.file.path, contents)))
	err = signBallot(openWithVolatileMark(t, image), newPrevote(6))

	knownissue.ExpectFailure(t, "the image signs again", func(t require.TestingT) {
		require.ErrorIs(t, err, ErrFenced, "the image signs again")
	})
}

func TestUpgradeAfterAbandonedBlocksIsNotFenced(t *testing.T) {
	fs, _ := createWithVolatileMark(t)
	fs.Kill()
	signAsRelease4(t, fs, newPrevote(1))
	err := signBallot(openWithVolatileMark(t, fs), newPrevote(6))

	knownissue.ExpectFailure(t, "the validator is fenced", func(t require.TestingT) {
		require.NoError(t, err, "the validator is fenced")
	})
}
