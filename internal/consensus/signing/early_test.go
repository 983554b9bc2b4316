package signing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

func newVoteEntry(height uint64, round uint32, voteType protocol.VoteType, blockNumber byte) Entry {
	entry := Entry{Ballot: protocol.Ballot{Version: protocol.FirstOverlapVersion, Height: height, Round: round, Type: voteType, BlockHash: protocol.Hash{blockNumber}}}
	if voteType == protocol.VotePrecommit {
		entry.Lock = &protocol.Certificate{Ballot: entry.Ballot}
	}
	return entry
}

// createQueueWithEarlyPrevote returns a Queue whose signer is locked on block 1 at height 5, and the waiting prevote of its child.
func createQueueWithEarlyPrevote() (*Queue, Entry) {
	q := NewQueue(signer.State{HasRecord: true, Record: signer.Record{Lock: newVoteEntry(5, 0, protocol.VotePrecommit, 1).Lock}})
	early := newVoteEntry(6, 0, protocol.VotePrevote, 3)
	early.Early = &protocol.Header{Height: 6, ParentHash: protocol.Hash{1}}
	q.AddEntry(early)
	return q, early
}

func TestEarlyPrevoteAndPrevoteOfItsParentShareARequest(t *testing.T) {
	q, early := createQueueWithEarlyPrevote()
	parent := newVoteEntry(5, 1, protocol.VotePrevote, 1)
	q.AddEntry(parent)
	last, _ := q.FindLastWaiting()
	require.Equal(t, parent.Ballot, last)
	expected := signer.Request{Ballots: []protocol.Ballot{parent.Ballot}, EarlyBallots: []signer.EarlyBallot{{Ballot: early.Ballot, Header: *early.Early}}}
	require.Equal(t, expected, takeRequest(t, q))
	require.True(t, q.HasBallotAt(6))
	signed, _ := q.HandleReply(0, signer.Reply{Signatures: []protocol.Signature{{1}, {2}}})
	parent.Signature, early.Signature = protocol.Signature{1}, protocol.Signature{2}
	require.Equal(t, []Entry{parent, early}, signed)
}

func TestWaitingEarlyPrevoteBecomesOrdinaryAfterTheCommit(t *testing.T) {
	q, early := createQueueWithEarlyPrevote()
	precommit := newVoteEntry(6, 0, protocol.VotePrecommit, 3)
	q.AddEntry(precommit)
	require.Equal(t, signer.Request{Ballots: []protocol.Ballot{early.Ballot, precommit.Ballot}, Lock: precommit.Lock}, takeRequest(t, q))
}

func TestEarlyPrevoteIsDroppedWithThePrecommitOfItsParent(t *testing.T) {
	q, _ := createQueueWithEarlyPrevote()
	precommit := newVoteEntry(5, 1, protocol.VotePrecommit, 2)
	q.AddEntry(precommit)
	require.Equal(t, signer.Request{Ballots: []protocol.Ballot{precommit.Ballot}, Lock: precommit.Lock}, takeRequest(t, q))
	require.False(t, q.HasBallotAt(6))
}
