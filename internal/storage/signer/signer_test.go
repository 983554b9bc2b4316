package signer

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
)

const (
	signerDirectory = "/data/signer"
	markPath        = "/signing.mark"
	recordPath      = signerDirectory + "/" + recordFileName
)

var (
	testKey     = protocol.NewKeyFromSeed([protocol.SeedSize]byte{1})
	testGenesis = protocol.Hash{2}
)

func createSigner(t require.TestingT) (*memfs.FS, *Signer) {
	fs := memfs.New()
	require.NoError(t, CreateRecord(fs, signerDirectory, testKey.PublicKey()))
	return fs, openSigner(t, fs)
}

func openSigner(t require.TestingT, fs vfs.FS) *Signer {
	signer, err := Open(fs, signerDirectory, markPath, testKey, testGenesis)
	require.NoError(t, err)
	return signer
}

func newBallot(height uint64, round uint32, voteType protocol.VoteType, blockNumber byte) protocol.Ballot {
	if voteType == protocol.VoteTimeout {
		blockNumber = 0
	}
	return protocol.Ballot{Version: 1, Height: height, Round: round, Type: voteType, BlockHash: protocol.Hash{blockNumber}}
}

func newLock(ballot protocol.Ballot, signatureCount int) *protocol.Certificate {
	ballot.Type = protocol.VotePrevote
	return &protocol.Certificate{Ballot: ballot, Signatures: make([]protocol.CertificateSignature, signatureCount)}
}

func (s *Signer) setFence(height uint64) error {
	_, err := s.Execute(Request{Fence: &height})
	return err
}

// getSignature returns the first signature of the reply to request.
func (s *Signer) getSignature(request Request) (protocol.Signature, error) {
	reply, err := s.Execute(request)
	if len(reply.Signatures) == 0 {
		return protocol.Signature{}, err
	}
	return reply.Signatures[0], err
}

func (s *Signer) signBallot(ballot protocol.Ballot, lock *protocol.Certificate) (protocol.Signature, error) {
	return s.getSignature(Request{Ballots: []protocol.Ballot{ballot}, Lock: lock})
}

func (s *Signer) signAndLock(lock protocol.Certificate, validatorIndex uint16) (protocol.Signature, error) {
	precommit := lock.Ballot
	precommit.Type = protocol.VotePrecommit
	return s.getSignature(Request{Ballots: []protocol.Ballot{lock.Ballot, precommit}, Lock: &lock, ValidatorIndex: validatorIndex})
}

// signBallot uses larger locks in later rounds, so that the record outgrows its slots.
func signBallot(signer *Signer, ballot protocol.Ballot) error {
	_, err := signer.signBallot(ballot, newLock(ballot, 3+100*int(ballot.Round)))
	return err
}

func TestSignEnforcesOrder(t *testing.T) {
	_, signer := createSigner(t)
	prevote := newBallot(5, 1, protocol.VotePrevote, 1)
	signature, err := signer.signBallot(prevote, nil)
	require.NoError(t, err)
	require.True(t, testKey.PublicKey().Verify(prevote.ComputeDigest(testGenesis), signature))
	require.NoError(t, signBallot(signer, newBallot(5, 1, protocol.VoteTimeout, 0)))

	repeated, err := signer.signBallot(prevote, nil)
	require.NoError(t, err)
	require.Equal(t, signature, repeated)
	otherVersion := prevote
	otherVersion.Version++
	require.ErrorIs(t, signBallot(signer, otherVersion), ErrConflict)
	require.ErrorIs(t, signBallot(signer, newBallot(5, 1, protocol.VotePrevote, 2)), ErrConflict)
	require.ErrorIs(t, signBallot(signer, newBallot(5, 1, protocol.VotePrecommit, 1)), ErrRegression)
	require.ErrorIs(t, signBallot(signer, newBallot(5, 0, protocol.VoteTimeout, 0)), ErrRegression)
	require.ErrorIs(t, signBallot(signer, newBallot(4, 2, protocol.VotePrevote, 1)), ErrRegression)
	require.ErrorContains(t, signBallot(signer, newBallot(6, 0, 9, 1)), "unknown vote type 9")
}

func TestPrecommitRequiresItsLock(t *testing.T) {
	_, signer := createSigner(t)
	for _, lock := range []*protocol.Certificate{nil, newLock(newBallot(5, 0, 0, 1), 3), newLock(newBallot(5, 1, 0, 2), 3)} {
		_, err := signer.signBallot(newBallot(5, 1, protocol.VotePrecommit, 1), lock)
		require.ErrorIs(t, err, ErrMissingLock)
	}
}

func TestSignIsTwoWritesOneSyncAndOneRename(t *testing.T) {
	fs, signer := createSigner(t)
	operationCount := fs.OperationCount()
	require.NoError(t, signBallot(signer, newBallot(1, 0, protocol.VotePrecommit, 1)))
	require.Equal(t, 4, fs.OperationCount()-operationCount)
}

func TestRestartInLateRoundResumesWithLock(t *testing.T) {
	fs, signer := createSigner(t)
	ballots := []protocol.Ballot{
		newBallot(5, 1, protocol.VotePrevote, 1), newBallot(5, 1, protocol.VotePrecommit, 1),
		newBallot(5, 6, protocol.VoteTimeout, 0), newBallot(5, 7, protocol.VotePrevote, 1),
	}
	for _, ballot := range ballots {
		require.NoError(t, signBallot(signer, ballot))
	}
	fs.Crash(0)
	signer = openSigner(t, fs)
	require.Equal(t, Record{Ballots: ballots[1:], Lock: newLock(ballots[1], 103)}, signer.Record())
	nextHeight := newBallot(6, 0, protocol.VoteProposal, 2)
	require.NoError(t, signBallot(signer, nextHeight))
	require.Equal(t, Record{Ballots: []protocol.Ballot{nextHeight}}, signer.Record())
}

func TestRestoredBackupDoesNotCoverLaterVote(t *testing.T) {
	fs, signer := createSigner(t)
	recorded, forgotten := newBallot(5, 0, protocol.VotePrevote, 1), newBallot(5, 1, protocol.VotePrevote, 1)
	require.NoError(t, signBallot(signer, recorded))
	backup := fs.Clone()
	require.NoError(t, signBallot(signer, forgotten))

	restored := openSigner(t, backup)
	require.True(t, restored.Record().Covers(recorded))
	require.True(t, restored.Record().Covers(newBallot(4, 3, protocol.VotePrecommit, 1)))
	require.False(t, restored.Record().Covers(forgotten))
	require.NoError(t, restored.setFence(7))
	require.True(t, restored.Record().Covers(forgotten))
	require.False(t, restored.Record().Covers(newBallot(5, 0, protocol.VotePrevote, 2)))
	require.ErrorIs(t, signBallot(restored, newBallot(5, 1, protocol.VotePrevote, 2)), ErrFenced)
}

func TestFenceAndOverrideAreDurable(t *testing.T) {
	fs := memfs.New()
	signer := openSigner(t, fs)
	require.False(t, signer.HasRecord())
	require.NoError(t, signer.Defect())
	require.ErrorIs(t, signBallot(signer, newBallot(9, 0, protocol.VotePrevote, 1)), ErrFenced)
	require.NoError(t, signer.setFence(7))
	require.NoError(t, signer.setFence(3))
	fs.Crash(0)

	signer = openSigner(t, fs)
	require.True(t, signer.HasRecord())
	require.ErrorIs(t, signBallot(signer, newBallot(7, 0, protocol.VotePrevote, 1)), ErrFenced)
	require.NoError(t, signer.OverrideFence())
	fs.Crash(0)

	signer = openSigner(t, fs)
	require.NoError(t, signBallot(signer, newBallot(7, 0, protocol.VotePrevote, 1)))
	require.True(t, signer.Record().IsOverridden)
	require.NoError(t, signBallot(signer, newBallot(8, 0, protocol.VotePrevote, 1)))
	require.False(t, signer.Record().IsOverridden)
}

func TestRecordBelongsToOneProcessKeyAndNetwork(t *testing.T) {
	fs, signer := createSigner(t)
	require.NoError(t, signBallot(signer, newBallot(1, 0, protocol.VotePrevote, 1)))
	_, err := Open(fs, signerDirectory, markPath, testKey, testGenesis)
	require.ErrorIs(t, err, vfs.ErrLocked)
	require.NoError(t, signer.Close())
	require.ErrorIs(t, signBallot(signer, newBallot(2, 0, protocol.VotePrevote, 1)), os.ErrClosed)

	require.ErrorIs(t, CreateRecord(fs, signerDirectory, testKey.PublicKey()), os.ErrExist)
	_, err = Open(fs, signerDirectory, markPath, protocol.GenerateKey(), testGenesis)
	require.ErrorContains(t, err, "belongs to key "+testKey.PublicKey().String())
	_, err = Open(fs, signerDirectory, markPath, testKey, protocol.Hash{3})
	require.ErrorContains(t, err, "belongs to network "+testGenesis.String())
}

// BenchmarkRecordWrite compares the designs in journal/signing-record.md.
func BenchmarkRecordWrite(b *testing.B) {
	file, value := slotFile{fs: vfs.OS, path: filepath.Join(b.TempDir(), recordFileName)}, make([]byte, 7000)
	for name, write := range map[string]func() error{
		"one-slot":   func() error { return file.write(value) },
		"both-slots": func() error { return errors.Join(file.write(value), file.write(value)) },
		"rename":     func() error { return vfs.WriteFileAtomically(vfs.OS, file.path+"-renamed", value) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, write())
			}
		})
	}
	require.NoError(b, file.close())
}

func BenchmarkSign(b *testing.B) {
	signer, err := Open(vfs.OS, b.TempDir(), filepath.Join(b.TempDir(), markPath), testKey, testGenesis)
	require.NoError(b, err)
	require.NoError(b, signer.setFence(0))
	for height := uint64(1); b.Loop(); height++ {
		require.NoError(b, signBallot(signer, newBallot(height, 1, protocol.VotePrecommit, 1)))
	}
	require.NoError(b, signer.Close())
}

func TestPrevoteThatCompletesItsCertificateSharesOneSyncWithThePrecommit(t *testing.T) {
	fs := memfs.New()
	signer, prevote, precommit := openSigner(t, fs), newBallot(1, 0, protocol.VotePrevote, 1), newBallot(1, 0, protocol.VotePrecommit, 1)
	require.NoError(t, signer.OverrideFence())
	syncCount, lock := fs.SyncCount(), newLock(precommit, 3)
	lock.Signatures[1].ValidatorIndex, lock.Signatures[2].ValidatorIndex = 2, 3
	signature, err := signer.signAndLock(*lock, 2)
	require.NoError(t, errors.Join(err, signBallot(signer, precommit)))
	require.Equal(t, syncCount+1, fs.SyncCount())
	require.True(t, testKey.PublicKey().Verify(prevote.ComputeDigest(testGenesis), signature))

	recovered := openSigner(t, fs.CloneDurable()).Record()
	require.Equal(t, []protocol.Ballot{prevote, precommit}, recovered.Ballots)
	lock.Signatures[1].Signature = signature
	require.Equal(t, lock, recovered.Lock)

	signature, err = signer.signAndLock(*newLock(newBallot(1, 0, protocol.VotePrevote, 2), 1), 0)
	require.ErrorIs(t, err, ErrConflict)
	require.Zero(t, signature)
}

func TestFailedWriteReleasesNoSignatureThroughTheLock(t *testing.T) {
	fs, signer := createSigner(t)
	lock := newLock(newBallot(1, 0, protocol.VotePrevote, 1), 1)
	fs.FailAfter(0)
	signature, err := signer.signAndLock(*lock, 0)
	require.ErrorIs(t, err, memfs.ErrInjected)
	require.Zero(t, signature)
	require.Zero(t, lock.Signatures[0].Signature)
}
