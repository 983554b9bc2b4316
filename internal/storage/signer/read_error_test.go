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

type badSectorFile struct {
	vfs.File
	fs *badSectorFS
}

func (badSectorFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (f badSectorFile) WriteAt(contents []byte, offset int64) (int, error) {
	if f.fs.path != "" {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(contents, offset)
}

func (f badSectorFile) Truncate(size int64) error {
	f.fs.path = ""
	return f.File.Truncate(size)
}

func (fs *badSectorFS) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	file, err := fs.FS.Open(path, mode)
	if err != nil || path != fs.path {
		return file, err
	} else if mode == vfs.CreateOrTruncate {
		fs.path = ""
		return file, nil
	}
	return badSectorFile{file, fs}, nil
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

func TestUnreadableMarkPreventsSigningUntilItIsReadable(t *testing.T) {
	fs := createUnreadableFile(t, markPath)
	expectedMark, err := vfs.ReadFile(fs.FS, markPath)
	require.NoError(t, err)
	signer := openSigner(t, fs)
	require.ErrorIs(t, signBallot(signer, newPrevote(6)), ErrFenced)
	require.ErrorIs(t, signer.Defect(), syscall.EIO)
	require.False(t, signer.IsRecordReadableAgain())

	fs.path = ""
	require.True(t, signer.IsRecordReadableAgain())
	require.NoError(t, signer.Close())
	actualMark, err := vfs.ReadFile(fs, markPath)
	require.NoError(t, err)
	require.Equal(t, expectedMark, actualMark)
	require.NoError(t, signBallot(openSigner(t, fs), newPrevote(6)), "a transient error costs no fence")
}

func TestFenceReplacesAnUnreadableMark(t *testing.T) {
	fs := createUnreadableFile(t, markPath)
	signer := openSigner(t, fs)
	require.NoError(t, errors.Join(signer.SetFence(6), signBallot(signer, newPrevote(7))))
	require.False(t, signer.IsRecordReadableAgain())
	require.NoError(t, signer.Close())
	require.NoError(t, signBallot(openSigner(t, fs), newPrevote(8)))
}

func TestUnreadableBodyDoesNotPreventSigning(t *testing.T) {
	signer := openSigner(t, createUnreadableFile(t, signerDirectory+"/body-0"))
	_, err := signer.LoadBlocks(5)
	require.NoError(t, errors.Join(err, signer.SaveBlock(newBlock(t, 6, 1)), signBallot(signer, newPrevote(6))))
	require.False(t, signer.IsRecordReadableAgain())
}

func TestOmittedBodyIsReportedOnceItIsReadable(t *testing.T) {
	for _, failsInOpen := range []bool{true, false} {
		fs := createUnreadableFile(t, "")
		if failsInOpen {
			fs.path = signerDirectory + "/body-0"
		}
		signer := openSigner(t, fs)
		fs.path = signerDirectory + "/body-0"
		require.Empty(t, loadBlocks(t, signer, 5))
		require.False(t, signer.IsRecordReadableAgain())
		fs.path = ""
		require.True(t, signer.IsRecordReadableAgain())
		require.NoError(t, signer.Close())
		require.False(t, openSigner(t, fs).IsRecordReadableAgain())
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
