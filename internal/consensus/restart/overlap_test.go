package restart

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

const overlapHead = 4

// overlapGuard is the Guard of validator 0 at head overlapHead, in protocol version 6.
type overlapGuard struct {
	*Guard
	*script
	state   signer.State
	version protocol.Version
}

func newOverlapGuard(t *testing.T, state signer.State) *overlapGuard {
	g := &overlapGuard{script: newScript(t), state: state, version: protocol.FirstOverlapVersion}
	g.table = peers.NewTable(g.keys[0], 1, nil, g.script)
	g.Guard = NewGuard(Config{Key: g.keys[0], GetSignerState: func() signer.State { return g.state }, GetVersion: func() protocol.Version { return g.version }})
	return g
}

func (g *overlapGuard) newView(height uint64) *peers.View {
	return g.table.NewView(height, g.validators)
}

// completeHandshake gives the Guard reply from each peer, and returns the effects of the first.
func (g *overlapGuard) completeHandshake(reply wire.HelloReply) (first effect.List) {
	reply.Height = overlapHead
	first = g.HandleHelloReply(0, g.keys[1], reply)
	for _, key := range g.keys[2:] {
		g.HandleHelloReply(0, key, reply)
	}
	for _, requested := range g.Advance(0, g.newView(overlapHead+2), nil) {
		if fence, isFence := requested.(SetFence); isFence {
			g.state = g.state.ApplyFence(signer.Request{Fence: &fence.Height})
		}
	}
	require.True(g.t, g.IsComplete())
	return first
}

func signVote(height uint64, round uint32, voteType protocol.VoteType) *protocol.Vote {
	ballot := protocol.Ballot{Version: protocol.FirstOverlapVersion, Height: height, Round: round, Type: voteType, BlockHash: protocol.Hash{byte(height)}}
	return &protocol.Vote{Ballot: ballot, Signature: deriveKey(0).Sign(ballot.ComputeDigest(protocol.Hash{}))}
}

// newEarlyVoterState has a precommit at the child of overlapHead, and an early prevote after it.
func newEarlyVoterState() signer.State {
	return signer.State{HasRecord: true, Record: signer.Record{
		Ballots: []protocol.Ballot{signVote(5, 0, protocol.VotePrecommit).Ballot}, Lock: &protocol.Certificate{Ballot: signVote(5, 0, protocol.VotePrevote).Ballot},
		EarlyBallots: []protocol.Ballot{signVote(6, 0, protocol.VotePrevote).Ballot}, EarlyHeader: &protocol.Header{Height: 6},
	}}
}

func getReply(effects effect.List) wire.HelloReply {
	return effects[0].(effect.Send).Message.(wire.HelloReply)
}

func TestEarlyVoterResumesBothHeights(t *testing.T) {
	state := newEarlyVoterState()
	g := newOverlapGuard(t, state)
	require.EqualValues(t, overlapHead, getReply(g.HandleHello(g.keys[1], wire.Hello{}, 0)).Height, "an early ballot proves no commit")
	g.completeHandshake(wire.HelloReply{})
	require.True(t, g.CanSign(g.newView(5)))
	require.Equal(t, Resumption{Last: &state.Ballots[0], Lock: state.Lock, Votes: state.Ballots}, g.PlanResumption(5))
	require.Equal(t, Resumption{Last: &state.EarlyBallots[0], Votes: state.EarlyBallots, EarlyHeader: state.EarlyHeader}, g.PlanResumption(6))

	g.version++
	require.Equal(t, Resumption{Last: &state.EarlyBallots[0], Votes: []protocol.Ballot{}, EarlyHeader: state.EarlyHeader}, g.PlanResumption(6))
}

func TestNoEarlyBallotIsSignedWhereAnEarlierProcessMayHaveOne(t *testing.T) {
	for name, state := range map[string]signer.State{"intact": newEarlyVoterState(), "wiped": {}} {
		g := newOverlapGuard(t, state)
		require.False(t, g.CanSignEarly(g.newView(overlapHead+4)), name)
		g.completeHandshake(wire.HelloReply{})
		require.False(t, g.CanSignEarly(g.newView(overlapHead+3)), name)
		require.True(t, g.CanSignEarly(g.newView(overlapHead+4)), name)
	}
}

func TestFirstRoundAfterTheFenceCountsAsPrevoted(t *testing.T) {
	g := newOverlapGuard(t, signer.State{})
	g.completeHandshake(wire.HelloReply{})
	require.False(t, g.CanSign(g.newView(overlapHead+2)))
	require.True(t, g.CanSign(g.newView(overlapHead+3)))
	resumption := g.PlanResumption(overlapHead + 3)
	require.Zero(t, resumption.Last.CompareStep(signVote(overlapHead+3, 0, protocol.VotePrevote).Ballot))
	require.Empty(t, resumption.Votes)
	require.Zero(t, g.PlanResumption(overlapHead+4))
}

func TestOnlyAnEarlyStepAboveTheBoundIsNoDuplicateKey(t *testing.T) {
	for vote, isDuplicate := range map[*protocol.Vote]bool{
		signVote(overlapHead+3, 0, protocol.VoteProposal):  false,
		signVote(overlapHead+3, 0, protocol.VotePrevote):   false,
		signVote(overlapHead+3, 0, protocol.VotePrecommit): true,
		signVote(overlapHead+3, 1, protocol.VotePrevote):   true,
		signVote(overlapHead+4, 0, protocol.VotePrevote):   true,
	} {
		g := newOverlapGuard(t, signer.State{HasRecord: true})
		g.completeHandshake(wire.HelloReply{})
		if verdict := g.HandleOwnBallot(vote.Ballot)[0]; isDuplicate {
			require.Equal(t, nodeinfo.ModeDuplicateKey, verdict.(effect.Halt).Mode, "%+v", vote.Ballot)
		} else {
			require.Equal(t, MarkStale{}, verdict, "%+v", vote.Ballot)
		}
	}
}

func TestReplyRevealsALockThatFollowedAnEarlyPrevote(t *testing.T) {
	peer, restored := newOverlapGuard(t, signer.State{HasRecord: true}), newOverlapGuard(t, newEarlyVoterState())
	for _, vote := range []*protocol.Vote{signVote(5, 0, protocol.VotePrecommit), signVote(6, 0, protocol.VotePrevote), signVote(5, 1, protocol.VotePrecommit)} {
		peer.RecordVote(peer.keys[1], *vote)
	}
	require.Contains(t, restored.completeHandshake(getReply(peer.HandleHello(peer.keys[1], wire.Hello{}, overlapHead))), MarkStale{})

	peer.RecordVote(peer.keys[1], *signVote(6, 0, protocol.VotePrecommit))
	require.Equal(t, wire.KindHelloReply, getReply(peer.HandleHello(peer.keys[1], wire.Hello{}, 5)).Kind())
}

func TestOverrideRequiresATimeoutAtBothHeights(t *testing.T) {
	g := newOverlapGuard(t, signer.State{HasRecord: true, WasOverridden: true, Record: signer.Record{IsOverridden: true}})
	g.completeHandshake(wire.HelloReply{LastVote: signVote(6, 0, protocol.VotePrevote), ParentVote: signVote(5, 2, protocol.VotePrecommit)})
	for height, expectedRound := range map[uint64]uint32{5: 2, 6: 0} {
		timeout, isRequired := g.FindRequiredTimeout(height, g.version)
		require.True(t, isRequired, "height %d", height)
		require.Equal(t, protocol.Ballot{Version: g.version, Height: height, Round: expectedRound, Type: protocol.VoteTimeout}, timeout)
	}
	_, isRequired := g.FindRequiredTimeout(7, g.version)
	require.False(t, isRequired)
}
