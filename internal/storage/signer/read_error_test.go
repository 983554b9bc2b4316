package signer

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
)

func createUnreadableFile(t *testing.T, path string) *memfs.BadSectorFS {
	t.Helper()
	fs, signer := createSigner(t)
	require.NoError(t, errors.Join(signBallot(signer, newPrevote(5)), signer.Close()))
	return &memfs.BadSectorFS{FS: fs, Path: path}
}

func TestUnreadableRecordDoesNotPreventTheStart(t *testing.T) {
	fs := createUnreadableFile(t, recordPath)
	signer := openSigner(t, fs)
	require.ErrorIs(t, signBallot(signer, newPrevote(6)), ErrFenced)
	require.False(t, signer.isRecordReadableAgain())

	fs.Path = ""
	require.True(t, signer.isRecordReadableAgain())
	require.NoError(t, signer.Close())
	require.NoError(t, signBallot(openSigner(t, fs), newPrevote(6)), "a transient error costs no fence")
}

func TestUnreadableMarkPreventsSigningUntilItIsReadable(t *testing.T) {
	fs := createUnreadableFile(t, markPath)
	expectedMark, err := vfs.ReadFile(fs.FS, markPath)
	require.NoError(t, err)
	signer := openSigner(t, fs)
	require.ErrorIs(t, signBallot(signer, newPrevote(6)), ErrFenced)
	require.ErrorIs(t, signer.Defect(), syscall.EIO)
	require.False(t, signer.isRecordReadableAgain())

	fs.Path = ""
	require.True(t, signer.isRecordReadableAgain())
	require.NoError(t, signer.Close())
	actualMark, err := vfs.ReadFile(fs, markPath)
	require.NoError(t, err)
	require.Equal(t, expectedMark, actualMark)
	require.NoError(t, signBallot(openSigner(t, fs), newPrevote(6)), "a transient error costs no fence")
}

func TestFenceReplacesAnUnreadableMark(t *testing.T) {
	fs := createUnreadableFile(t, markPath)
	signer := openSigner(t, fs)
	require.NoError(t, errors.Join(signer.setFence(6), signBallot(signer, newPrevote(7))))
	require.False(t, signer.isRecordReadableAgain())
	require.NoError(t, signer.Close())
	require.NoError(t, signBallot(openSigner(t, fs), newPrevote(8)))
}
