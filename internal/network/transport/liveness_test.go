package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStalledSessionIsReplaced(t *testing.T) {
	runInBothKeyOrders(t, func(t *testing.T, dialer, listener *testNode) {
		proxy := connectThroughProxy(t, dialer, listener)
		proxy.toggleOutage()
		proxy.toggleOutage()
		waitForBothSides(dialer, listener, true, false, true)
		dialer.waitForLog(errSuperseded.Error())
		requireTraffic(t, dialer, listener)
	})
}

func TestLongOutageIsReportedAndHealsWithBoundedDials(t *testing.T) {
	t.Parallel()
	dialer, listener := startNode(t), startNode(t)
	proxy := connectThroughProxy(t, dialer, listener)
	proxy.toggleOutage()
	highestCount := 0
	waitUntil(t, func() bool {
		highestCount = max(highestCount, dialer.countCandidates())
		return len(dialer.getChanges(listener.publicKey)) > 1
	})
	require.Equal(t, maxCandidateCount, highestCount)
	waitForBothSides(dialer, listener, true, false)
	require.False(t, dialer.Send(listener.publicKey, LaneConsensus, 0, nil))

	proxy.toggleOutage()
	waitForBothSides(dialer, listener, true, false, true)
	requireTraffic(t, dialer, listener)
}

func TestPauseKeepsSessionAndMessages(t *testing.T) {
	t.Parallel()
	dialer, listener := startNode(t), startNode(t)
	proxy := connectThroughProxy(t, dialer, listener)
	proxy.pause.Lock()
	require.True(t, dialer.Send(listener.publicKey, LaneBulk, 7, nil))
	waitUntil(t, func() bool { return proxy.acceptedCount.Load() > LaneCount })
	proxy.pause.Unlock()

	require.Equal(t, uint8(7), listener.receiveMessage().kind)
	waitUntil(t, func() bool { return dialer.countCandidates() == 0 })
	requireTraffic(t, dialer, listener)
	waitForBothSides(dialer, listener, true)
}

func TestBlockedHandlerDoesNotStallSession(t *testing.T) {
	t.Parallel()
	dialer, listener := startNode(t), startNode(t)
	proxy := connectThroughProxy(t, dialer, listener)
	blocked := listener.findOpenSession(dialer.publicKey)
	listener.handlerLocks[LaneConsensus].Lock()
	defer listener.handlerLocks[LaneConsensus].Unlock()
	require.True(t, dialer.Send(listener.publicKey, LaneConsensus, 0, nil))
	waitUntil(t, func() bool { return blocked.liveness.idleTicks.Load() > idlePingTicks+probeTicks+redialTicks })

	require.Zero(t, blocked.liveness.stalledTicks.Load())
	require.EqualValues(t, LaneCount, proxy.acceptedCount.Load(), "dialer has not redialed")
	waitForBothSides(dialer, listener, true)
}

func TestSecondProcessIsRefusedUntilFirstExits(t *testing.T) {
	runInBothKeyOrders(t, func(t *testing.T, first, listener *testNode) {
		connectNodes(first, listener, listener.asPeer().Address)
		second := startNode(t, withKey(first.key))
		second.SetPeers([]Peer{listener.asPeer()})
		waitUntil(t, func() bool { return second.duplicateCount.Load() > 0 })
		listener.waitForLog(errDuplicateRemoteKey.Error())
		require.Empty(t, second.getChanges(listener.publicKey))
		requireTraffic(t, first, listener)
		waitForBothSides(first, listener, true)
		require.Zero(t, first.duplicateCount.Load()+listener.duplicateCount.Load())

		require.NoError(t, first.Close())
		second.waitForChanges(listener, true)
		listener.waitForChanges(second, true, false, true)
		requireTraffic(t, second, listener)
	})
}

func TestSecondProcessReplacesSilentProcess(t *testing.T) {
	runInBothKeyOrders(t, func(t *testing.T, first, listener *testNode) {
		connectThroughProxy(t, first, listener).toggleOutage()
		second := startNode(t, withKey(first.key))
		second.SetPeers([]Peer{listener.asPeer()})
		second.waitForChanges(listener, true)
		listener.waitForChanges(second, true, false, true)
		listener.waitForLog(errSuperseded.Error())
		requireTraffic(t, second, listener)
		require.Zero(t, second.duplicateCount.Load())
	})
}
