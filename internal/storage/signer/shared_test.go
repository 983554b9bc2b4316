package signer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

var primary, standby = Process{Node: "primary", ID: 1}, Process{Node: "standby", ID: 2}

// acquireEpoch returns a request that sender may fill with ballots or a fence.
func acquireEpoch(t *testing.T, shared *Shared, sender Process) (Request, State) {
	t.Helper()
	state := shared.GetState()
	reply, err := shared.Execute(Request{Sender: sender, Nonce: state.Nonce, Grant: &Grant{Epoch: state.Epoch}})
	require.NoError(t, err)
	require.Equal(t, sender, reply.State.Holder)
	return Request{Sender: sender, Nonce: state.Nonce, Epoch: reply.State.Epoch}, reply.State
}

func executeBallot(service Service, request Request, ballot protocol.Ballot) error {
	request.Ballots, request.Lock = []protocol.Ballot{ballot}, newLock(ballot, 3)
	_, err := service.Execute(request)
	return err
}

func TestPrevoteAgainstTheLockNeedsALaterCertificateOrAFork(t *testing.T) {
	locked, sibling, other := protocol.Header{Height: 5}, protocol.Header{Height: 5, TimeMs: 1}, protocol.Header{Height: 5, ParentHash: protocol.Hash{1}}
	for name, test := range map[string]struct {
		prevoted protocol.Header
		unlock   Unlock
		expected error
	}{
		"locked block":           {prevoted: locked},
		"no reason":              {prevoted: sibling, expected: ErrLocked},
		"round of the lock":      {prevoted: sibling, unlock: Unlock{CertifiedRound: 1}, expected: ErrLocked},
		"later round":            {prevoted: sibling, unlock: Unlock{CertifiedRound: 2}},
		"fork":                   {prevoted: other, unlock: Unlock{Fork: &Fork{locked, other}}},
		"same parent":            {prevoted: sibling, unlock: Unlock{Fork: &Fork{locked, sibling}}, expected: ErrLocked},
		"another locked block":   {prevoted: other, unlock: Unlock{Fork: &Fork{sibling, other}}, expected: ErrLocked},
		"another prevoted block": {prevoted: sibling, unlock: Unlock{Fork: &Fork{locked, other}}, expected: ErrLocked},
	} {
		fs, signer := createSigner(t)
		require.NoError(t, executeBallot(signer, Request{}, protocol.Ballot{Version: 1, Height: 5, Round: 1, Type: protocol.VotePrecommit, BlockHash: locked.ComputeHash()}))
		restarted := openSigner(t, fs.CloneDurable())
		prevote := protocol.Ballot{Version: 1, Height: 5, Round: 3, Type: protocol.VotePrevote, BlockHash: test.prevoted.ComputeHash()}
		require.ErrorIs(t, executeBallot(restarted, Request{Unlock: test.unlock}, prevote), test.expected, name)
		require.NoError(t, executeBallot(restarted, Request{}, newPrevote(6)), name)
	}
}

func TestGrantReturnsTheLockAndRevokesTheHolder(t *testing.T) {
	_, signer := createSigner(t)
	shared := NewShared(signer, 0)
	require.ErrorIs(t, executeBallot(shared, Request{Nonce: shared.GetState().Nonce}, newPrevote(5)), ErrRevoked)
	first, _ := acquireEpoch(t, shared, primary)
	precommit := newBallot(5, 0, protocol.VotePrecommit, 1)
	require.NoError(t, executeBallot(shared, first, precommit))

	second, state := acquireEpoch(t, shared, standby)
	require.Equal(t, Record{Ballots: []protocol.Ballot{precommit}, Lock: newLock(precommit, 3)}, state.Record)
	require.ErrorIs(t, executeBallot(shared, first, newPrevote(6)), ErrRevoked)
	require.ErrorIs(t, executeBallot(shared, second, newBallot(5, 1, protocol.VotePrevote, 2)), ErrLocked)

	// A request of the primary's first epoch arrives during its second.
	acquireEpoch(t, shared, primary)
	require.ErrorIs(t, executeBallot(shared, first, newPrevote(6)), ErrRevoked)
}

func TestGrantIsARepeatableCompareAndSwap(t *testing.T) {
	_, signer := createSigner(t)
	shared := NewShared(signer, 7)
	heartbeat, state := acquireEpoch(t, shared, primary)
	takeover := Request{Sender: standby, Nonce: state.Nonce, Grant: &Grant{Epoch: state.Epoch, RequestCount: new(state.GetHolderRequestCount())}}
	heartbeat.Note = []byte("height 5")
	_, err := shared.Execute(heartbeat)
	require.NoError(t, err)
	reply, err := shared.Execute(takeover)
	require.ErrorIs(t, err, ErrGrantRefused)
	require.Equal(t, []NodeStatus{{primary, 2, heartbeat.Note}, {standby, 1, nil}}, reply.State.Nodes)

	takeover.Grant.RequestCount = new(reply.State.GetHolderRequestCount())
	for range 2 {
		reply, err = shared.Execute(takeover)
		require.NoError(t, err)
		require.Equal(t, uint64(2), reply.State.Epoch)
	}
	acquireEpoch(t, shared, primary)
	_, err = shared.Execute(takeover)
	require.ErrorIs(t, err, ErrGrantRefused)
}

func TestFenceOfAnEarlierHandshakeIsRefused(t *testing.T) {
	fs, signer := createSigner(t)
	shared := NewShared(signer, 10)
	fence, _ := acquireEpoch(t, shared, primary)
	fence.Fence = new(uint64(3))
	_, err := shared.Execute(Request{MarksStale: true})
	require.NoError(t, err)
	for _, service := range []*Shared{shared, NewShared(openSigner(t, fs.CloneDurable()), 20)} {
		current, _ := acquireEpoch(t, service, primary)
		fence.Epoch = current.Epoch
		reply, err := service.Execute(fence)
		require.ErrorIs(t, err, ErrOutdatedNonce)
		require.True(t, reply.State.IsStale)

		current.Fence = new(uint64(9))
		reply, err = service.Execute(current)
		require.NoError(t, err)
		require.Equal(t, Record{FenceHeight: 9}, reply.State.Record)
	}
}
