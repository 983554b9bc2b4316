package signer

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
)

// badSectorFS fails each read and each write of one file until that is truncated.
type badSectorFS struct {
	vfs.FS
	path string
}

type badSectorFile struct{ vfs.File }

func (badSectorFile) ReadAt([]byte, int64) (int, error)  { return 0, syscall.EIO }
func (badSectorFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (fs *badSectorFS) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	file, err := fs.FS.Open(path, mode)
	if err != nil || path != fs.path {
		return file, err
	} else if mode == vfs.CreateOrTruncate {
		fs.path = ""
		return file, nil
	}
	return badSectorFile{file}, nil
}

func createUnreadableFile(t *testing.T, path string) *badSectorFS {
	t.Helper()
	fs, signer := createSigner(t)
	require.NoError(t, errors.Join(signer.SaveBlock(newBlock(t, 5, 1)), signBallot(signer, newPrevote(5)), signer.Close()))
	return &badSectorFS{fs, path}
}

func TestUnreadableRecordDoesNotPreventTheStart(t *testing.T) {
	fs := createUnreadableFile(t, recordPath)
	signer := openSigner(t, fs)
	require.ErrorIs(t, signBallot(signer, newPrevote(6)), ErrFenced)
	require.False(t, signer.IsRecordReadableAgain())

	fs.path = ""
	require.True(t, signer.IsRecordReadableAgain())
	require.NoError(t, signer.Close())
	require.NoError(t, signBallot(openSigner(t, fs), newPrevote(6)), "a transient error costs no fence")
}

func TestUnreadableMarkOrBodyDoesNotPreventSigning(t *testing.T) {
	for _, path := range []string{markPath, signerDirectory + "/body-0"} {
		signer := openSigner(t, createUnreadableFile(t, path))
		_, err := signer.LoadBlocks(5)
		require.NoError(t, errors.Join(err, signer.SaveBlock(newBlock(t, 6, 1)), signBallot(signer, newPrevote(6))), path)
	}
}

func TestBodySurvivesATransientReadError(t *testing.T) {
	fs := createUnreadableFile(t, signerDirectory+"/body-0")
	signer := openSigner(t, fs)
	require.NoError(t, signer.SaveBlock(newBlock(t, 5, 2)))
	fs.path = ""
	blocks, err := signer.LoadBlocks(5)
	require.NoError(t, err)
	require.Len(t, blocks, 2)
}
