package transport

import (
	"slices"
	"sync"

	"nerova.example/ledger/internal/network/sendqueue"
)

type frameChunk = sendqueue.Chunk[queuedFrame]

// writer moves the frames of one connection from the scheduler to the kernel.
// Its goroutine exists only while it has a grant. uplink.mutex guards its fields.
type writer struct {
	uplink *uplink
	// queues is indexed by lane.
	queues      *[LaneCount]sendQueue
	writeChunks func([]frameChunk) error

	flow sendqueue.Flow[grantee, queuedFrame]
	// controls holds the payload of the queued control frame of each type.
	controls                      map[frameType][]byte
	hasGrant, isRunning, isClosed bool
	// isUnsampled means that data was written after the kernel last reported none in flight.
	isUnsampled bool
	// idle is signaled when the flow has become idle.
	idle sync.Cond
}

func newWriter(u *uplink, queues *[LaneCount]sendQueue, writeChunks func([]frameChunk) error) *writer {
	w := &writer{uplink: u, queues: queues, writeChunks: writeChunks, controls: map[frameType][]byte{}}
	w.flow.Connection, w.idle.L = w, &u.mutex
	return w
}

// pushControl replaces a queued frame of the same type, so a peer that pings without reading cannot grow the queue.
func (w *writer) pushControl(f frame) {
	w.uplink.mutex.Lock()
	defer w.uplink.mutex.Unlock()
	if w.isClosed {
		return
	}
	_, isQueued := w.controls[f.frameType]
	w.controls[f.frameType] = f.payload
	if !isQueued {
		w.uplink.pushFrame(w, queuedFrame{frame: frame{frameType: f.frameType}}, sendqueue.PriorityUrgent)
	}
}

// close refuses further frames and waits until the queued ones are sent or dropped.
func (w *writer) close() {
	w.uplink.mutex.Lock()
	defer w.uplink.mutex.Unlock()
	for w.isClosed = true; !w.flow.IsIdle(); {
		w.idle.Wait()
	}
}

// abort refuses further frames and drops the queued ones.
func (w *writer) abort() {
	w.uplink.mutex.Lock()
	defer w.uplink.mutex.Unlock()
	w.dropFrames()
}

func (w *writer) dropFrames() {
	w.isClosed = true
	for _, message := range w.uplink.scheduler.Clear(&w.flow) {
		w.releaseFrame(message.Value, false)
	}
	w.idle.Broadcast()
}

func (w *writer) releaseFrame(f queuedFrame, isSent bool) {
	if f.frameType.isControl() {
		return
	}
	if q := &w.queues[f.lane]; isSent {
		q.writeTicks = 0
		q.releaseMessage(f.payload, &q.counters.sent)
	} else {
		q.releaseMessage(f.payload, &q.counters.dropped)
	}
}

func (w *writer) acceptGrant() {
	w.hasGrant = true
	if !w.isRunning {
		w.isRunning = true
		go w.writeWhileGranted()
	}
}

func (w *writer) writeWhileGranted() {
	u := w.uplink
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for w.hasGrant {
		w.hasGrant = false
		chunks := w.takeChunks()
		if slices.ContainsFunc(chunks, func(chunk frameChunk) bool { return chunk.Priority != sendqueue.PriorityUrgent }) {
			w.isUnsampled = true
			u.startSampling()
		}
		u.mutex.Unlock()
		err := w.writeChunks(chunks)
		u.mutex.Lock()
		for _, chunk := range chunks {
			if chunk.IsLast() {
				w.releaseFrame(chunk.Value, err == nil)
			}
		}
		if err != nil {
			w.dropFrames()
		}
		u.scheduler.Release(&w.flow)
		u.grantWrites()
	}
	w.isRunning = false
	w.idle.Broadcast()
}

func (w *writer) takeChunks() []frameChunk {
	chunks := w.uplink.scheduler.Take(&w.flow)
	for index := range chunks {
		if chunk := &chunks[index]; chunk.Value.frameType.isControl() {
			chunk.Value.payload = w.controls[chunk.Value.frameType]
			chunk.Size = chunk.Value.getSize()
			chunk.End = chunk.Size
			delete(w.controls, chunk.Value.frameType)
		}
	}
	return chunks
}
