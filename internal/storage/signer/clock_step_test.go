package signer

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
)

// In memfs each file has an earlier birth time than the previous one, as if the clock were set back before each command.

func TestImageAfterAnOverrideWithAFastClockIsFenced(t *testing.T) {
	for name, override := range map[string]func(*Signer) error{"override": (*Signer).OverrideFence, "abandon blocks": (*Signer).DiscardVotes} {
		// Height 5 repeats the step of the mark that the override superseded.
		for _, lastHeight := range []uint64{5, 9} {
			fs, signer := createWithVolatileMark(t)
			require.NoError(t, errors.Join(signer.Close(), fs.RemoveAll(signerDirectory), fs.Remove(markPath)))
			signer = openSigner(t, fs)
			require.NoError(t, errors.Join(override(signer), signer.Close()))
			image := fs.CloneImage()
			require.NoError(t, signBallot(openWithVolatileMark(t, fs), newPrevote(lastHeight)), name)

			copyRuntimeDirectory(t, fs, image)
			require.ErrorIs(t, signBallot(openWithVolatileMark(t, image), newBallot(lastHeight, 0, protocol.VotePrevote, 2)), ErrFenced, name)
		}
	}
}

func TestImageAfterAnOverrideByRelease4IsFenced(t *testing.T) {
	for _, lastHeight := range []uint64{4, 5, 9} {
		fs, _ := createWithVolatileMark(t)
		fs.Kill()
		abandonBlocksAsRelease4(t, fs, 5)
		image := fs.CloneImage()
		require.NoError(t, signBallot(openWithVolatileMark(t, fs), newPrevote(lastHeight)))

		copyRuntimeDirectory(t, fs, image)
		require.ErrorIs(t, signBallot(openWithVolatileMark(t, image), newBallot(lastHeight, 0, protocol.VotePrevote, 2)), ErrFenced)
	}
}

// overrideLostRecordAsRelease5 returns a disk whose mark in memory is at height 5.
func overrideLostRecordAsRelease5(t *testing.T) *memfs.FS {
	t.Helper()
	fs, signer := createWithVolatileMark(t)
	require.NoError(t, errors.Join(signer.Close(), fs.RemoveAll(signerDirectory), fs.Remove(markPath)))
	signer = openSigner(t, fs)
	require.NoError(t, errors.Join(signer.OverrideFence(), signer.Close(), fs.Remove(signer.volatileMark.superseded.path)))
	return fs
}

// The image has cleared a higher fence than the mark's writer, exactly as an override that follows the mark has.
func TestImageOfAnOverrideByRelease5IsFencedAfterTheVotesOfAReplacementDisk(t *testing.T) {
	fs := overrideLostRecordAsRelease5(t)
	image := fs.CloneImage()
	require.NoError(t, errors.Join(fs.RemoveAll(signerDirectory), fs.Remove(markPath)))
	signer := openWithVolatileMark(t, fs)
	require.NoError(t, errors.Join(signer.setFence(7), signBallot(signer, newPrevote(9))))

	copyRuntimeDirectory(t, fs, image)
	require.ErrorIs(t, signBallot(openWithVolatileMark(t, image), newBallot(9, 0, protocol.VotePrevote, 2)), ErrFenced)
}

func TestOverrideByRelease5CanBeRepeatedBeforeOrAfterTheFirstStart(t *testing.T) {
	for _, hasStarted := range []bool{false, true} {
		fs := overrideLostRecordAsRelease5(t)
		if hasStarted {
			require.NoError(t, openWithVolatileMark(t, fs).Close())
		}
		signer := openSigner(t, fs)
		require.NoError(t, signer.CheckOverride(BlockLog{ReadHeight: func() (uint64, error) { return 4, nil }}))
		require.NoError(t, errors.Join(signer.OverrideFence(), signer.Close()))
		require.NoError(t, signBallot(openWithVolatileMark(t, fs), newPrevote(5)))
	}
}

func TestOverrideByRelease4OutlastsACommand(t *testing.T) {
	fs, _ := createWithVolatileMark(t)
	fs.Kill()
	abandonBlocksAsRelease4(t, fs, 5)
	require.NoError(t, openSigner(t, fs).Close())
	require.NoError(t, signBallot(openWithVolatileMark(t, fs), newPrevote(2)))
}

func TestCommandAppliesTheMarkOfALaterRuntimeDirectoryAfterAClockStep(t *testing.T) {
	const newDirectory = "/run/other"
	fs, signer := createWithVolatileMark(t)
	require.NoError(t, errors.Join(signer.Close(), fs.MkdirAll(newDirectory)))
	image := fs.CloneImage()
	signer, err := openWithRuntimeDirectory(fs, signerDirectory, markPath, newDirectory, testKey, testGenesis)
	require.NoError(t, err)
	require.NoError(t, errors.Join(signBallot(signer, newPrevote(6)), signer.Close()))
	for _, path := range []string{signer.volatileMark.file.path, signer.volatileMark.file.path + originSuffix} {
		contents, err := vfs.ReadFile(fs, path)
		require.NoError(t, errors.Join(err, vfs.WriteFileAtomically(image, path, contents)))
	}
	require.ErrorIs(t, openSigner(t, image).Defect(), ErrRestored)
}
