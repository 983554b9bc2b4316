package peers

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

// probedNode is at height 10 and has 1 s blocks. Keys 0 to 3 are the validators.
type probedNode struct {
	*Prober
	validators *protocol.ValidatorSet
	now        time.Duration
	// clockError is the local wall clock minus that of every peer.
	clockError  time.Duration
	peerRelease int
}

func deriveProbedKey(index int) protocol.PublicKey {
	return protocol.NewKeyFromSeed([protocol.SeedSize]byte{byte(index)}).PublicKey()
}

func newProbedNode(t *testing.T, selfIndex int, peerRelease uint16, peerIndexes ...int) *probedNode {
	var members []protocol.Validator
	for index := range 4 {
		members = append(members, protocol.Validator{PublicKey: deriveProbedKey(index), Power: 1, Operator: "operator"})
	}
	validators, err := protocol.NewValidatorSet(members)
	require.NoError(t, err)
	n, versions := &probedNode{validators: validators, now: time.Minute, peerRelease: int(peerRelease)}, []protocol.VersionDigest{{}}
	n.Prober = NewProber(NewTable(deriveProbedKey(selfIndex), 4, versions, n), math.MaxUint64)
	n.commitHeight(10)
	for _, index := range peerIndexes {
		n.table.HandleSession(deriveProbedKey(index), true)
		n.table.HandleStatus(n.now, n.getPeer(index), wire.Status{Height: 10, Release: peerRelease, Versions: versions})
	}
	return n
}

func (n *probedNode) GetPeerInfo(key protocol.PublicKey) (transport.PeerInfo, bool) {
	return transport.PeerInfo{ClockOffset: -n.clockError, Capabilities: wire.GetCapabilities(n.peerRelease)}, n.table.byKey[key].isConnected
}

func (n *probedNode) getPeer(index int) *Peer { return n.table.RegisterPeer(deriveProbedKey(index)) }

func (n *probedNode) commitHeight(height uint64) {
	n.table.BeginHeight(n.now, n.table.NewView(height+1, n.validators), n.table.NewView(height+2, n.validators))
	n.table.RecordProgress(n.now)
}

func (n *probedNode) sendProbe() (nonce uint64) {
	return n.Advance(n.now, time.Second)[0].(effect.Send).Message.(wire.Hello).Nonce
}

func (n *probedNode) receiveReplies(nonce, height uint64, peerIndexes ...int) {
	for _, index := range peerIndexes {
		n.HandleHelloReply(n.now, n.getPeer(index), wire.HelloReply{Nonce: nonce, Height: height})
	}
}

// getRemainingTime returns how long the node stays current. headAge is by the peers' clocks.
func (n *probedNode) getRemainingTime(headAge time.Duration) time.Duration {
	n.Advance(n.now, time.Second)
	availability, _ := n.ComputeAvailability(n.now, AvailabilityConditions{
		SigningMode: nodeinfo.ModeVoting, BlockInterval: time.Second, HeadAge: headAge + n.clockError, HasCommitted: true,
	})
	return max(0, availability.CurrentUntil-n.now)
}

func TestValidatorIsCurrentFromTheProbeThatAQuorumAnswers(t *testing.T) {
	n := newProbedNode(t, 0, 2, 1, 2, 3)
	nonce := n.sendProbe()
	n.now += time.Second
	n.receiveReplies(nonce, 10, 1, 1, 4)
	n.receiveReplies(nonce+1, 10, 2, 3)
	require.Zero(t, n.getRemainingTime(0), "repetitions, followers and unknown nonces do not count")
	n.receiveReplies(nonce, 11, 2)
	require.Zero(t, n.getRemainingTime(0), "a reply counts only from its height")
	n.commitHeight(11)
	require.Equal(t, 4*time.Second, n.getRemainingTime(0))
}

func TestValidatorCountsItselfOnlyFromTheHeightOfItsSigningRecord(t *testing.T) {
	n := newProbedNode(t, 0, 5, 1, 2, 3)
	n.SetOwnHeight(20)
	n.receiveReplies(n.sendProbe(), 10, 1, 2)
	require.Zero(t, n.getRemainingTime(0), "two lagging peers are no quorum")
	n.now += 2 * time.Second
	n.commitHeight(20)
	n.receiveReplies(n.sendProbe(), 10, 1, 2)
	require.Equal(t, 5*time.Second, n.getRemainingTime(0))
	n.SetOwnHeight(math.MaxUint64)
	require.Zero(t, n.getRemainingTime(0), "the proof relied on a stale record")
}

func TestOutgoingQuorumDoesNotProveTheHeadCurrent(t *testing.T) {
	n := newProbedNode(t, 0, 5, 1, 2, 4)
	successors, err := protocol.NewValidatorSet([]protocol.Validator{
		{PublicKey: deriveProbedKey(0), Power: 1, Operator: "operator"}, {PublicKey: deriveProbedKey(4), Power: 9, Operator: "operator"},
	})
	require.NoError(t, err)
	n.table.BeginHeight(n.now, n.table.current, n.table.NewView(12, successors))
	probe := n.Advance(n.now, time.Second)[0].(effect.Send)
	nonce := probe.Message.(wire.Hello).Nonce
	n.receiveReplies(nonce, 10, 1, 2)
	require.Zero(t, n.getRemainingTime(0), "validator 4 alone can commit height 12 and any later one")
	require.Contains(t, probe.Recipients, deriveProbedKey(4))
	n.receiveReplies(nonce, 10, 4)
	require.Equal(t, 5*time.Second, n.getRemainingTime(0))
}

func TestMessagesQueuedDuringAPauseProveNothing(t *testing.T) {
	for name, n := range map[string]*probedNode{
		"validator": newProbedNode(t, 0, 4, 1, 2, 3), "follower": newProbedNode(t, 4, 4, 1),
	} {
		nonce := n.sendProbe()
		n.now += 30 * time.Second
		n.receiveReplies(nonce, 10, 1, 2, 3)
		n.HandleLease(n.now, n.getPeer(1), wire.Lease{Nonce: nonce, Height: 10, DurationMs: 5000})
		n.commitHeight(11)
		require.Zero(t, n.getRemainingTime(0), name)
	}
}

func TestSuspensionVoidsProofsLeasesAndOpenProbes(t *testing.T) {
	const wallTimeMs = 1_800_000_000_000
	for name, n := range map[string]*probedNode{"validator": newProbedNode(t, 0, 5, 1, 2, 3), "follower": newProbedNode(t, 4, 5, 1, 2, 3)} {
		answerProbe := func(nonce uint64) time.Duration {
			n.receiveReplies(nonce, 10, 1, 2, 3)
			n.HandleLease(n.now, n.getPeer(1), wire.Lease{Nonce: nonce, Height: 10, DurationMs: 5000})
			return n.getRemainingTime(0)
		}
		n.RecordClocks(n.now, wallTimeMs)
		nonce := n.sendProbe()
		require.Positive(t, answerProbe(nonce), name)
		n.now += 100 * time.Millisecond
		n.RecordClocks(n.now, wallTimeMs+60_000)
		require.Zero(t, answerProbe(nonce), name)
		n.now += 2 * time.Second
		require.Positive(t, answerProbe(n.sendProbe()), name)
	}
}

func TestFollowerNeedsALeaseAndPassesOnItsRemainder(t *testing.T) {
	n := newProbedNode(t, 4, 4, 1)
	nonce := n.sendProbe()
	n.receiveReplies(nonce, 10, 1)
	require.Zero(t, n.getRemainingTime(0))
	n.now += time.Second
	n.HandleLease(n.now, n.getPeer(1), wire.Lease{Nonce: nonce, Height: 10, DurationMs: 3000})
	require.Equal(t, 2*time.Second, n.getRemainingTime(0))
	require.Zero(t, n.getRemainingTime(16*time.Second), "the certified block time refutes the lease")

	hello := wire.Hello{Nonce: 7}
	require.Equal(t, effect.SendTo(wire.Lease{Nonce: 7, Height: 10, DurationMs: 2000}, deriveProbedKey(5)),
		n.HandleHello(n.getPeer(5), hello, 2*time.Second))
	require.Empty(t, n.HandleHello(n.getPeer(1), hello, 2*time.Second))
	require.Empty(t, n.HandleHello(n.getPeer(5), hello, 0))
}

func TestFollowerIsCurrentAlthoughTheClockOfItsSeedIsAhead(t *testing.T) {
	for _, seedOffset := range []time.Duration{-30 * time.Second, 0, 30 * time.Second} {
		n := newProbedNode(t, 4, 5, 1)
		n.clockError = -seedOffset
		n.HandleLease(n.now, n.getPeer(1), wire.Lease{Nonce: n.sendProbe(), Height: 10, DurationMs: 5000})
		require.Positive(t, n.getRemainingTime(seedOffset), "the local clock agrees with the block time; seedOffset is %s", seedOffset)
		require.Zero(t, n.getRemainingTime(seedOffset+16*time.Second), "the block time refutes the lease; seedOffset is %s", seedOffset)
	}
}

// receiveAcknowledgements commits the current height, and delivers prevotes of the next.
func (n *probedNode) receiveAcknowledgements(acknowledged byte, peerIndexes ...int) {
	n.now += time.Second
	n.commitHeight(n.table.current.height)
	for _, index := range peerIndexes {
		n.HandleAcknowledgements(n.now, n.getPeer(index), n.table.current.height, wire.Bitmap{acknowledged})
	}
}

func TestAcknowledgementsOfAQuorumDateTheHeadByTheOwnPrevote(t *testing.T) {
	const all, maxForgottenHeight = 0b1111, 11
	n := newProbedNode(t, 0, 5, 1, 2, 3)
	n.PreparePrevote(n.now, maxForgottenHeight)
	n.receiveAcknowledgements(all, 1, 2, 3)
	require.Zero(t, n.getRemainingTime(0), "an earlier process may have sent the acknowledged vote")

	n.PreparePrevote(n.now, maxForgottenHeight)
	n.receiveAcknowledgements(all&^(1<<n.table.current.selfIndex), 1, 2, 3)
	require.Zero(t, n.getRemainingTime(0), "the peers had not received the vote")

	n.PreparePrevote(n.now, maxForgottenHeight)
	n.receiveAcknowledgements(all, 1, 1, 4)
	require.Zero(t, n.getRemainingTime(0), "repetitions and followers do not count")

	n.PreparePrevote(n.now, maxForgottenHeight)
	n.receiveAcknowledgements(all, 1, 2)
	require.Equal(t, 4*time.Second, n.getRemainingTime(0))
}

func TestVoteThatAProposalIntentImpliesIsNotAcknowledged(t *testing.T) {
	n := newProbedNode(t, 0, 5, 1, 2, 3)
	n.table.RecordVote(n.getPeer(1), protocol.Ballot{Type: protocol.VotePrevote, Height: 10})
	n.table.RecordProposalIntent(n.getPeer(2), 11)

	require.True(t, n.table.current.HasVotedAtParent(2))
	require.Equal(t, wire.Bitmap{0b10}, n.PreparePrevote(n.now, 0))
}

func TestFollowerWithALeaseMayTrailByAFewShortBlocks(t *testing.T) {
	for _, test := range []struct {
		blockInterval time.Duration
		seedHeight    uint64
		leaseMs       uint32
		expectedMode  nodeinfo.Mode
	}{
		{100 * time.Millisecond, 15, 4000, nodeinfo.ModeFollowing},
		{100 * time.Millisecond, 15, 0, nodeinfo.ModeCatchingUp},
		{100 * time.Millisecond, 30, 4000, nodeinfo.ModeCatchingUp},
		{100 * time.Millisecond, math.MaxUint64, 4000, nodeinfo.ModeCatchingUp},
		{time.Second, 12, 4000, nodeinfo.ModeCatchingUp},
	} {
		n := newProbedNode(t, 4, 5, 0)
		n.HandleLease(n.now, n.getPeer(0), wire.Lease{Nonce: n.sendProbe(), Height: 10, DurationMs: test.leaseMs})
		n.table.HandleStatus(n.now, n.getPeer(0), wire.Status{Height: test.seedHeight, Versions: []protocol.VersionDigest{{}}})
		n.table.Advance(n.now, true, 0)
		availability, _ := n.ComputeAvailability(n.now, AvailabilityConditions{BlockInterval: test.blockInterval, HasCommitted: true})
		require.Equal(t, test.expectedMode, availability.Mode, "%+v", test)
	}
}

func TestEarlyPrevoteAcknowledgesOnlyVotesAtItsOwnParent(t *testing.T) {
	n := newProbedNode(t, 0, 6, 1, 2, 3)
	n.table.RecordVote(n.getPeer(1), protocol.Ballot{Type: protocol.VotePrevote, Height: 11})
	n.table.RecordVote(n.getPeer(2), protocol.Ballot{Type: protocol.VotePrecommit, Height: 10})
	require.Equal(t, wire.Bitmap{0b10}, n.PrepareEarlyPrevote(n.now, 0))
}

func TestEarlyAcknowledgementsDateTheParentOnceItCommits(t *testing.T) {
	n := newProbedNode(t, 0, 6, 1, 2, 3)
	n.PreparePrevote(n.now, 0)
	n.now += time.Second
	n.PreparePrevote(n.now, 0) // The signer may already hold the first prevote of this height.
	for _, index := range []int{1, 2} {
		n.HandleAcknowledgements(n.now, n.getPeer(index), 12, wire.Bitmap{0b1111})
	}
	require.Zero(t, n.getRemainingTime(0), "the senders may have committed height 11")
	n.commitHeight(11)
	require.Equal(t, 4*time.Second, n.getRemainingTime(0))
}
