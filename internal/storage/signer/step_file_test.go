package signer

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func listPaths(t *testing.T, fs vfs.FS) []string {
	t.Helper()
	names, err := fs.List(signerDirectory)
	require.NoError(t, err)
	paths := []string{markPath}
	for _, name := range names {
		paths = append(paths, filepath.Join(signerDirectory, name))
	}
	return paths
}

func isStepPath(path string) bool { return strings.Contains(path, "/step-") }

// inPlaceRestore writes a backup into the existing files.
type inPlaceRestore struct {
	deletesOtherFiles bool
	// lacksStepFile means that the file was renamed between the backup's listing and its copy.
	lacksStepFile bool
}

var inPlaceRestores = []inPlaceRestore{{false, false}, {false, true}, {true, false}, {true, true}}

func (r inPlaceRestore) applyTo(t *testing.T, fs, backup *memfs.FS) {
	t.Helper()
	paths := slices.DeleteFunc(listPaths(t, backup), func(path string) bool { return r.lacksStepFile && isStepPath(path) })
	for _, path := range paths {
		contents, err := vfs.ReadFile(backup, path)
		require.NoError(t, err)
		file, err := fs.Open(path, vfs.CreateOrTruncate)
		require.NoError(t, err)
		require.NoError(t, vfs.WriteDurably(file, contents, 0))
	}
	for _, path := range listPaths(t, fs) {
		if r.deletesOtherFiles && !slices.Contains(paths, path) {
			require.NoError(t, fs.Remove(path))
		}
	}
}

func TestInPlaceRestoreAfterAKillIsDetected(t *testing.T) {
	for _, method := range inPlaceRestores {
		for _, forgotten := range []protocol.Ballot{newBallot(9, 0, protocol.VotePrecommit, 1), newBallot(9, 1, protocol.VotePrevote, 1), newPrevote(10)} {
			fs, signer := createSigner(t)
			require.NoError(t, signBallot(signer, newPrevote(9)))
			backup := fs.Clone()
			require.NoError(t, signBallot(signer, forgotten))
			for range 2 {
				fs.Kill()
				method.applyTo(t, fs, backup)
				requireDetected(t, fs, "")
				openSigner(t, fs)
			}
		}
	}
}

func TestInPlaceRestoreAfterAPowerLossIsDetected(t *testing.T) {
	for _, method := range inPlaceRestores {
		for seed := range uint64(10) {
			fs, signer := createSigner(t)
			backup := fs.Clone()
			require.NoError(t, errors.Join(signBallot(signer, newPrevote(1)), signer.syncMark(), signBallot(signer, newPrevote(2))))
			fs.Crash(seed)
			method.applyTo(t, fs, backup)
			require.ErrorIs(t, openSigner(t, fs).Defect(), ErrRestored)
		}
	}
}

// signAsRelease4 binds the record to its own file alone, and writes only the mark file.
func signAsRelease4(t *testing.T, fs vfs.FS, ballot protocol.Ballot) {
	t.Helper()
	record := storedRecord{Record: Record{Ballots: []protocol.Ballot{ballot}}, publicKey: testKey.PublicKey(), genesis: testGenesis}
	recordFile, highWater := slotFile{fs: fs, path: recordPath}, markFile{fs: fs, path: markPath}
	value, _, _, _ := recordFile.read()
	if previous, err := codec.Decode(value, readStoredRecord); err == nil {
		record.clearedFenceHeight = previous.clearedFenceHeight
	}
	require.NoError(t, errors.Join(recordFile.write(codec.Encode(record)),
		highWater.open(record.publicKey), highWater.write(mark{record.publicKey, record.getHighestStep()})))
}

func TestStepFileLeftByARollbackIsNoEvidence(t *testing.T) {
	// Release 4 moves the home, and then abandons blocks, signs nothing, or signs on.
	for _, height := range []uint64{4, 5, 6} {
		original, signer := createSigner(t)
		require.NoError(t, signBallot(signer, newPrevote(5)))
		fs := original.Clone()
		signAsRelease4(t, fs, newPrevote(height))
		requireIntact(t, fs)
	}
}

func TestMissingMarkIsNoEvidence(t *testing.T) {
	fs, signer := createSigner(t)
	require.NoError(t, errors.Join(signBallot(signer, newPrevote(5)), fs.Remove(markPath)))
	requireIntact(t, fs)
}

func TestRecordIsBoundAtTheFirstStart(t *testing.T) {
	initial := memfs.New()
	require.NoError(t, CreateRecord(initial, signerDirectory, testKey.PublicKey()))
	fs := initial.Clone()
	requireIntact(t, fs)

	require.NoError(t, signBallot(openSigner(t, fs), newPrevote(1)))
	require.NoError(t, vfs.WriteFileAtomically(initial, markPath, nil))
	inPlaceRestore{}.applyTo(t, fs, initial)
	requireDetected(t, fs, "before the last vote")
}

// readOnlyHome refuses to open the mark file for writing.
type readOnlyHome struct {
	vfs.FS
	cause syscall.Errno
}

func (fs readOnlyHome) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	if path == markPath && mode != vfs.ReadOnly {
		return nil, &os.PathError{Op: "open", Path: path, Err: fs.cause}
	}
	return fs.FS.Open(path, mode)
}

func TestUnwritableMarkDoesNotStopSigning(t *testing.T) {
	for _, cause := range []syscall.Errno{syscall.EROFS, syscall.EACCES} {
		fs := readOnlyHome{memfs.New(), cause}
		require.NoError(t, CreateRecord(fs, signerDirectory, testKey.PublicKey()))
		for height := range uint64(2) {
			signer := openSigner(t, fs)
			require.ErrorIs(t, signer.markFile.accessErr, cause)
			require.NoError(t, errors.Join(signBallot(signer, newPrevote(height+1)), signer.syncMark(), signer.Close()))
		}
	}
}

func TestCrashInOverrideDoesNotLookLikeARestore(t *testing.T) {
	for _, override := range []func(*Signer) error{(*Signer).OverrideFence, (*Signer).DiscardVotes} {
		for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
			for seed := range uint64(10) {
				fs, signer := createSigner(t)
				require.NoError(t, errors.Join(signBallot(signer, newPrevote(5)), signer.setFence(7), signer.syncMark()))
				fs.FailAfter(operationCount)
				isComplete = override(signer) == nil
				fs.Crash(seed)
				require.NoError(t, openSigner(t, fs).Defect())
			}
		}
	}
}
