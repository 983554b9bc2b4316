package signer

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
)

const runtimeDirectory = "/run"

func openWithVolatileMark(t *testing.T, fs vfs.FS) *Signer {
	t.Helper()
	signer, err := openWithRuntimeDirectory(fs, signerDirectory, markPath, runtimeDirectory, testKey, testGenesis)
	require.NoError(t, err)
	return signer
}

func createWithVolatileMark(t *testing.T) (*memfs.FS, *Signer) {
	t.Helper()
	fs := memfs.New()
	require.NoError(t, errors.Join(fs.MkdirAll(runtimeDirectory), CreateRecord(fs, signerDirectory, testKey.PublicKey())))
	signer := openWithVolatileMark(t, fs)
	require.NoError(t, signBallot(signer, newPrevote(5)))
	return fs, signer
}

func TestImageRestoredWithoutARebootIsDetected(t *testing.T) {
	for _, lacksMark := range []bool{false, true} {
		fs, signer := createWithVolatileMark(t)
		image := fs.CloneImage()
		require.NoError(t, signer.Close())
		signer = openWithVolatileMark(t, fs)
		require.NoError(t, signBallot(signer, newPrevote(6)))
		contents, err := vfs.ReadFile(fs, signer.volatileMark.file.path)
		require.NoError(t, errors.Join(err, vfs.WriteFileAtomically(image, signer.volatileMark.file.path, contents)))
		if lacksMark {
			require.NoError(t, image.Remove(markPath))
		}
		signer = openWithVolatileMark(t, image)
		require.ErrorIs(t, signBallot(signer, newPrevote(6)), ErrFenced)
		require.NoError(t, signer.Close())
		require.EqualValues(t, 5, openSigner(t, image).getForgottenCommitHeight(), "a command has no runtime directory")
	}
}

func TestVolatileMarkFencesNoIntactRecord(t *testing.T) {
	for name, change := range map[string]func(*memfs.FS) error{
		"kill":              func(*memfs.FS) error { return nil },
		"reboot":            func(fs *memfs.FS) error { return vfs.RemoveContents(fs, runtimeDirectory) },
		"missing directory": func(fs *memfs.FS) error { return fs.RemoveAll(runtimeDirectory) },
		"rollback to release 4": func(fs *memfs.FS) error {
			signAsRelease4(t, fs, newPrevote(5))
			return nil
		},
		"override by a command": func(fs *memfs.FS) error {
			signer := openSigner(t, fs)
			return errors.Join(signer.DiscardVotes(), signer.Close())
		},
	} {
		fs, _ := createWithVolatileMark(t)
		fs.Kill()
		require.NoError(t, change(fs), name)
		require.NoError(t, signBallot(openWithVolatileMark(t, fs), newPrevote(6)), name)
	}
}

func TestImageFromBeforeTheUpgradeOrTheFirstStartIsDetected(t *testing.T) {
	for _, hasRunRelease4 := range []bool{true, false} {
		fs := memfs.New()
		require.NoError(t, errors.Join(fs.MkdirAll(runtimeDirectory), CreateRecord(fs, signerDirectory, testKey.PublicKey())))
		if hasRunRelease4 {
			signAsRelease4(t, fs, newPrevote(5))
		}
		image := fs.CloneImage()
		signer := openWithVolatileMark(t, fs)
		require.NoError(t, signBallot(signer, newPrevote(6)))
		contents, err := vfs.ReadFile(fs, signer.volatileMark.file.path)
		require.NoError(t, errors.Join(err, vfs.WriteFileAtomically(image, signer.volatileMark.file.path, contents)))
		require.ErrorIs(t, signBallot(openWithVolatileMark(t, image), newPrevote(6)), ErrFenced)
	}
}

// copyRuntimeDirectory makes image a rollback of fs without a reboot.
func copyRuntimeDirectory(t *testing.T, fs, image vfs.FS) {
	t.Helper()
	names, err := fs.List(runtimeDirectory)
	require.NoError(t, err)
	for _, name := range names {
		contents, err := vfs.ReadFile(fs, filepath.Join(runtimeDirectory, name))
		require.NoError(t, errors.Join(err, vfs.WriteFileAtomically(image, filepath.Join(runtimeDirectory, name), contents)))
	}
}

func TestImageOfAnOverriddenRecordIsDetectedWithoutAReboot(t *testing.T) {
	for _, runsCommandFirst := range []bool{false, true} {
		fs, signer := createWithVolatileMark(t)
		require.NoError(t, signer.Close())
		signer = openSigner(t, fs)
		require.NoError(t, errors.Join(signer.DiscardVotes(), signer.Close()))
		image := fs.CloneImage()
		require.NoError(t, signBallot(openWithVolatileMark(t, fs), newPrevote(6)))
		copyRuntimeDirectory(t, fs, image)
		if runsCommandFirst {
			require.NoError(t, openSigner(t, image).Close())
		}
		signer = openWithVolatileMark(t, image)
		require.ErrorIs(t, signBallot(signer, newPrevote(6)), ErrFenced)

		require.NoError(t, signer.Close())
		signer = openSigner(t, image)
		require.NoError(t, errors.Join(signer.OverrideFence(), signer.Close()))
		require.NoError(t, signBallot(openWithVolatileMark(t, image), newPrevote(6)), "a new override ends the fence")
	}
}

func TestUpgradeAfterAbandonedBlocksIsNotFenced(t *testing.T) {
	for _, abandonsBlocks := range []bool{true, false} {
		fs, _ := createWithVolatileMark(t)
		fs.Kill()
		expectedErr := ErrFenced
		if abandonsBlocks {
			signer := openSigner(t, fs)
			require.NoError(t, errors.Join(signer.DiscardVotes(), signer.Close()))
			expectedErr = nil
		}
		signAsRelease4(t, fs, newPrevote(1))
		require.ErrorIs(t, signBallot(openWithVolatileMark(t, fs), newPrevote(2)), expectedErr)
		fs.Kill()
		require.ErrorIs(t, signBallot(openWithVolatileMark(t, fs), newPrevote(3)), expectedErr, "after a restart")
	}
}

func TestRolledBackRecordCannotBeMoved(t *testing.T) {
	fs, signer := createWithVolatileMark(t)
	image := fs.CloneImage()
	require.NoError(t, signBallot(signer, newPrevote(6)))
	destinationID, err := openSigner(t, image.Clone()).PrepareMove()
	require.NoError(t, err)
	copyRuntimeDirectory(t, fs, image)
	_, err = openSigner(t, image).BeginMove(destinationID)
	require.ErrorContains(t, err, "stale")
}

func TestFileCopyOfAnOverriddenRecordKeepsTheVolatileMark(t *testing.T) {
	fs, signer := createWithVolatileMark(t)
	require.NoError(t, signer.Close())
	signer = openSigner(t, fs)
	require.NoError(t, errors.Join(signer.DiscardVotes(), signer.Close()))
	fileCopy := fs.Clone()
	require.NoError(t, signBallot(openWithVolatileMark(t, fs), newPrevote(9)))
	copyRuntimeDirectory(t, fs, fileCopy)
	require.NoError(t, openWithVolatileMark(t, fileCopy).Close())
	require.EqualValues(t, 8, openSigner(t, fileCopy).getForgottenCommitHeight())
}

func TestRestartAfterAbandoningBlocksWithoutARecordIsNotFenced(t *testing.T) {
	for _, votesAsRelease4 := range []bool{false, true} {
		fs, signer := createWithVolatileMark(t)
		require.NoError(t, errors.Join(signer.Close(), fs.RemoveAll(signerDirectory)))
		require.NoError(t, openWithVolatileMark(t, fs).Close())
		signer = openSigner(t, fs)
		require.NoError(t, errors.Join(signer.DiscardVotes(), signer.Close()))
		if votesAsRelease4 {
			signAsRelease4(t, fs, newPrevote(1))
		} else {
			signer = openSigner(t, fs)
			require.NoError(t, errors.Join(signBallot(signer, newPrevote(1)), signer.Close()))
		}
		require.NoError(t, signBallot(openWithVolatileMark(t, fs), newPrevote(2)))
	}
}

func moveImageFromBeforeUpgrade(t *testing.T, unitDirectory string) error {
	fs := memfs.New()
	require.NoError(t, errors.Join(fs.MkdirAll(unitDirectory), CreateRecord(fs, signerDirectory, testKey.PublicKey())))
	signAsRelease4(t, fs, newPrevote(5))
	image := fs.CloneImage()
	signer, err := openWithRuntimeDirectory(fs, signerDirectory, markPath, unitDirectory, testKey, testGenesis)
	require.NoError(t, err)
	require.NoError(t, signBallot(signer, newPrevote(6)))
	destinationID, err := openSigner(t, image.Clone()).PrepareMove()
	require.NoError(t, err)
	contents, err := vfs.ReadFile(fs, signer.volatileMark.file.path)
	require.NoError(t, errors.Join(err, vfs.WriteFileAtomically(image, signer.volatileMark.file.path, contents)))
	_, err = openSigner(t, image).BeginMove(destinationID)
	return err
}

func TestRecordRolledBackToBeforeTheUpgradeCannotBeMoved(t *testing.T) {
	require.ErrorContains(t, moveImageFromBeforeUpgrade(t, "/run/nerova"), "stale")
}

func TestRolledBackRecordCannotBeMovedWithAnotherRuntimeDirectory(t *testing.T) {
	for _, directory := range []string{"/run/other", "/run/nerova/alpha", "/run/user/1000/nerova/alpha", "/dev/shm/nerova"} {
		require.ErrorContains(t, moveImageFromBeforeUpgrade(t, directory), "stale", directory)
	}
}

func TestCommandDetectsAnImageThatNamesAnEarlierRuntimeDirectory(t *testing.T) {
	const newDirectory = "/run/other"
	fs, signer := createWithVolatileMark(t)
	require.NoError(t, errors.Join(signer.Close(), fs.MkdirAll(newDirectory)))
	image := fs.CloneImage()
	signer, err := openWithRuntimeDirectory(fs, signerDirectory, markPath, newDirectory, testKey, testGenesis)
	require.NoError(t, err)
	require.NoError(t, errors.Join(signBallot(signer, newPrevote(6)), signer.Close()))
	contents, err := vfs.ReadFile(fs, signer.volatileMark.file.path)
	require.NoError(t, errors.Join(err, vfs.WriteFileAtomically(image, signer.volatileMark.file.path, contents)))
	require.NoError(t, openSigner(t, fs).Defect())
	require.ErrorIs(t, openSigner(t, image).Defect(), ErrRestored)
}
