package signer

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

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
