// Package sendqueue decides when a node sends which bytes to which peer. A Scheduler holds the
// unsent messages of all connections and releases them by priority, at the rate that a
// RateController has measured. The excess therefore waits here, where a vote can pass it and
// the caller can cancel it, and not in the kernel or in the queue of a router.
//
// Both types are deterministic: they read no clock, perform no I/O and are not safe for
// concurrent use. The transport and the simulator drive them in the same way:
//
//	scheduler.Push(flow, message)
//	for flow := scheduler.Grant(now); flow != nil; flow = scheduler.Grant(now) {
//		chunks := scheduler.Take(flow)
//		// Write chunks. Once the connection has accepted them, call Release(flow) and repeat the loop.
//	}
//	// Repeat the loop at GetWakeTime.
//
// journal/send-queue.md has the measurements.
package sendqueue

import (
	"fmt"
	"slices"
	"time"
)

// Priority is a class of messages. Those of one flow and one priority leave in order.
type Priority uint8

// The priorities. Each but the first has a share of the rate, so none starves.
const (
	// PriorityUrgent is for small messages on which a round waits. They are not paced.
	PriorityUrgent Priority = iota
	// PriorityOrigin is for the first hop of data, which every later hop waits for.
	PriorityOrigin
	// PriorityRelay is for data that this node passes on.
	PriorityRelay
	// PriorityClient is for replies to clients that share the link.
	PriorityClient
	// PriorityRepair is for replies to peers that lack data of the current height.
	PriorityRepair
	// PriorityBackground is for committed blocks and snapshots.
	PriorityBackground
	priorityCount
)

// costsPerByte holds the inverse shares.
var costsPerByte = [priorityCount]int64{PriorityOrigin: 1, PriorityRelay: 1, PriorityClient: 2, PriorityRepair: 4, PriorityBackground: 8}

const (
	// Unlimited is the rate of a link that needs no pacing.
	Unlimited = 0
	// A paced grant lasts grantDuration at the current rate, within these sizes.
	grantDuration                = 4 * time.Millisecond
	minGrantBytes, maxGrantBytes = 4 << 10, 250 << 10
	// maxBurstDuration of unused rate may be sent at once, which makes up for a late timer.
	maxBurstDuration = 15 * time.Millisecond
)

// Message is a Value of Size bytes.
type Message[T any] struct {
	Value    T
	Size     int
	Priority Priority
}

// Chunk is the bytes of a message from Start to End.
type Chunk[T any] struct {
	Message[T]
	Start, End int
}

// IsLast reports whether the chunk completes its message.
func (c Chunk[T]) IsLast() bool { return c.End == c.Size }

// Flow is the unsent messages of one connection, which carries one message at a time.
// The zero value is an empty flow.
type Flow[C, T any] struct {
	// Connection is for the caller.
	Connection C

	queues [priorityCount][]Message[T]
	// The first message of queues[partialPriority] has been taken up to partialOffset, unless that is zero.
	partialPriority Priority
	partialOffset   int
	// isListed means that the flow is in Scheduler.ready[listedPriority].
	isListed       bool
	listedPriority Priority
	// isBusy is set from Grant until Release.
	isBusy       bool
	grantedBytes int
}

// IsIdle reports whether the flow holds no message and no grant.
func (f *Flow[C, T]) IsIdle() bool { return !f.isBusy && !f.isListed }

// findPriority returns the highest priority that has a message. A partial message
// inherits it, because nothing else can leave before its end.
func (f *Flow[C, T]) findPriority() (priority Priority, found bool) {
	index := slices.IndexFunc(f.queues[:], func(queue []Message[T]) bool { return len(queue) > 0 })
	return Priority(index), index >= 0
}

// countBytes returns the size of the next grant, up to maxBytes. Only its first message may be split, so that the turn ends with a message.
func (f *Flow[C, T]) countBytes(priority Priority, maxBytes int) (byteCount int) {
	if f.partialOffset > 0 {
		return min(f.queues[f.partialPriority][0].Size-f.partialOffset, maxBytes)
	}
	for _, message := range f.queues[priority] {
		if byteCount > 0 && byteCount+message.Size > maxBytes {
			break
		}
		byteCount += message.Size
	}
	return min(byteCount, maxBytes)
}

// Scheduler shares one uplink among flows. A flow whose connection blocks keeps its
// grant and gets no other, so it delays no other flow. The zero value is Unlimited.
type Scheduler[C, T any] struct {
	// ready holds, in the order of their turns, the flows that have a message and no grant.
	ready [priorityCount][]*Flow[C, T]
	// costs holds the virtual time at which the next grant of each priority starts, and virtualTime that of the last grant.
	costs       [priorityCount]int64
	virtualTime int64

	bytesPerSecond int
	// idleAt is when the granted bytes will have left at bytesPerSecond.
	idleAt     time.Duration
	wasLimited bool
}

// SetRate sets the limit for all priorities but PriorityUrgent.
func (s *Scheduler[C, T]) SetRate(bytesPerSecond int) { s.bytesPerSecond = bytesPerSecond }

// TakeLimited reports whether the rate has delayed a message since the last call.
func (s *Scheduler[C, T]) TakeLimited() (wasLimited bool) {
	wasLimited, s.wasLimited = s.wasLimited, false
	return wasLimited
}

// Push appends message to flow. The caller bounds the memory.
func (s *Scheduler[C, T]) Push(flow *Flow[C, T], message Message[T]) {
	if message.Size <= 0 {
		panic(fmt.Sprintf("sendqueue: message.Size is %d, expected at least 1", message.Size))
	}
	flow.queues[message.Priority] = append(flow.queues[message.Priority], message)
	s.listFlow(flow)
}

// Cancel removes the messages of flow for which shouldCancel returns true. It calls that once for each
// message of which no byte was taken. It skips urgent and background messages, whose number peers control.
func (s *Scheduler[C, T]) Cancel(flow *Flow[C, T], shouldCancel func(Message[T]) bool) {
	for priority := PriorityOrigin; priority < PriorityBackground; priority++ {
		queue, keptCount := flow.queues[priority], 0
		if flow.partialOffset > 0 && flow.partialPriority == priority {
			keptCount = 1
		}
		flow.queues[priority] = queue[:keptCount+len(slices.DeleteFunc(queue[keptCount:], shouldCancel))]
	}
	s.listFlow(flow)
}

// Clear removes and returns all messages of a flow whose connection has ended.
func (s *Scheduler[C, T]) Clear(flow *Flow[C, T]) []Message[T] {
	messages := slices.Concat(flow.queues[:]...)
	flow.queues, flow.partialOffset = [priorityCount][]Message[T]{}, 0
	s.listFlow(flow)
	return messages
}

// listFlow moves flow to the list of its priority, unless it is there already.
func (s *Scheduler[C, T]) listFlow(flow *Flow[C, T]) {
	priority, hasMessage := flow.findPriority()
	if flow.isBusy || flow.isListed && hasMessage && priority == flow.listedPriority {
		return
	}
	if list := &s.ready[flow.listedPriority]; flow.isListed {
		*list = slices.DeleteFunc(*list, func(other *Flow[C, T]) bool { return other == flow })
	}
	if flow.isListed = hasMessage; !hasMessage {
		return
	}
	flow.listedPriority = priority
	// A part of a message is of no use, so flows take turns by message. Only background messages are too large for that.
	if flow.partialOffset > 0 && priority != PriorityBackground {
		s.ready[priority] = slices.Insert(s.ready[priority], 0, flow)
	} else {
		s.ready[priority] = append(s.ready[priority], flow)
	}
}

// Grant returns a flow that may send now, or nil. The caller must call Take and then Release for it.
func (s *Scheduler[C, T]) Grant(now time.Duration) *Flow[C, T] {
	if len(s.ready[PriorityUrgent]) > 0 {
		return s.grantFlow(PriorityUrgent, maxGrantBytes)
	}
	priority, found := s.selectPriority()
	if !found {
		return nil
	}
	if s.bytesPerSecond == Unlimited {
		return s.grantFlow(priority, maxGrantBytes)
	}
	if now < s.idleAt {
		s.wasLimited = true
		return nil
	}
	maxBytes := min(max(int(float64(s.bytesPerSecond)*grantDuration.Seconds()), minGrantBytes), maxGrantBytes)
	byteCount := s.ready[priority][0].countBytes(priority, maxBytes)
	s.idleAt = max(s.idleAt, now-maxBurstDuration) + time.Duration(byteCount)*time.Second/time.Duration(s.bytesPerSecond)
	s.virtualTime = max(s.virtualTime, s.costs[priority])
	s.costs[priority] = s.virtualTime + int64(byteCount)*costsPerByte[priority]
	return s.grantFlow(priority, byteCount)
}

// selectPriority implements start-time fair queueing: a priority saves up no share while it has no message.
func (s *Scheduler[C, T]) selectPriority() (selected Priority, found bool) {
	for priority := PriorityOrigin; priority < priorityCount; priority++ {
		if len(s.ready[priority]) > 0 && (!found || max(s.costs[priority], s.virtualTime) < s.costs[selected]) {
			selected, found = priority, true
		}
	}
	return selected, found
}

func (s *Scheduler[C, T]) grantFlow(priority Priority, byteCount int) *Flow[C, T] {
	flow := s.ready[priority][0]
	s.ready[priority][0], s.ready[priority] = nil, s.ready[priority][1:]
	flow.isListed, flow.isBusy, flow.grantedBytes = false, true, byteCount
	return flow
}

// GetWakeTime follows a Grant that returned nil. It returns when Grant will succeed without another call, if ever.
func (s *Scheduler[C, T]) GetWakeTime() (wakeAt time.Duration, found bool) {
	_, found = s.selectPriority()
	return s.idleAt, found
}

// Take removes the granted bytes from flow. It may follow Grant with a delay, during which
// more messages can join the write or be canceled. It never splits an urgent message.
func (s *Scheduler[C, T]) Take(flow *Flow[C, T]) (chunks []Chunk[T]) {
	if !flow.isBusy {
		panic("sendqueue: Take without Grant")
	}
	for flow.grantedBytes > 0 {
		priority, hasMessage := flow.findPriority()
		// The grant is for one priority, so an urgent message does not pull paced ones along.
		if !hasMessage || priority > flow.listedPriority {
			break
		}
		if flow.partialOffset > 0 {
			priority = flow.partialPriority
		}
		queue := &flow.queues[priority]
		chunk := Chunk[T]{Message: (*queue)[0], Start: flow.partialOffset, End: (*queue)[0].Size}
		if priority != PriorityUrgent {
			chunk.End = min(chunk.End, chunk.Start+flow.grantedBytes)
		}
		flow.partialPriority, flow.partialOffset = priority, chunk.End
		if chunk.IsLast() {
			(*queue)[0], *queue, flow.partialOffset = Message[T]{}, (*queue)[1:], 0
		}
		flow.grantedBytes -= chunk.End - chunk.Start
		chunks = append(chunks, chunk)
	}
	return chunks
}

// Release ends the grant of flow, once its connection has accepted the chunks.
func (s *Scheduler[C, T]) Release(flow *Flow[C, T]) {
	flow.isBusy, flow.grantedBytes = false, 0
	s.listFlow(flow)
}
