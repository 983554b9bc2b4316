package signer

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol/codec"
)

// Release 3 stores no fileBinding, so the copy passes for a later override.
func TestFileCopyOfARecordThatRelease3OverrodeKeepsTheVolatileMark(t *testing.T) {
	fs, signer := createWithVolatileMark(t)
	require.NoError(t, signer.Close())
	value := codec.Encode(storedRecord{Record: Record{Ballots: signer.Record().Ballots, IsOverridden: true}, publicKey: testKey.PublicKey(), genesis: testGenesis})
	slots := slices.Concat(encodeSlot(value, fileBinding{}, 0, minSlotSize), encodeSlot(value, fileBinding{}, 1, minSlotSize))
	require.NoError(t, vfs.WriteFileAtomically(fs, recordPath, slots))
	fileCopy := fs.Clone()
	require.NoError(t, signBallot(openWithVolatileMark(t, fs), newPrevote(9)))
	copyRuntimeDirectory(t, fs, fileCopy)
	require.NoError(t, openWithVolatileMark(t, fileCopy).Close())

	height := openSigner(t, fileCopy).GetForgottenCommitHeight()
	knownissue.ExpectFailure(t, "the mark is lowered", func(t require.TestingT) {
		require.EqualValues(t, 8, height, "the mark is lowered")
	})
}
