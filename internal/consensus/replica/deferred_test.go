package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/consensus/segments"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

func TestMessagesAreEarlyUntilAComponentCanTakeThem(t *testing.T) {
	const height, round = 10, 1
	newVote := func(height uint64, round uint32) protocol.Vote {
		return protocol.Vote{Ballot: protocol.Ballot{Height: height, Round: round}}
	}
	for _, message := range []wire.Message{
		wire.Vote{Vote: newVote(11, 0)}, wire.Proposal{Vote: newVote(10, 2)}, wire.Outline{Height: 11},
	} {
		require.True(t, isEarly(message, height, round), "%+v", message)
	}
	for _, message := range []wire.Message{
		wire.Vote{Vote: newVote(10, 9)}, wire.Proposal{Vote: newVote(9, 2)}, wire.Outline{Height: 10, Round: 1},
		wire.Status{Height: 99},
	} {
		require.False(t, isEarly(message, height, round), "%+v", message)
	}
}

func TestOnePeerCannotOccupyTheDeferredCapacity(t *testing.T) {
	faulty, correct := &peers.Peer{}, &peers.Peer{}
	deferred := newDeferredMessages(func() []*peers.Peer { return []*peers.Peer{correct, faulty} })
	shard := wire.Shard{Shard: &broadcast.Shard{Data: make([]byte, broadcast.MaxSegmentSize)}}
	for _, sender := range append(slices.Repeat([]*peers.Peer{faulty}, maxDeferredMessages), correct, faulty) {
		deferred.addMessage(sender, shard)
	}
	require.LessOrEqual(t, deferred.totalBulkSize, maxDeferredBulkSize)

	replayedCounts := map[*peers.Peer]int{}
	deferred.replayMessages(func(sender *peers.Peer, _ wire.Message) { replayedCounts[sender]++ })
	require.Equal(t, 1, replayedCounts[correct])
	require.Equal(t, maxDeferredBulkSize/broadcast.MaxSegmentSize-1, replayedCounts[faulty])
	require.Zero(t, deferred.totalBulkSize)
}

func TestShardsOfAWholeBlockAreDeferredBesideItsProposal(t *testing.T) {
	sender := &peers.Peer{}
	deferred := newDeferredMessages(func() []*peers.Peer { return []*peers.Peer{sender} })
	messages := []wire.Message{wire.Proposal{}}
	for sequence := range uint16(1 + broadcast.MaxSegments) {
		messages = append(messages, wire.Shard{Shard: &broadcast.Shard{Header: broadcast.SegmentHeader{Sequence: sequence}}})
	}
	for _, message := range messages {
		deferred.addMessage(sender, message)
	}
	var replayed []wire.Message
	deferred.replayMessages(func(_ *peers.Peer, message wire.Message) { replayed = append(replayed, message) })
	require.Equal(t, slices.Delete(messages, 1, 2), replayed)
}

func TestOwnEarlyBatchReachesOwnBlock(t *testing.T) {
	n := consensustest.NewNode(t)
	shared := dissemination.Config{Key: n.GetKey("v0")}
	r := &Replica{environment: fixedClock{}, table: n.Table, deferred: newDeferredMessages(n.Table.ListPeers), assembler: dissemination.NewAssembler(shared, nil)}
	r.plane = segments.NewPlane(segments.Config{Config: shared, Assembler: r.assembler})
	beginHeight := func() {
		n.BeginHeight()
		r.heightState = &heightState{current: n.Current, next: n.Next, machine: n.Machine}
		r.assembler.BeginHeight(n.Current, n.Machine, r.plane)
		r.plane.BeginHeight(0, dissemination.Height{Parent: n.Chain.Head(), Current: n.Current, Next: n.Next, State: n.Machine})
		r.deferred.replayMessages(r.handleWhileRunning)
	}
	beginHeight()
	transaction := n.SignTransfer(1)
	r.sendMessage(wire.Forward{Height: r.next.Height() + 1, IsLast: true, Transactions: sigverify.AttachHints(transaction)}, n.Table.Self().Key())
	require.Zero(t, r.deferred.totalBulkSize, "sendMessage entered a handler")
	r.handleQueuedMessages()
	require.Positive(t, r.deferred.totalBulkSize)
	beginHeight()
	require.Zero(t, r.deferred.totalBulkSize)

	beginHeight()
	encoding := r.plane.CloseBlock(0, 0, n.WallTimeMs())[0].(effect.Run)
	require.NoError(t, encoding.Work())
	encoding.Done(0)
	require.Equal(t, effect.Prefetch{Transactions: protocol.Transactions{transaction}}, r.plane.AdvanceReceiving(0, false)[0])
}

// fixedClock is an Environment of which only Now may be called.
type fixedClock struct{ Environment }

func (fixedClock) Now() time.Duration { return 0 }

func TestNewSessionDiscardsTheEarlyMessagesOfItsPeer(t *testing.T) {
	f := newFixture(t)
	f.answerHandshake("v1", "v2")
	for _, name := range []string{"v1", "v2"} {
		f.receiveMessage(name, wire.Vote{Vote: protocol.Vote{Ballot: protocol.Ballot{Height: 42, Type: protocol.VotePrecommit}}})
	}
	f.replica.HandlePeerChange(f.getKey("v1"), false)
	f.answerHandshake("v1")
	var senders []protocol.PublicKey
	f.replica.deferred.replayMessages(func(sender *peers.Peer, _ wire.Message) { senders = append(senders, sender.Key()) })
	require.Equal(t, []protocol.PublicKey{f.getKey("v2")}, senders)
}
