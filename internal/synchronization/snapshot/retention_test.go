package snapshot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

// leaseTimeline has one peer for each height from 1, which renews its lease and reads once a minute.
type leaseTimeline struct {
	*retention
	now       time.Time
	readSizes []int
	extendTo  func(height uint64)
}

func newLeaseTimeline(t *testing.T) *leaseTimeline {
	t.Helper()
	from := newSource(t, shortHistory, 0)
	l := &leaseTimeline{retention: newRetention(from.Chain), now: time.Now(), extendTo: func(height uint64) {
		require.NoError(t, from.generator.ExtendTo(t.Context(), height))
	}}
	t.Cleanup(func() { l.releaseExpired(l.now.Add(maxViewLifetime)) })
	return l
}

func (l *leaseTimeline) addPeer(bytesPerSecond int) {
	l.readSizes = append(l.readSizes, 60*bytesPerSecond)
	l.advanceTime(time.Minute)
	l.extendTo(uint64(len(l.readSizes)))
	l.retainHead(l.now)
}

func (l *leaseTimeline) advanceTime(duration time.Duration) {
	for range duration / time.Minute {
		l.now = l.now.Add(time.Minute)
		for index, size := range l.readSizes {
			l.setLease(protocol.PublicKey{byte(index)}, uint64(index+1), l.now)
			l.recordRead(protocol.PublicKey{byte(index)}, size, l.now)
		}
		l.releaseExpired(l.now)
	}
}

func TestIdleLeasesLeaveAStateForANewRequester(t *testing.T) {
	timeline := newLeaseTimeline(t)
	for range maxRetainedViews {
		timeline.addPeer(minBytesPerSecond / 100)
	}
	require.Len(t, timeline.listHeaders(), maxRetainedViews)
	require.True(t, timeline.isServing(timeline.now))
	timeline.advanceTime(maxIdleDuration + time.Minute)
	require.Empty(t, timeline.listHeaders())
	require.False(t, timeline.isServing(timeline.now), "idle leases delay a repair")
	timeline.addPeer(0)
	require.NotNil(t, timeline.findView(maxRetainedViews+1))
}

func TestNewRequesterEvictsTheSlowestOldDownload(t *testing.T) {
	timeline := newLeaseTimeline(t)
	for _, factor := range []int{3, 1, 2} {
		timeline.addPeer(factor * minBytesPerSecond)
	}
	timeline.advanceTime(2 * minEvictionAge)
	require.Len(t, timeline.listHeaders(), maxRetainedViews)
	require.True(t, timeline.isServing(timeline.now))
	timeline.addPeer(0)
	require.Nil(t, timeline.findView(2))
	require.Len(t, timeline.listHeaders(), maxRetainedViews)
}
