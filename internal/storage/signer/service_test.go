package signer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func TestRequestTakesOneSyncAndItsRepetitionNone(t *testing.T) {
	fs, signer := createSigner(t)
	precommit := newBallot(5, 0, protocol.VotePrecommit, 1)
	request := Request{Ballots: []protocol.Ballot{precommit, newBallot(5, 0, protocol.VoteTimeout, 0), newBallot(5, 1, protocol.VotePrevote, 1)}, Lock: newLock(precommit, 3)}
	syncCount := fs.SyncCount()
	reply, err := signer.Execute(request)
	require.NoError(t, err)
	for index, ballot := range request.Ballots {
		require.True(t, testKey.PublicKey().Verify(ballot.ComputeDigest(testGenesis), reply.Signatures[index]))
	}
	require.Equal(t, reply.State, openSigner(t, fs.CloneDurable()).GetState())

	repeated, err := signer.Execute(request)
	require.NoError(t, err)
	require.Equal(t, reply, repeated)
	require.Equal(t, syncCount+1, fs.SyncCount())
}

func TestRefusedRequestStoresAndSignsNothing(t *testing.T) {
	next := newBallot(5, 1, protocol.VotePrevote, 1)
	for expected, request := range map[string]Request{
		ErrConflict.Error():    {Ballots: []protocol.Ballot{next, newBallot(5, 1, protocol.VotePrevote, 2)}},
		ErrRegression.Error():  {Ballots: []protocol.Ballot{next, newBallot(5, 0, protocol.VoteTimeout, 0)}},
		ErrMissingLock.Error(): {Ballots: []protocol.Ballot{next, newBallot(5, 1, protocol.VotePrecommit, 1)}},
		"expected one height":  {Ballots: []protocol.Ballot{next, newPrevote(6)}},
		"through height 5":     {Ballots: []protocol.Ballot{next}, Fence: new(uint64(5))},
		"corrupt or stale":     {Ballots: []protocol.Ballot{next}, MarksStale: true},
	} {
		fs, signer := createSigner(t)
		require.NoError(t, signBallot(signer, newPrevote(5)))
		state, operationCount := signer.GetState(), fs.OperationCount()
		reply, err := signer.Execute(request)
		require.ErrorContains(t, err, expected)
		require.Zero(t, reply)
		require.Equal(t, state, signer.GetState())
		require.Equal(t, operationCount, fs.OperationCount())
	}
}
