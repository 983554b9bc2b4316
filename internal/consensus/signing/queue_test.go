package signing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

func newBallot(round uint32, voteType protocol.VoteType) protocol.Ballot {
	return protocol.Ballot{Version: 1, Height: 5, Round: round, Type: voteType}
}

func takeRequest(t *testing.T, q *Queue) signer.Request {
	t.Helper()
	request, found := q.TakeRequest(0, 0)
	require.True(t, found)
	return request
}

func TestBallotsBehindARequestShareTheNextOne(t *testing.T) {
	q := NewQueue(signer.State{HasRecord: true})
	q.AddEntry(Entry{Ballot: newBallot(0, protocol.VoteProposal)})
	takeRequest(t, q)
	lock := &protocol.Certificate{Ballot: newBallot(0, protocol.VotePrevote)}
	q.AddEntry(Entry{Ballot: newBallot(0, protocol.VotePrecommit), Lock: lock})
	for round := range uint32(100) {
		q.AddEntry(Entry{Ballot: newBallot(round, protocol.VoteTimeout)})
		q.AddEntry(Entry{Ballot: newBallot(round+1, protocol.VotePrevote)})
	}
	_, found := q.TakeRequest(0, 0)
	require.False(t, found, "two requests are in flight")

	signed, _ := q.HandleReply(0, signer.Reply{Signatures: []protocol.Signature{{1}}})
	require.Equal(t, []Entry{{Ballot: newBallot(0, protocol.VoteProposal), Signature: protocol.Signature{1}}}, signed)
	expected := []protocol.Ballot{newBallot(0, protocol.VotePrecommit), newBallot(99, protocol.VoteTimeout), newBallot(100, protocol.VotePrevote)}
	require.Equal(t, signer.Request{Ballots: expected, Lock: lock}, takeRequest(t, q))
}

func TestUnansweredRequestIsRepeatedUnchanged(t *testing.T) {
	q := NewQueue(signer.State{HasRecord: true})
	q.AddEntry(Entry{Ballot: newBallot(0, protocol.VotePrevote)})
	expected := takeRequest(t, q)
	q.HandleUnavailable(0, signer.ErrUnavailable)
	q.AddEntry(Entry{Ballot: newBallot(1, protocol.VotePrevote)})
	_, found := q.TakeRequest(RetryInterval-1, 0)
	require.False(t, found)
	actual, _ := q.TakeRequest(RetryInterval, 0)
	require.Equal(t, expected, actual)
	require.ErrorIs(t, q.GetUnavailableError(), signer.ErrUnavailable)
}

func TestEarlierReplyDoesNotUndoAWaitingFence(t *testing.T) {
	q := NewQueue(signer.State{HasRecord: true})
	q.MarkStale()
	require.True(t, q.GetState().IsStale)
	stale := q.GetState()
	takeRequest(t, q)
	q.SetFence(7)
	q.HandleReply(0, signer.Reply{State: stale})
	require.Equal(t, signer.State{HasRecord: true, Record: signer.Record{FenceHeight: 7}}, q.GetState())
	require.Equal(t, signer.Request{Fence: new(uint64(7))}, takeRequest(t, q))
	require.False(t, q.IsFenceDurable())
	q.HandleReply(0, signer.Reply{State: q.GetState()})
	require.True(t, q.IsFenceDurable())
}

func TestStaleFlagAfterAWaitingFenceIsKept(t *testing.T) {
	q := NewQueue(signer.State{HasRecord: true, IsUnconfirmedCopy: true})
	q.SetFence(0)
	q.MarkStale()
	require.True(t, signer.State{}.ApplyFence(takeRequest(t, q)).IsStale)
}
