package peers

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// newRelayingNode returns validator 0, which has prevoted at the heights 11 and 12, 200 and 100 ms ago. Its head is 11.
func newRelayingNode(t *testing.T, maxForgottenHeight uint64) *probedNode {
	n := newProbedNode(t, 0, 6, 1, 2, 3)
	n.table.self.capabilities = wire.GetCapabilities(6)
	n.table.ForceVoteMode(VoteModeFirstRound)
	for height := uint64(10); height < 12; height++ {
		n.commitHeight(height)
		n.PreparePrevote(n.now, maxForgottenHeight)
		n.now += 100 * time.Millisecond
	}
	return n
}

func (n *probedNode) receiveHeartbeat(peerIndex int, height, acknowledgedHeight uint64) {
	n.HandleHeartbeat(n.now, n.getPeer(peerIndex), wire.Heartbeat{Height: height, AcknowledgedHeight: acknowledgedHeight})
}

func (n *probedNode) sendHeartbeats(canSign bool) map[protocol.PublicKey]wire.Heartbeat {
	sent := map[protocol.PublicKey]wire.Heartbeat{}
	for _, requested := range n.AdvanceHeartbeat(n.now, canSign) {
		send, _ := requested.(effect.Send)
		for _, key := range send.Recipients {
			sent[key] = send.Message.(wire.Heartbeat)
		}
	}
	return sent
}

func TestHeartbeatsProveTheTimeOfThePrevoteThatAQuorumAcknowledges(t *testing.T) {
	n := newRelayingNode(t, 0)
	n.receiveHeartbeat(1, 10, 11)
	n.receiveHeartbeat(2, 11, 0)
	n.receiveHeartbeat(2, 11, 13)
	n.receiveHeartbeat(4, 11, 12)
	require.Zero(t, n.getRemainingTime(0), "followers and heights without an own prevote do not count")
	n.receiveHeartbeat(2, 11, 12)
	require.Equal(t, 4800*time.Millisecond, n.getRemainingTime(0), "only the earlier prevote has a quorum")
	n.receiveHeartbeat(3, 12, 12)
	require.Equal(t, 4800*time.Millisecond, n.getRemainingTime(0), "a heartbeat counts only from its height")
	n.commitHeight(12)
	require.Equal(t, 4900*time.Millisecond, n.getRemainingTime(0))
}

func TestHeartbeatsProveNothingAfterAPauseOrAboutAnEarlierProcess(t *testing.T) {
	paused, restarted := newRelayingNode(t, 0), newRelayingNode(t, 12)
	paused.now += time.Minute
	for _, n := range []*probedNode{paused, restarted} {
		n.commitHeight(12)
		for peerIndex := 1; peerIndex < 4; peerIndex++ {
			n.receiveHeartbeat(peerIndex, 12, 12)
		}
		require.Zero(t, n.getRemainingTime(0))
	}
}

func TestHeartbeatAcknowledgesOnlyWhileTheHeadBoundsTheOwnVotes(t *testing.T) {
	n := newRelayingNode(t, 0)
	n.table.RecordVote(n.getPeer(1), protocol.Ballot{Height: 12, Type: protocol.VotePrevote})
	for _, step := range []struct {
		canSign                   bool
		ownHeight, expectedHeight uint64
	}{{true, 11, 12}, {false, 11, 0}, {true, 12, 0}, {true, math.MaxUint64, 0}} {
		n.SetOwnHeight(step.ownHeight)
		require.Equal(t, map[protocol.PublicKey]wire.Heartbeat{
			deriveProbedKey(1): {Height: 11, AcknowledgedHeight: step.expectedHeight}, deriveProbedKey(2): {Height: 11}, deriveProbedKey(3): {Height: 11},
		}, n.sendHeartbeats(step.canSign), "%+v", step)
		n.now += MaxSilence
	}
}

func TestOneHeartbeatFollowsAChangeToDirectVotes(t *testing.T) {
	n := newRelayingNode(t, 0)
	require.Len(t, n.sendHeartbeats(true), 3)
	require.Empty(t, n.sendHeartbeats(true))
	n.table.ForceVoteMode(VoteModeAutomatic)
	for _, expectedCount := range []int{3, 0} {
		n.now += MaxSilence
		require.Len(t, n.sendHeartbeats(true), expectedCount)
	}
}

// The node was paused at height 12, and has woken a minute later. The heartbeats in its sockets acknowledge its successor's vote.
func TestReplacedNodeDatesNothingByAPrevoteThatItsSignerHasNotSigned(t *testing.T) {
	n := newProbedNode(t, 0, 6, 1, 2, 3)
	n.commitHeight(11)
	n.SetOwnConfirmation(n.now)
	n.now += time.Minute
	n.table.RecordProgress(n.now)
	n.PreparePrevote(n.now, 0)
	receiveHeartbeats := func() {
		for peerIndex := 1; peerIndex <= 3; peerIndex++ {
			n.receiveHeartbeat(peerIndex, 11, 12)
		}
	}
	receiveHeartbeats()
	require.Zero(t, n.getRemainingTime(0))

	n.table.RecordVote(n.table.self, protocol.Ballot{Type: protocol.VotePrevote, Height: 12})
	receiveHeartbeats()
	require.NotZero(t, n.getRemainingTime(0))
}
