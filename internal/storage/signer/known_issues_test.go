package signer

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

func TestBackupFromJustBeforeAPowerLossIsDetected(t *testing.T) {
	fs, signer := createSigner(t)
	require.NoError(t, errors.Join(signBallot(signer, newPrevote(1)), signer.SyncMark()))
	backup := fs.Clone()
	require.NoError(t, signBallot(signer, newPrevote(2)))
	fs.Crash(0)
	inPlaceRestore{deletesOtherFiles: true}.applyTo(t, fs, backup)
	err := signBallot(openSigner(t, fs), newBallot(2, 0, protocol.VotePrevote, 2))
	knownissue.ExpectFailure(t, "signed a second block at height 2", func(t require.TestingT) {
		require.Error(t, err, "signed a second block at height 2")
	})
}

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

// unreadableRecordFS fails with EIO when the record is opened for reading.
type unreadableRecordFS struct{ vfs.FS }

func (fs unreadableRecordFS) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	if path == recordPath && mode == vfs.ReadOnly {
		return nil, syscall.EIO
	}
	return fs.FS.Open(path, mode)
}

func TestUnreadableRecordDoesNotPreventTheStart(t *testing.T) {
	fs, signer := createSigner(t)
	require.NoError(t, signer.Close())
	_, err := Open(unreadableRecordFS{fs}, signerDirectory, markPath, testKey, testGenesis)
	knownissue.ExpectFailure(t, "EIO is fatal instead of fencing the signer", func(t require.TestingT) {
		require.NotErrorIs(t, err, syscall.EIO, "EIO is fatal instead of fencing the signer")
	})
}
