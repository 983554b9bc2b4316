package replica

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/signing"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// holdPrevote returns the block that v0 has proposed. Its prevote, which follows those of prevoters, is in flight.
func (f *fixture) holdPrevote(prevoters ...string) protocol.Hash {
	f.holdsRequests = true
	f.answerHandshake("v1", "v2")
	f.runFor(500 * time.Millisecond)
	blockHash := f.requests[0].Ballots[0].BlockHash
	f.receiveVotes(protocol.VotePrevote, 0, blockHash, prevoters...)
	f.heldRequest(nil)
	f.runFor(time.Millisecond)
	require.Equal(f.t, []string{"proposal 0"}, f.events)
	require.Equal(f.t, protocol.VotePrevote, f.requests[1].Ballots[0].Type)
	return blockHash
}

func (f *fixture) failRounds(firstRound, lastRound int) {
	for round := firstRound; round <= lastRound; round++ {
		f.receiveVotes(protocol.VoteTimeout, round, protocol.Hash{}, "v1", "v2", "v3")
	}
}

func TestReplicaAnswersPeersWhileARequestIsInFlight(t *testing.T) {
	f := newFixture(t)
	f.holdPrevote()
	f.receiveMessage("v3", wire.Hello{Nonce: 7})
	require.Contains(t, f.sent, wire.HelloReply{Nonce: 7})
	f.releaseRequests()
	require.Equal(t, []string{"proposal 0", "prevote 0"}, f.events)
}

func TestPrevoteThatCompletesTheCertificateSharesItsRequest(t *testing.T) {
	f := newFixture(t)
	f.holdPrevote("v1", "v2")
	syncCount := f.disk.SyncCount()
	f.releaseRequests()
	require.Equal(t, []string{"proposal 0", "prevote 0", "precommit 0"}, f.events)
	require.Equal(t, syncCount+1, f.disk.SyncCount())
	_, err := f.signer.Record().Lock.Verify(f.node.Genesis, f.node.Current.Validators())
	require.NoError(t, err)
}

func TestPrecommitInFlightLocksTheLeaderlessRound(t *testing.T) {
	f := newFixture(t)
	blockHash := f.holdPrevote("v1", "v2")
	f.failRounds(0, 1)
	f.runFor(500 * time.Millisecond)
	f.releaseRequests()
	f.runFor(500 * time.Millisecond)
	for _, request := range f.requests {
		for _, ballot := range request.Ballots {
			require.True(t, ballot.Type == protocol.VoteTimeout || ballot.BlockHash == blockHash, "%+v ignores the lock", ballot)
		}
	}
	require.Contains(t, f.events, "prevote 2")
}

func TestTimeoutCarriesALockWhosePrevoteReturnedManyRoundsLater(t *testing.T) {
	f := newFixture(t)
	blockHash := f.holdPrevote("v1", "v2")
	f.failRounds(0, 9)
	f.releaseRequests()
	require.Equal(t, []string{"proposal 0", "prevote 0", "precommit 0", "timeout 9"}, f.events)
	index := slices.IndexFunc(f.sent, func(message wire.Message) bool {
		vote, _ := message.(wire.Vote)
		return vote.Vote.Type == protocol.VoteTimeout
	})
	require.Equal(t, blockHash, f.sent[index].(wire.Vote).Certificate.BlockHash)
}

func TestVotesThatReturnAfterTheCommitAreStillSent(t *testing.T) {
	f := newFixture(t)
	blockHash := f.holdPrevote()
	f.receiveVotes(protocol.VotePrevote, 0, blockHash, "v1", "v2", "v3")
	f.receiveVotes(protocol.VotePrecommit, 0, blockHash, "v1", "v2", "v3")
	f.releaseRequests()
	require.Equal(t, []string{"proposal 0", "decision", "commit of 0", "prevote 0", "precommit 0"}, f.events)
	require.Len(t, f.requests, 3)
}

func TestProposalOfAnEndedRoundIsNotSent(t *testing.T) {
	f := newFixture(t)
	f.holdsRequests = true
	f.answerHandshake("v1", "v2")
	f.runFor(500 * time.Millisecond)
	f.failRounds(0, 0)
	f.releaseRequests()
	require.Equal(t, []string{"timeout 0"}, f.events)
}

func TestVoteInFlightIsWithheldOnceTheRecordProvesStale(t *testing.T) {
	f := newFixture(t)
	f.holdPrevote()
	f.receiveMessage("v3", wire.HelloReply{LastVote: new(f.node.SignVote("v0", protocol.VotePrevote, 0, protocol.Hash{1}))})
	f.releaseRequests()
	require.Equal(t, []string{"proposal 0"}, f.events)
	require.EqualValues(t, 2, f.openSigner(f.disk.CloneDurable()).Record().FenceHeight)
}

func TestHandshakeReplyShowsAFenceThatIsInFlight(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.signer.MarkStale())
	f.restartProcess()
	f.holdsRequests = true
	f.answerHandshake("v1", "v2", "v3")
	f.receiveMessage("v3", wire.Hello{Nonce: 7})
	require.Contains(t, f.sent, wire.HelloReply{Nonce: 7, Height: 1})
	require.Zero(t, f.signer.Record().FenceHeight)
}

func TestCommitWaitsUntilTheStaleFlagIsDurable(t *testing.T) {
	f := newFixture(t)
	f.answerHandshake("v1", "v2")
	f.holdsRequests = true
	f.receiveBlockWithOwnPrecommit()
	require.Zero(t, f.node.Chain.Log().Height())
	f.releaseRequests()
	require.EqualValues(t, 1, f.node.Chain.Log().Height())
}

func TestReplicaFollowsWithoutVotingWhileTheSignerIsUnavailable(t *testing.T) {
	f := newFixture(t)
	blockHash := f.holdPrevote()
	f.heldRequest(signer.ErrUnavailable)
	f.receiveVotes(protocol.VotePrecommit, 0, blockHash, "v1", "v2", "v3")
	require.NoError(t, f.failure)
	require.Equal(t, []string{"proposal 0", "decision", "commit of 0"}, f.events)
	require.Equal(t, nodeinfo.ModeFenced, f.availability.Mode)
	require.Zero(t, f.replica.table.Self().Status().ProposeUntil)

	f.runFor(signing.RetryInterval)
	require.Equal(t, f.requests[1], f.requests[2])
	f.releaseRequests()
	require.Equal(t, nodeinfo.ModeVoting, f.availability.Mode)
	require.NotZero(t, f.replica.table.Self().Status().ProposeUntil)
}

func TestRestartSendsTheVotesWhoseReplyWasLost(t *testing.T) {
	f := newFixture(t)
	f.holdPrevote("v1", "v2")
	f.heldRequest(signer.ErrUnavailable)
	f.restartProcess()
	f.answerHandshake("v1", "v2")
	require.Equal(t, []string{"prevote 0", "precommit 0"}, f.events)
}

// The signer puts the prevote's signature into the lock at the request's index, so another index would corrupt the stored lock.
func TestLateVotesNameTheValidatorIndexOfTheirOwnHeight(t *testing.T) {
	f := newFixture(t)
	f.holdsRequests = true
	f.answerHandshake("v1", "v2")
	f.runFor(500 * time.Millisecond)
	blockHash := f.requests[0].Ballots[0].BlockHash
	f.receiveVotes(protocol.VotePrevote, 0, blockHash, "v1", "v2", "v3")
	f.receiveVotes(protocol.VotePrecommit, 0, blockHash, "v1", "v2", "v3")
	require.EqualValues(t, 2, f.replica.current.Height())
	remaining, err := protocol.NewValidatorSet([]protocol.Validator{f.node.Current.Validators().At(1)})
	require.NoError(t, err)
	f.replica.current = f.replica.table.NewView(2, remaining)
	f.heldRequest(nil)
	require.Len(t, f.requests[1].Ballots, 2)
	require.EqualValues(t, 1, f.requests[1].Ballots[0].Height)
	require.Equal(t, f.node.GetIndex("v0"), f.requests[1].ValidatorIndex)
}

func TestDiskErrorOfARequestWithOnlyEarlyBallotsIsReported(t *testing.T) {
	f := newFixture(t)
	early := signer.EarlyBallot{Ballot: protocol.Ballot{Version: protocol.FirstOverlapVersion, Height: 2, Type: protocol.VotePrevote}}
	f.replica.handleSignerReply(signer.Request{EarlyBallots: []signer.EarlyBallot{early}}, signer.Reply{}, syscall.ENOSPC)
	require.ErrorIs(t, f.failure, syscall.ENOSPC)
	require.ErrorContains(t, f.failure, "sign the prevote of height 2, round 0")
}
