package transport

import (
	"slices"
	"sync"
)

// frameOverheadBytes is charged for each queued message, to bound their number too.
const frameOverheadBytes = 64

// sendQueue is the byte-bounded output queue of one lane. Its goroutine exists
// only while there is output, and writes everything queued as one batch.
type sendQueue struct {
	maxBytes int
	budget   *queueBudget
	// isExempt means that the queue counts toward budget, but is not limited by it.
	isExempt   bool
	counters   *laneCounters
	writeBatch func([]frame) error

	mutex    sync.Mutex
	controls []frame // at most one of each type
	messages []frame
	// byteCount includes the batch that is being written.
	byteCount int
	// writeTicks is the time for which the batch that is being written has made no progress.
	writeTicks int64
	// getAcknowledgedBytes counts what the peer has received. acknowledgedBytes is its result at the last progress.
	getAcknowledgedBytes func() uint64
	acknowledgedBytes    uint64
	isWriting            bool
	isClosed             bool
	writer               sync.WaitGroup
}

// pushMessage returns false if the queue is full or closed, or the budget is exhausted.
func (q *sendQueue) pushMessage(kind uint8, payload []byte) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	byteCount := q.byteCount + frameOverheadBytes + len(payload)
	if q.isClosed || byteCount > q.maxBytes || !q.isExempt && !q.budget.allowsQueueSize(byteCount) {
		return false
	}
	q.budget.byteCount.Add(int64(byteCount - q.byteCount))
	q.byteCount = byteCount
	q.messages = append(q.messages, frame{frameType: frameMessage, kind: kind, payload: payload})
	q.startWriter()
	return true
}

func (q *sendQueue) isHalfFull() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.byteCount >= q.maxBytes/2
}

// advanceWriteTicks returns the size of the queue if its write has exceeded maxBlockedTicks, or else 0.
func (q *sendQueue) advanceWriteTicks() (blockedBytes int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isWriting {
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

// pushControl queues f ahead of all messages. It replaces a queued frame of the
// same type, so a peer that pings without reading cannot grow the queue.
func (q *sendQueue) pushControl(f frame) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return
	}
	q.controls = slices.DeleteFunc(q.controls, func(queued frame) bool { return queued.frameType == f.frameType })
	q.controls = append(q.controls, f)
	q.startWriter()
}

// close refuses further frames and waits until the queued ones are sent or dropped.
func (q *sendQueue) close() {
	q.mutex.Lock()
	q.isClosed = true
	q.mutex.Unlock()
	q.writer.Wait()
}

func (q *sendQueue) startWriter() {
	if !q.isWriting {
		q.isWriting = true
		q.writer.Go(q.writeUntilEmpty)
	}
}

func (q *sendQueue) writeUntilEmpty() {
	for batch := q.takeBatch(0); len(batch) > 0; {
		counter := &q.counters.sent
		if q.writeBatch(batch) != nil {
			counter = &q.counters.dropped
		}
		releasedBytes := 0
		for _, f := range batch {
			if f.frameType == frameMessage {
				counter.addMessage(f.payload)
				releasedBytes += frameOverheadBytes + len(f.payload)
			}
		}
		batch = q.takeBatch(releasedBytes)
	}
}

// takeBatch releases the capacity of the previous batch and empties the queue.
func (q *sendQueue) takeBatch(releasedBytes int) []frame {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.byteCount -= releasedBytes
	q.budget.byteCount.Add(-int64(releasedBytes))
	q.writeTicks = 0
	batch := slices.Insert(q.messages, 0, q.controls...)
	q.controls, q.messages = nil, nil
	q.isWriting = len(batch) > 0
	return batch
}
