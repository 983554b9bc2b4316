package transport

import "nerova.example/ledger/internal/network/sendqueue"

// frameOverheadBytes is charged for each queued message, to bound their number too.
const frameOverheadBytes = 64

// Message is an argument of SendMessage. The caller must not modify Payload afterwards.
type Message struct {
	Lane     Lane
	Kind     uint8
	Payload  []byte
	Priority sendqueue.Priority
	// IsExpendable also drops the message if the lane's queue is half full.
	IsExpendable bool
	// Label, unless it is nil, identifies the message to CancelMessages.
	Label any
	// isPadding selects framePadding.
	isPadding bool
}

// queuedFrame is a frame in the scheduler. A control frame holds only its type until it is written.
type queuedFrame struct {
	frame
	lane  Lane
	label any
}

// sendQueue bounds the bytes that one lane of a session has in the scheduler or in a write. uplink.mutex guards it.
type sendQueue struct {
	lane     Lane
	budget   *queueBudget
	counters *laneCounters
	writer   *writer

	byteCount int
	// writeTicks is the time for which the current write has made no progress.
	writeTicks int64
	// getAcknowledgedBytes counts what the peer has received. acknowledgedBytes is its result at the last progress.
	getAcknowledgedBytes func() uint64
	acknowledgedBytes    uint64
}

// pushMessage returns false if the queue is full or closed, or the budget is exhausted.
func (q *sendQueue) pushMessage(message Message) bool {
	u, maxBytes := q.writer.uplink, laneProperties[q.lane].maxQueueBytes
	u.mutex.Lock()
	defer u.mutex.Unlock()
	byteCount := q.byteCount + frameOverheadBytes + len(message.Payload)
	if q.writer.isClosed || byteCount > maxBytes || message.IsExpendable && q.byteCount >= maxBytes/2 {
		return false
	}
	// The consensus lane counts toward the budget, but is not limited by it.
	if q.lane != LaneConsensus && !q.budget.allowsQueueSize(byteCount) {
		return false
	}
	q.budget.byteCount.Add(int64(byteCount - q.byteCount))
	q.byteCount = byteCount
	queued := queuedFrame{frame: frame{frameType: frameMessage, kind: message.Kind, payload: message.Payload}, lane: q.lane, label: message.Label}
	if message.isPadding {
		queued.frameType = framePadding
	}
	u.pushFrame(q.writer, queued, message.Priority)
	return true
}

// releaseMessage frees the capacity of a message that has left the queue, and adds it to counter.
func (q *sendQueue) releaseMessage(payload []byte, counter *trafficCounter) {
	counter.addMessage(payload)
	q.byteCount -= frameOverheadBytes + len(payload)
	q.budget.byteCount.Add(-int64(frameOverheadBytes + len(payload)))
}

// advanceWriteTicks returns the size of the queue if its write has exceeded maxBlockedTicks, or else 0.
func (q *sendQueue) advanceWriteTicks() (blockedBytes int64) {
	q.writer.uplink.mutex.Lock()
	defer q.writer.uplink.mutex.Unlock()
	if q.byteCount == 0 {
		q.writeTicks = 0
	} else if q.writer.isRunning {
		q.writeTicks++
	}
	if q.writeTicks <= maxBlockedTicks {
		return 0
	}
	if acknowledgedBytes := q.getAcknowledgedBytes(); acknowledgedBytes >= q.acknowledgedBytes+minProgressBytes {
		q.acknowledgedBytes, q.writeTicks = acknowledgedBytes, 0
		return 0
	}
	return int64(q.byteCount)
}
