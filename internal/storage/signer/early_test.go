package signer

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func newOverlapBallot(height uint64, round uint32, voteType protocol.VoteType, blockNumber byte) protocol.Ballot {
	ballot := newBallot(height, round, voteType, blockNumber)
	ballot.Version = protocol.FirstOverlapVersion
	return ballot
}

// newEarlyBallot returns a ballot for a child of the block with parentNumber. childNumber distinguishes its children.
func newEarlyBallot(height uint64, voteType protocol.VoteType, parentNumber, childNumber byte) EarlyBallot {
	header := protocol.Header{Version: protocol.FirstOverlapVersion, Height: height, ParentHash: protocol.Hash{parentNumber}, TimeMs: uint64(childNumber)}
	header.NextVersion = header.Version
	return EarlyBallot{Ballot: protocol.Ballot{Version: header.Version, Height: height, Type: voteType, BlockHash: header.ComputeHash()}, Header: header}
}

func signEarly(signer *Signer, early EarlyBallot) error {
	_, err := signer.Execute(Request{EarlyBallots: []EarlyBallot{early}})
	return err
}

// createEarlyVoter returns a signer that has precommitted block 1 at height 5, and prevoted its child early.
func createEarlyVoter(t *testing.T) (*memfs.FS, *Signer, EarlyBallot) {
	t.Helper()
	fs, signer := createSigner(t)
	early := newEarlyBallot(6, protocol.VotePrevote, 1, 1)
	require.NoError(t, signBallot(signer, newOverlapBallot(5, 0, protocol.VotePrecommit, 1)))
	require.NoError(t, signEarly(signer, early))
	return fs, signer, early
}

func TestEarlyBallotNeedsAPrecommitOfItsParent(t *testing.T) {
	_, signer := createSigner(t)
	valid := newEarlyBallot(6, protocol.VotePrevote, 1, 1)
	require.NoError(t, signBallot(signer, newOverlapBallot(5, 0, protocol.VotePrevote, 1)))
	require.ErrorIs(t, signEarly(signer, valid), ErrNotEarly)
	require.NoError(t, signBallot(signer, newOverlapBallot(5, 0, protocol.VotePrecommit, 1)))

	laterRound, otherHeader, nextVersion := valid, valid, valid
	laterRound.Ballot.Round++
	otherHeader.Ballot = newEarlyBallot(6, protocol.VotePrevote, 2, 1).Ballot
	nextVersion.Header.Version++
	nextVersion.Ballot.Version, nextVersion.Ballot.BlockHash = nextVersion.Header.Version, nextVersion.Header.ComputeHash()
	for name, refused := range map[string]EarlyBallot{
		"another parent": newEarlyBallot(6, protocol.VotePrevote, 2, 1), "a third height": newEarlyBallot(7, protocol.VotePrevote, 1, 1),
		"a precommit": newEarlyBallot(6, protocol.VotePrecommit, 1, 1), "round 1": laterRound, "another header": otherHeader, "a transition": nextVersion,
	} {
		require.ErrorIs(t, signEarly(signer, refused), ErrNotEarly, name)
	}
	require.NoError(t, signEarly(signer, valid))
	require.ErrorIs(t, signEarly(signer, newEarlyBallot(6, protocol.VotePrevote, 1, 2)), ErrConflict)
	require.ErrorIs(t, signEarly(signer, newEarlyBallot(6, protocol.VoteProposal, 1, 1)), ErrRegression)
}

func TestEarlyBallotsShareAWriteWithThePrecommitOfTheirParent(t *testing.T) {
	_, signer := createSigner(t)
	precommit := newOverlapBallot(5, 0, protocol.VotePrecommit, 1)
	request := Request{Ballots: []protocol.Ballot{precommit}, Lock: newLock(precommit, 3), EarlyBallots: []EarlyBallot{
		newEarlyBallot(6, protocol.VoteProposal, 1, 1), newEarlyBallot(6, protocol.VotePrevote, 1, 1),
	}}
	sequence := signer.recordFile.sequence
	reply, err := signer.Execute(request)
	require.NoError(t, err)
	for index, ballot := range request.ListBallots() {
		require.True(t, testKey.PublicKey().Verify(ballot.ComputeDigest(testGenesis), reply.Signatures[index]))
	}
	repeated, err := signer.Execute(request)
	require.NoError(t, err)
	require.Equal(t, reply, repeated)
	signature, err := signer.signBallot(request.EarlyBallots[1].Ballot, nil)
	require.NoError(t, err)
	require.Equal(t, reply.Signatures[2], signature)
	require.Equal(t, sequence+1, signer.recordFile.sequence)
}

func TestEarlyBallotKeepsTheLockAndTheLaterRoundsOfItsParent(t *testing.T) {
	_, signer, early := createEarlyVoter(t)
	require.Equal(t, uint64(4), signer.Record().GetParentHeight())
	require.False(t, signer.ShowsCommitAfter(4))
	require.False(t, signer.Record().Covers(newOverlapBallot(5, 1, protocol.VotePrecommit, 2)))
	require.True(t, signer.Record().Covers(early.Ballot))

	prevote := newOverlapBallot(5, 2, protocol.VotePrevote, 2)
	require.NoError(t, signBallot(signer, newOverlapBallot(5, 0, protocol.VoteTimeout, 0)))
	require.ErrorIs(t, signBallot(signer, prevote), ErrLocked)
	_, err := signer.Execute(Request{Ballots: []protocol.Ballot{prevote}, Unlock: Unlock{CertifiedRound: 1}})
	require.NoError(t, err)
}

func TestEarlyBallotOfAnOrphanOccupiesItsStep(t *testing.T) {
	fs, signer, orphan := createEarlyVoter(t)
	require.NoError(t, signBallot(signer, newOverlapBallot(5, 1, protocol.VotePrecommit, 2)))
	sibling, nextVersion := newEarlyBallot(6, protocol.VotePrevote, 2, 1), orphan.Ballot
	nextVersion.Version++
	require.ErrorIs(t, signEarly(signer, sibling), ErrConflict)
	for range 2 {
		require.ErrorIs(t, signBallot(signer, sibling.Ballot), ErrConflict)
		require.ErrorIs(t, signBallot(signer, nextVersion), ErrConflict)
		require.ErrorIs(t, signBallot(signer, newOverlapBallot(6, 0, protocol.VoteProposal, 3)), ErrRegression)
		require.NoError(t, signBallot(signer, newOverlapBallot(6, 0, protocol.VoteTimeout, 0)))
		fs.Crash(0)
		signer = openSigner(t, fs)
		require.Equal(t, orphan.Ballot.BlockHash, signer.Record().EarlyHeader.ComputeHash())
		require.Nil(t, signer.Record().Lock)
	}
	require.NoError(t, signBallot(signer, newOverlapBallot(7, 0, protocol.VotePrevote, 1)))
	require.Nil(t, signer.Record().EarlyHeader)
}

func TestFenceForbidsTheEarlyStepsOfTheNextHeight(t *testing.T) {
	_, signer := createSigner(t)
	require.NoError(t, signBallot(signer, newOverlapBallot(5, 0, protocol.VotePrecommit, 1)))
	require.NoError(t, signer.setFence(5))
	early := newEarlyBallot(6, protocol.VotePrevote, 1, 1)
	require.ErrorIs(t, signEarly(signer, early), ErrFenced)
	require.ErrorIs(t, signBallot(signer, early.Ballot), ErrFenced)
	require.ErrorIs(t, signBallot(signer, newOverlapBallot(6, 0, protocol.VoteProposal, 1)), ErrFenced)
	require.True(t, signer.Record().Covers(early.Ballot))
	require.False(t, signer.Record().IsFenced(newBallot(6, 0, protocol.VotePrevote, 1)), "protocol version 1 has no early ballots")
	require.NoError(t, signBallot(signer, newOverlapBallot(6, 0, protocol.VotePrecommit, 1)))
}

// listOverlappingRequests covers three heights. The first has a later round after the early ballots, whose parent loses.
func listOverlappingRequests() (requests []Request) {
	addBallot := func(height uint64, round uint32, voteType protocol.VoteType, blockNumber byte) {
		ballot := newOverlapBallot(height, round, voteType, blockNumber)
		requests = append(requests, Request{Ballots: []protocol.Ballot{ballot}, Lock: newLock(ballot, 3+100*int(round)), Unlock: Unlock{CertifiedRound: round}})
	}
	addEarlyBallot := func(height uint64, voteType protocol.VoteType) {
		requests = append(requests, Request{EarlyBallots: []EarlyBallot{newEarlyBallot(height, voteType, 1, 1)}})
	}
	addBallot(1, 0, protocol.VotePrecommit, 1)
	addEarlyBallot(2, protocol.VoteProposal)
	addBallot(1, 0, protocol.VoteTimeout, 0)
	addEarlyBallot(2, protocol.VotePrevote)
	addBallot(1, 1, protocol.VotePrevote, 2)
	addBallot(1, 1, protocol.VotePrecommit, 2)
	addBallot(2, 0, protocol.VoteTimeout, 0)
	addBallot(2, 1, protocol.VotePrecommit, 1)
	addEarlyBallot(3, protocol.VotePrevote)
	addBallot(3, 0, protocol.VotePrecommit, 1)
	return requests
}

func TestCrashAtEveryOperationKeepsBothHeights(t *testing.T) {
	requests := listOverlappingRequests()
	_, reference := createSigner(t)
	records := [][]byte{codec.Encode(reference.getRecordOrZero())}
	for _, request := range requests {
		_, err := reference.Execute(request)
		require.NoError(t, err)
		records = append(records, codec.Encode(reference.getRecordOrZero()))
	}
	for operationCount, signedCount := 0, 0; signedCount < len(requests); operationCount++ {
		for seed := range uint64(20) {
			fs, signer := createSigner(t)
			fs.FailAfter(operationCount)
			for signedCount = 0; signedCount < len(requests); signedCount++ {
				if _, err := signer.Execute(requests[signedCount]); err != nil {
					require.ErrorIs(t, err, memfs.ErrInjected)
					break
				}
			}
			fs.Crash(seed * uint64(operationCount+1))
			recovered := openSigner(t, fs)
			require.NoError(t, recovered.Defect(), "a torn write must not need a fence")
			require.Contains(t, records[signedCount:min(signedCount+2, len(records))], codec.Encode(recovered.getRecordOrZero()))
			for _, request := range requests[signedCount:] {
				_, err := recovered.Execute(request)
				require.NoError(t, err)
			}
		}
	}
}

// A block-level image keeps every file identity, so only the mark, or the name of the step file, shows what it lacks.
func TestImageFromBeforeAnyLaterBallotOfEitherHeightIsStale(t *testing.T) {
	fs, signer := createSigner(t)
	var images []*memfs.FS
	for index, request := range listOverlappingRequests() {
		_, err := signer.Execute(request)
		require.NoError(t, err)
		images = append(images, fs.CloneImage())
		currentMark, err := vfs.ReadFile(fs, markPath)
		require.NoError(t, err)
		for imageIndex, image := range images {
			withMark, withStepFile := image.CloneImage(), image.CloneImage()
			require.NoError(t, vfs.WriteFileAtomically(withMark, markPath, currentMark))
			require.NoError(t, vfs.WriteFileAtomically(withStepFile, signer.stepFile.getPath()+".new", nil))
			if imageIndex < index {
				require.NoError(t, withStepFile.Rename(signer.stepFile.getPath()+".new", signer.stepFile.getPath()))
			}
			for _, restored := range []*memfs.FS{withMark, withStepFile} {
				require.Equal(t, imageIndex < index, openSigner(t, restored).Record().IsStale, "image %d after request %d", imageIndex, index)
			}
		}
	}
}

func TestImportThatLacksAnEarlyBallotDoesNotReplaceTheRecord(t *testing.T) {
	_, earlier := createSigner(t)
	require.NoError(t, signBallot(earlier, newOverlapBallot(5, 0, protocol.VotePrecommit, 1)))
	_, signer, early := createEarlyVoter(t)
	exported := signer.ExportRecord()
	require.NoError(t, signer.MarkStale())
	require.NoError(t, signer.ImportRecord(earlier.ExportRecord(), true))
	require.True(t, signer.Record().IsStale)

	require.NoError(t, earlier.ImportRecord(exported, false))
	require.True(t, earlier.Record().IsStale, "both have signed")
	require.NoError(t, signer.ImportRecord(exported, true))
	require.False(t, signer.Record().IsStale)
	require.Equal(t, []protocol.Ballot{early.Ballot}, signer.Record().EarlyBallots)
}

// The oracle is that of model/takeover.pml: at each height the steps ascend, and each prevote obeys the latest precommit.
func TestArbitraryRequestsAtOverlappingHeightsYieldOneCorrectValidator(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs, signer := createSigner(t)
		released := map[uint64][]protocol.Ballot{}
		executeRequest := func(request Request) {
			if _, err := signer.Execute(request); err != nil {
				return
			}
			ballot := request.ListBallots()[0]
			earlier := released[ballot.Height]
			if slices.Contains(earlier, ballot) {
				return
			}
			var lock *protocol.Ballot
			for _, signed := range earlier {
				require.Negative(t, signed.CompareStep(ballot))
				if signed.Type == protocol.VotePrecommit {
					lock = &signed
				}
			}
			require.True(t, lock == nil || ballot.Type != protocol.VotePrevote || lock.BlockHash == ballot.BlockHash)
			released[ballot.Height] = append(earlier, ballot)
		}
		blockNumbers := rapid.ByteRange(1, 2)
		t.Repeat(map[string]func(*rapid.T){
			"sign": func(t *rapid.T) {
				height := max(signer.Record().GetLastBallot().Height, 2) + rapid.SampledFrom([]uint64{1, 1, 1, 1, 0, 2}).Draw(t, "height") - 1
				ballot := newOverlapBallot(height, rapid.Uint32Max(2).Draw(t, "round"), protocol.VoteType(rapid.IntRange(1, 4).Draw(t, "type")), blockNumbers.Draw(t, "block"))
				executeRequest(Request{Ballots: []protocol.Ballot{ballot}, Lock: newLock(ballot, 3)})
			},
			"sign early": func(t *rapid.T) {
				height, voteType := signer.Record().GetLastBallot().Height+rapid.Uint64Max(2).Draw(t, "distance"), protocol.VoteType(rapid.IntRange(1, 2).Draw(t, "type"))
				executeRequest(Request{EarlyBallots: []EarlyBallot{newEarlyBallot(height, voteType, blockNumbers.Draw(t, "parent"), blockNumbers.Draw(t, "child"))}})
			},
			"restart": func(t *rapid.T) {
				fs.Crash(rapid.Uint64().Draw(t, "seed"))
				signer = openSigner(t, fs)
				require.NoError(t, signer.Defect())
			},
		})
	})
}
