package sim

import (
	"container/heap"
	"time"
)

type event struct {
	dueAt time.Duration
	// sequence orders the events of one instant by their creation.
	sequence uint64
	action   func()
}

// eventQueue is the simulated clock.
type eventQueue struct {
	now          time.Duration
	nextSequence uint64
	events       eventHeap
}

func (q *eventQueue) scheduleAt(dueAt time.Duration, action func()) {
	q.nextSequence++
	heap.Push(&q.events, &event{dueAt: max(dueAt, q.now), sequence: q.nextSequence, action: action})
}

func (q *eventQueue) scheduleAfter(delay time.Duration, action func()) {
	q.scheduleAt(q.now+delay, action)
}

func (q *eventQueue) runUntil(deadline time.Duration) {
	for len(q.events) > 0 && q.events[0].dueAt <= deadline {
		next := heap.Pop(&q.events).(*event)
		q.now = next.dueAt
		next.action()
	}
	q.now = deadline
}

// eventHeap implements heap.Interface.
type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h eventHeap) Less(i, j int) bool {
	return h[i].dueAt < h[j].dueAt || (h[i].dueAt == h[j].dueAt && h[i].sequence < h[j].sequence)
}

func (h *eventHeap) Push(value any) { *h = append(*h, value.(*event)) }

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
