package sendqueue

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testRate = 1 << 20

type (
	testFlow      = Flow[int, int]
	testScheduler = Scheduler[int, int]
)

// sendUntil writes without delay from start until end, and returns the chunks in order.
func sendUntil(s *testScheduler, start, end time.Duration) (chunks []Chunk[int]) {
	for now, isWaiting := start, true; isWaiting && now <= end; now, isWaiting = s.GetWakeTime() {
		for flow := s.Grant(now); flow != nil; flow = s.Grant(now) {
			chunks = append(chunks, s.Take(flow)...)
			s.Release(flow)
		}
	}
	return chunks
}

func listCompleted(chunks []Chunk[int]) (values []int) {
	for _, chunk := range chunks {
		if chunk.IsLast() {
			values = append(values, chunk.Value)
		}
	}
	return values
}

func TestUnlimitedSchedulerGrantsAtOnceAndCoalesces(t *testing.T) {
	var s testScheduler
	var flow testFlow
	s.Push(&flow, Message[int]{Value: 1, Size: 100 << 10, Priority: PriorityRelay})
	require.Same(t, &flow, s.Grant(0))
	s.Push(&flow, Message[int]{Value: 2, Size: 100 << 10, Priority: PriorityRelay})
	require.Nil(t, s.Grant(0))
	require.Equal(t, []int{1, 2}, listCompleted(s.Take(&flow)))
	s.Release(&flow)
	require.True(t, flow.IsIdle())
	require.False(t, s.TakeLimited())
}

func TestPrioritiesDivideTheRateByTheirShares(t *testing.T) {
	var s testScheduler
	s.SetRate(testRate)
	// A priority that was alone for a while owes nothing afterwards.
	s.Push(&testFlow{}, Message[int]{Size: 100 * testRate, Priority: PriorityBackground})
	sendUntil(&s, 0, 10*time.Second)
	for priority := PriorityOrigin; priority < PriorityBackground; priority++ {
		s.Push(&testFlow{}, Message[int]{Size: 100 * testRate, Priority: priority})
	}
	var shares [priorityCount]float64
	for _, chunk := range sendUntil(&s, 10*time.Second, 20*time.Second) {
		shares[chunk.Priority] += float64(chunk.End-chunk.Start) / (10 * testRate)
	}
	require.InDeltaSlice(t, []float64{0, 8.0 / 23, 8.0 / 23, 4.0 / 23, 2.0 / 23, 1.0 / 23}, shares[:], 0.005)
	require.True(t, s.TakeLimited())
}

func TestUrgentMessageWaitsOnlyForThePartialMessageOfItsOwnFlow(t *testing.T) {
	var s testScheduler
	s.SetRate(testRate)
	var shared, other testFlow
	s.Push(&shared, Message[int]{Value: 1, Size: testRate, Priority: PriorityBackground})
	s.Push(&shared, Message[int]{Value: 2, Size: testRate, Priority: PriorityBackground})
	require.Empty(t, listCompleted(sendUntil(&s, 0, 0)))

	s.Push(&other, Message[int]{Value: 3, Size: 200})
	require.Equal(t, []int{3}, listCompleted(sendUntil(&s, 0, 0)))
	s.Push(&shared, Message[int]{Value: 4, Size: 200})
	chunks := sendUntil(&s, 0, 0)
	require.Equal(t, []int{1, 4}, listCompleted(chunks))
	require.Equal(t, 4, chunks[len(chunks)-1].Value, "the next background message is paced again")
}

func TestFlowsTakeTurnsByMessage(t *testing.T) {
	var s testScheduler
	s.SetRate(testRate)
	flows := make([]testFlow, 3)
	for value := range 6 {
		s.Push(&flows[value%len(flows)], Message[int]{Value: value, Size: testRate / 10, Priority: PriorityRelay})
	}
	require.Equal(t, []int{0}, listCompleted(sendUntil(&s, 0, 150*time.Millisecond)))
	require.Equal(t, []int{1, 2}, listCompleted(sendUntil(&s, 150*time.Millisecond, 350*time.Millisecond)))
}

func TestRandomOperationsDeliverOrCancelEachMessageOnce(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var s testScheduler
		flows := make([]testFlow, 4)
		// offsets holds the taken bytes of each unfinished message, and partialValues the one that each flow is writing.
		offsets, partialValues, lastValues := map[int]int{}, map[*testFlow]int{}, map[[2]any]int{}
		var granted []*testFlow
		writeFlow := func(flow *testFlow) {
			for _, chunk := range s.Take(flow) {
				require.Contains(t, offsets, chunk.Value)
				require.Equal(t, offsets[chunk.Value], chunk.Start)
				require.Contains(t, []int{0, chunk.Value}, partialValues[flow], "messages are interleaved")
				require.GreaterOrEqual(t, chunk.Value, lastValues[[2]any{flow, chunk.Priority}])
				offsets[chunk.Value], partialValues[flow], lastValues[[2]any{flow, chunk.Priority}] = chunk.End, chunk.Value, chunk.Value
				if chunk.IsLast() {
					delete(offsets, chunk.Value)
					delete(partialValues, flow)
				}
			}
			s.Release(flow)
		}
		for step := 1; step < 500 || len(offsets) > 0; step++ {
			require.Less(t, step, 100_000, "seed %d leaves messages queued", seed)
			flow, priority := &flows[random.IntN(len(flows))], Priority(random.IntN(int(priorityCount)))
			switch operation := random.IntN(10); {
			case operation < 3 && step < 500:
				offsets[step] = 0
				s.Push(flow, Message[int]{Value: step, Size: 1 + random.IntN(1<<random.IntN(19)), Priority: priority})
			case operation == 3:
				s.Cancel(flow, func(message Message[int]) bool {
					require.Zero(t, offsets[message.Value])
					if message.Value%2 == 0 {
						delete(offsets, message.Value)
					}
					return message.Value%2 == 0
				})
			case operation == 4:
				s.SetRate(random.IntN(4) * testRate)
			case operation < 8 && len(granted) > 0:
				writeFlow(granted[0])
				granted = granted[1:]
			default:
				if next := s.Grant(time.Duration(step) * time.Millisecond); next != nil {
					require.False(t, slices.Contains(granted, next), "a flow has two grants")
					granted = append(granted, next)
				}
			}
		}
	}
}
