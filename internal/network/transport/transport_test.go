package transport

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMessagesArriveInOrderAndAreCounted(t *testing.T) {
	t.Parallel()
	sender, receiver := startPair(t)
	for lane := range Lane(LaneCount) {
		data := make([]byte, lane.MaxPayloadBytes()+1)
		rand.Read(data)
		sizes := []int{0, 1, tlsRecordBytes - frameHeaderBytes, tlsRecordBytes, socketBufferBytes + 1, lane.MaxPayloadBytes(), 2}
		var totalBytes uint64
		for index, size := range sizes {
			require.True(t, sender.Send(receiver.publicKey, lane, uint8(index), data[:size]))
			totalBytes += uint64(size)
		}
		require.False(t, sender.Send(receiver.publicKey, lane, 0, data))
		for index, size := range sizes {
			actual := receiver.receiveMessage()
			require.Equal(t, uint8(index), actual.kind)
			require.True(t, bytes.Equal(data[:size], actual.payload))
		}
		count := uint64(len(sizes))
		waitUntil(t, func() bool { return sender.GetStatistics()[lane].SentBytes == totalBytes })
		require.Equal(t, LaneStatistics{SentMessages: count, SentBytes: totalBytes, DroppedMessages: 1, DroppedBytes: uint64(len(data))},
			sender.GetStatistics()[lane])
		require.Equal(t, LaneStatistics{ReceivedMessages: count, ReceivedBytes: totalBytes}, receiver.GetStatistics()[lane])
	}
}

func TestHandshakeMeasuresPath(t *testing.T) {
	runInBothKeyOrders(t, func(t *testing.T, dialer, listener *testNode) {
		_, isConnected := dialer.GetPeerInfo(listener.publicKey)
		require.False(t, isConnected)
		connectNodes(dialer, listener, listener.asPeer().Address)
		for local, remote := range map[*testNode]*testNode{dialer: listener, listener: dialer} {
			info, isConnected := local.GetPeerInfo(remote.publicKey)
			require.True(t, isConnected)
			require.Positive(t, info.RoundTrip)
			require.Less(t, info.ClockOffset.Abs(), info.RoundTrip/2+time.Second, "both nodes share one clock")
		}
		requireTraffic(t, dialer, listener)
	})
}

func TestSimultaneousDialsConnectExactlyOnce(t *testing.T) {
	nodes := make([]*testNode, 8)
	peers := make([]Peer, len(nodes))
	for index := range nodes {
		nodes[index] = startNode(t)
		peers[index] = nodes[index].asPeer()
	}
	for _, n := range nodes {
		go n.SetPeers(peers)
	}
	requireMesh := func() {
		for index, a := range nodes {
			for _, b := range nodes[:index] {
				waitForBothSides(a, b, true)
				requireTraffic(t, a, b)
			}
		}
	}
	requireMesh()
	for _, n := range nodes {
		waitUntil(t, func() bool { return n.countCandidates() == 0 })
		require.Zero(t, n.duplicateCount.Load())
	}
	requireMesh()
}

func TestRestartedNodeReconnectsToAllPeers(t *testing.T) {
	original := startNode(t)
	nodes := make([]*testNode, 149)
	peers := make([]Peer, len(nodes))
	for index := range nodes {
		nodes[index] = startNode(t)
		nodes[index].SetPeers([]Peer{{PublicKey: original.publicKey}})
		peers[index] = nodes[index].asPeer()
	}
	original.SetPeers(peers)
	for _, n := range nodes {
		waitForBothSides(original, n, true)
	}
	require.NoError(t, original.Close())

	restarted, startTime := startNode(t, withKey(original.key)), time.Now()
	restarted.SetPeers(peers)
	for _, n := range nodes {
		restarted.waitForChanges(n, true)
		n.waitForChanges(restarted, true, false, true)
	}
	t.Logf("reconnected in %s", time.Since(startTime))
	require.Zero(t, restarted.duplicateCount.Load())
}

func TestFullLaneDropsMessagesWithoutBlockingOtherLanes(t *testing.T) {
	t.Parallel()
	sender, receiver := startPair(t)
	receiver.handlerLocks[LaneBulk].Lock()
	payload, acceptedCount := make([]byte, 1<<20), 0
	for acceptedCount < 200 && sender.Send(receiver.publicKey, LaneBulk, uint8(acceptedCount), payload) {
		acceptedCount++
	}
	sender.Send(receiver.publicKey, LaneConsensus, 0, nil)
	first := receiver.receiveMessage()
	receiver.handlerLocks[LaneBulk].Unlock()

	require.Equal(t, LaneConsensus, first.lane)
	require.Equal(t, uint64(1), sender.GetStatistics()[LaneBulk].DroppedMessages)
	for index := range acceptedCount {
		require.Equal(t, uint8(index), receiver.receiveMessage().kind)
	}
	waitUntil(t, func() bool { return sender.Send(receiver.publicKey, LaneBulk, 0, payload) })
}

func TestLowPriorityMessagesLeaveCapacityForOthers(t *testing.T) {
	t.Parallel()
	sender, receiver := startPair(t)
	receiver.handlerLocks[LaneBulk].Lock()
	defer receiver.handlerLocks[LaneBulk].Unlock()
	payload := make([]byte, 1<<20)
	for range 200 {
		sender.SendMessage(receiver.publicKey, Message{Lane: LaneBulk, Payload: payload, Priority: LaneBulk.DefaultPriority(), IsExpendable: true})
	}
	require.Positive(t, sender.GetStatistics()[LaneBulk].DroppedMessages)
	require.True(t, sender.Send(receiver.publicKey, LaneBulk, 0, make([]byte, LaneBulk.MaxPayloadBytes())))
}

func TestCloseFlushesEveryLane(t *testing.T) {
	sender, receiver := startPair(t)
	const messageCount = 300
	for index := range messageCount {
		require.True(t, sender.Send(receiver.publicKey, Lane(index%LaneCount), 0, make([]byte, 1000)))
	}
	require.NoError(t, sender.Close())
	require.False(t, sender.Send(receiver.publicKey, LaneConsensus, 0, nil))
	waitForBothSides(sender, receiver, true, false)
	require.Len(t, receiver.messages, messageCount)
}

func TestRemovedPeerIsDisconnectedUntilAdmittedAgain(t *testing.T) {
	t.Parallel()
	dialer, listener := startPair(t)
	listener.SetPeers(nil)
	require.False(t, listener.Send(dialer.publicKey, LaneConsensus, 0, nil))
	listener.waitForLog("neither a validator nor a configured peer")
	waitForBothSides(dialer, listener, true, false)

	listener.SetPeers([]Peer{dialer.asPeer(), {PublicKey: dialer.publicKey}})
	waitForBothSides(dialer, listener, true, false, true)
	requireTraffic(t, dialer, listener)
}

func TestLostLaneRestartsSession(t *testing.T) {
	t.Parallel()
	for lane := range Lane(LaneCount) {
		dialer, listener := startPair(t)
		require.NoError(t, listener.findOpenSession(dialer.publicKey).connections[lane].socket.Close())
		waitForBothSides(dialer, listener, true, false, true)
		requireTraffic(t, dialer, listener)
	}
}
