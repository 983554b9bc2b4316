package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
)

func (c *cluster) connectClient(config Config) *Client {
	ledger := c.newClient(config)
	require.NoError(c.t, ledger.Connect(c.t.Context()))
	return ledger
}

func TestSilenceTimeoutFollowsTheAnnouncedInterval(t *testing.T) {
	t.Parallel()
	d, start := newCluster(t, 1).newClient(Config{}).dispatcher, time.Now()
	for interval, expected := range map[time.Duration]time.Duration{
		0:                      2 * time.Second,
		150 * time.Millisecond: 500 * time.Millisecond,
		400 * time.Millisecond: 1200 * time.Millisecond,
		time.Hour:              2 * time.Second,
	} {
		stream := &settleStream{dispatcher: d, endpoint: d.endpoints[0], attemptCount: 1, receivedAt: start, heartbeatAt: start, heartbeatInterval: interval}
		require.False(t, stream.isSilent(start.Add(expected-time.Millisecond)))
		require.True(t, stream.isSilent(start.Add(expected)))
	}
}

func TestPauseOfTheClientIsNotSilenceOfItsNodes(t *testing.T) {
	t.Parallel()
	d, start := newCluster(t, 1).newClient(Config{}).dispatcher, time.Now()
	stream, resumedAt := &settleStream{dispatcher: d, endpoint: d.endpoints[0], attemptCount: 1, receivedAt: start}, start.Add(time.Minute)
	d.nextTickAt = start
	d.beginTick(resumedAt)
	require.False(t, stream.isSilent(resumedAt))
	require.True(t, stream.isSilent(resumedAt.Add(time.Second)))
}

func TestFailoverNeverSendsToASecondPausedNode(t *testing.T) {
	t.Parallel()
	const nodeCount, pausedCount, clientCount = 12, 8, 16
	c := newCluster(t, nodeCount)
	var clients []*Client
	for range clientCount {
		clients = append(clients, c.connectClient(Config{}))
	}
	for index := range pausedCount {
		c.nodes[index].SetBehavior(apitest.Behavior{IsCensoring: true})
		c.servers[index].IsPaused.Store(true)
	}
	c.StartCommitting(100*time.Millisecond, apitest.BlockOptions{})
	var results []chan submitResult
	for _, ledger := range clients {
		results = append(results, submitAll(t.Context(), ledger, c.SignTransfers(1)))
	}
	for _, result := range results {
		c.requireReceipts(result, c.GenesisCommittee)
	}
	for _, paused := range c.nodes[1:pausedCount] {
		require.Empty(t, paused.ListReceived())
	}
}

func TestDegradedNodeLosesItsWaitingAndNewTransactions(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		behavior          apitest.Behavior
		expectedCopyCount int
	}{
		"behind a certificate": {apitest.Behavior{Health: nodeinfo.Health{DegradedReason: "test"}}, 0},
		"behind the client":    {apitest.Behavior{Lag: 1}, 0},
		"cut off":              {apitest.Behavior{Health: nodeinfo.Health{DegradedReason: "test", IsForwardingUncertain: true}}, 2000},
		"stopping":             {apitest.Behavior{Mode: nodeinfo.ModeDraining}, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const hedgeDelay = 20 * time.Second
			c := newCluster(t, 2)
			transactions := c.SignTransfers(2001)
			ledger, startedAt := c.newClient(Config{HedgeDelay: hedgeDelay, Checkpoint: new(c.CommitBlock(apitest.BlockOptions{}))}), time.Now()
			results := submitAll(t.Context(), ledger, transactions[1:])
			c.waitForPending(0, 2000)
			c.nodes[0].SetBehavior(test.behavior)
			c.waitForPending(1, 2000)
			if copyCount := len(c.nodes[1].ListReceived()); time.Since(startedAt) < hedgeDelay { // Later, hedges add copies.
				require.Equal(t, test.expectedCopyCount, copyCount)
			}

			submitAll(t.Context(), ledger, transactions[:1])
			c.waitForPending(1, 2001)
			require.Equal(t, 2000, c.nodes[0].CountPending())
			c.servers[0].IsPaused.Store(true)
			c.commitBlocks(1)
			c.requireReceipts(results, c.GenesisCommittee)
		})
	}
}

func TestDegradedNodesServeWhileNoOtherIsBetter(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	for _, node := range c.nodes {
		node.SetBehavior(apitest.Behavior{Health: nodeinfo.Health{DegradedReason: "test", IsForwardingUncertain: true}})
	}
	c.StartCommitting(100*time.Millisecond, apitest.BlockOptions{})
	c.settleTransfers(c.connectClient(Config{HedgeDelay: inactiveHedgeDelay}), 10)
	require.Empty(t, c.nodes[1].ListReceived())
}

func TestBacklogOfAnOutageIsSpreadOverTheNodesThatRecover(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for _, node := range c.nodes {
		node.SetBehavior(apitest.Behavior{Mode: nodeinfo.ModeStarting})
	}
	// The budgets of this client are not renewed during the test, and it probes only when the test does.
	ledger := c.connectClient(Config{HedgeDelay: 24 * time.Hour, RetryTimeout: time.Hour})
	results := submitAll(t.Context(), ledger, c.SignTransfers(2*maxMovedPerTick), WithFirstSubmission())
	for _, index := range []int{1, 2} {
		c.nodes[index].SetBehavior(apitest.Behavior{})
		ledger.dispatcher.mutex.Lock()
		ledger.dispatcher.probeEndpoint(ledger.endpoints[index], time.Now())
		ledger.dispatcher.unlock()
		c.waitForPending(index, maxMovedPerTick)
	}
	c.commitBlocks(1)
	c.requireReceipts(results, c.GenesisCommittee)
}

func TestNewTransactionsLeaveABacklogForTheLeastLoadedNode(t *testing.T) {
	t.Parallel()
	d, now := newCluster(t, 4).newClient(Config{}).dispatcher, time.Now()
	for index, attemptCount := range []int{8 * minBacklogCount, 3 * minBacklogCount, minBacklogCount, 0} {
		e := d.endpoints[index]
		e.stream = &settleStream{dispatcher: d, endpoint: e, attemptCount: attemptCount, receivedAt: now, progressAt: now}
		e.roundTrip.minimum.Store(int64(time.Millisecond))
	}
	d.endpoints[3].roundTrip.minimum.Store(int64(time.Second))
	backlogged := d.endpoints[0].stream
	backlogged.sent, backlogged.nextEntryIndex = map[uint64]*attempt{0: {submission: &submission{}, queuedAt: now.Add(-DefaultHedgeDelay)}}, 1

	d.checkStream(backlogged, now)
	require.Same(t, d.endpoints[2], d.selectEndpoint(&submission{}, now))
	require.Same(t, d.endpoints[0], d.selectEndpoint(&submission{}, now.Add(time.Second)))
}

func TestLargeBacklogRefusesNothingWhileANodeIsUsable(t *testing.T) {
	t.Parallel()
	d, now := newCluster(t, 2).newClient(Config{MaxOverloadRetries: 1}).dispatcher, time.Now()
	for range backlogPerOverloadRetry {
		d.delayed[&submission{}] = struct{}{}
	}
	for _, e := range d.endpoints {
		require.False(t, d.exceedsOverloadBacklog(&submission{}, now))
		e.overloadedUntil = now.Add(time.Second)
	}
	require.True(t, d.exceedsOverloadBacklog(&submission{}, now))
}
