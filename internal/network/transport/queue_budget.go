package transport

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
)

const (
	// sharedQueuePercent of the heap's budget is available to the send queues of any peer.
	sharedQueuePercent = 25
	// reservedQueuePercent more is divided among the sessions, so that stalled peers cannot exclude the others.
	reservedQueuePercent = 10
	// maxBlockedTicks is how long a write may take for minProgressBytes while the shared bytes are exhausted.
	maxBlockedTicks  = 3 * ticksPerSecond
	minProgressBytes = 64 << 10
)

var errQueueBudgetExhausted = errors.New("peer does not read its messages, and the send queues exceed their memory budget")

// queueBudget bounds the sum of a Transport's send queues.
type queueBudget struct {
	byteCount, sharedBytes, reservedBytesPerQueue atomic.Int64
}

func (b *queueBudget) setLimits(heapSize int64, sessionCount int) {
	b.sharedBytes.Store(heapSize / 100 * sharedQueuePercent)
	b.reservedBytesPerQueue.Store(heapSize / 100 * reservedQueuePercent / int64(max(sessionCount, 1)*(LaneCount-1)))
}

// allowsQueueSize reports whether one queue may grow to byteCount.
func (b *queueBudget) allowsQueueSize(byteCount int) bool {
	return b.byteCount.Load() < b.sharedBytes.Load() || int64(byteCount) <= b.reservedBytesPerQueue.Load()
}

// closeBlockedSessions advances by one tick. While the shared bytes are exhausted, it closes the
// sessions that retain most of them, because nothing else ends a blocked write.
func (b *queueBudget) closeBlockedSessions(sessions []*session) {
	var blocked []*session
	blockedBytes := map[*session]int64{}
	for _, s := range sessions {
		for lane := range s.queues {
			if byteCount := s.queues[lane].advanceWriteTicks(); byteCount > b.reservedBytesPerQueue.Load() {
				blockedBytes[s] += byteCount
			}
		}
		if blockedBytes[s] > 0 {
			blocked = append(blocked, s)
		}
	}
	slices.SortFunc(blocked, func(x, y *session) int { return cmp.Compare(blockedBytes[y], blockedBytes[x]) })
	for excessBytes := b.byteCount.Load() - b.sharedBytes.Load(); excessBytes >= 0 && len(blocked) > 0; blocked = blocked[1:] {
		blocked[0].cancel(errQueueBudgetExhausted)
		excessBytes -= blockedBytes[blocked[0]]
	}
}
