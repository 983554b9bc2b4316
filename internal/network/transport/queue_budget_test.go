package transport

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

const testHeapSize = 512 << 20

// newBlockedSession returns a session whose writes never end.
func newBlockedSession(t *testing.T, budget *queueBudget) *session {
	c := &candidate{peer: &peerState{}, connections: [LaneCount]*connection{{}, {}, {}}}
	c.ctx, c.cancel = context.WithCancelCause(t.Context())
	s := newSession(c, &uplink{}, &[LaneCount]laneCounters{}, budget)
	for lane := range s.queues {
		s.writers[lane].isRunning, s.queues[lane].getAcknowledgedBytes = true, func() uint64 { return 0 }
	}
	return s
}

// The test shares one payload, where a node has one for each reply.
func TestSendQueuesOfStalledPeersFitTheMemoryBudget(t *testing.T) {
	var budget queueBudget
	budget.setLimits(testHeapSize, 150)
	payload, queuedSize := make([]byte, 8<<20), 0
	var stalled []*session
	for range 49 {
		s := newBlockedSession(t, &budget)
		for _, lane := range []Lane{LaneBulk, LaneSync} {
			for s.queues[lane].pushMessage(Message{Payload: payload}) {
				queuedSize += len(payload)
			}
		}
		stalled = append(stalled, s)
	}
	require.Less(t, queuedSize, testHeapSize/3)

	responsive := newBlockedSession(t, &budget)
	require.True(t, responsive.queues[LaneConsensus].pushMessage(Message{Payload: payload[:LaneConsensus.MaxPayloadBytes()]}))
	require.True(t, responsive.queues[LaneBulk].pushMessage(Message{Payload: payload[:64<<10]}))

	countClosedSessions := func() (count int) {
		budget.closeBlockedSessions(stalled)
		for _, s := range stalled {
			if s.ctx.Err() != nil {
				count++
			}
		}
		return count
	}
	for range maxBlockedTicks {
		require.Zero(t, countClosedSessions())
	}
	require.Equal(t, 1, countClosedSessions())
	require.ErrorIs(t, context.Cause(stalled[0].ctx), errQueueBudgetExhausted, "the first session has the largest queues")
}

func TestPeerThatDoesNotReadReleasesTheQueueBudget(t *testing.T) {
	sender, receiver := startNode(t, func(config *Config) { config.computeHeapSize = func() int64 { return 100 << 20 } }), startNode(t)
	connectNodes(sender, receiver, receiver.asPeer().Address)
	receiver.handlerLocks[LaneSync].Lock()
	defer receiver.handlerLocks[LaneSync].Unlock()
	require.True(t, sender.Send(receiver.publicKey, LaneSync, 0, nil))
	require.True(t, sender.Send(receiver.publicKey, LaneSync, 0, make([]byte, LaneSync.MaxPayloadBytes())))
	waitUntil(t, func() bool { return sender.queueBudget.byteCount.Load() == 0 })
}

func TestSlowReaderKeepsItsSessionWhileTheQueueBudgetIsExhausted(t *testing.T) {
	const bytesPerSecond = 125_000
	var budget queueBudget
	budget.setLimits(16<<20, 1)
	s := newBlockedSession(t, &budget)
	var acknowledgedBytes uint64
	s.queues[LaneSync].getAcknowledgedBytes = func() uint64 { return acknowledgedBytes }
	require.True(t, s.queues[LaneSync].pushMessage(Message{Payload: make([]byte, 8<<20)}))
	for range 10 * maxBlockedTicks {
		acknowledgedBytes += bytesPerSecond / uint64(ticksPerSecond)
		budget.closeBlockedSessions([]*session{s})
	}
	require.NoError(t, s.ctx.Err())

	for range 2 * (maxBlockedTicks + 1) {
		budget.closeBlockedSessions([]*session{s})
	}
	require.ErrorIs(t, context.Cause(s.ctx), errQueueBudgetExhausted)
}
