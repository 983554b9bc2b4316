package signer

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

func TestImageOfAnOverriddenRecordIsDetectedWithoutBirthTimes(t *testing.T) {
	fs, signer := createWithVolatileMark(t)
	require.NoError(t, signer.Close())
	signer = openSigner(t, fs)
	require.NoError(t, errors.Join(signer.DiscardVotes(), signer.Close()))
	image := fs.CloneImage()
	signer = openWithVolatileMark(t, fs)
	require.NoError(t, signBallot(signer, newPrevote(6)))
	// memfs reports birth times, so store the origin that a file system without them produces.
	signer.volatileMark.writeOrigin(markOrigin{birthTimeNs: 0})
	copyRuntimeDirectory(t, fs, image)

	err := signBallot(openWithVolatileMark(t, image), newBallot(6, 0, protocol.VotePrevote, 2))
	knownissue.ExpectFailure(t, "signed a second block at height 6", func(t require.TestingT) {
		require.ErrorIs(t, err, ErrFenced, "signed a second block at height 6")
	})
}
