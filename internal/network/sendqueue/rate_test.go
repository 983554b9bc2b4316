package sendqueue

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	narrowRate = 6_250_000
	fastRate   = 200 * narrowRate
)

// linkModel is a node whose bursts to all peers pass one drop-tail queue. Lost bytes are counted but not sent again.
type linkModel struct {
	bytesPerSecond int
	maxQueueDelay  time.Duration
	// burstBytes are sent every second, in equal parts to the peers.
	burstBytes int
	// impairPath returns what the path to a peer adds.
	impairPath func(peerIndex int) (delay time.Duration, lossProbability float64)

	now, idleAt time.Duration
	scheduler   Scheduler[int, int]
	controller  RateController
	flows       []testFlow
	paths       []*Path
	// samples is indexed by the number of the sample that reports them, and then by peer.
	samples map[time.Duration]map[int]Sample
	random  *rand.Rand
}

// linkResult holds shares of what the link could carry, and of what was sent.
type linkResult struct {
	utilization, loss float64
	wasPaced          bool
}

func newLinkModel(peerCount, bytesPerSecond int, maxQueueDelay time.Duration, burstBytes int) *linkModel {
	m := &linkModel{
		bytesPerSecond: bytesPerSecond, maxQueueDelay: maxQueueDelay, burstBytes: burstBytes, flows: make([]testFlow, peerCount),
		samples: map[time.Duration]map[int]Sample{}, random: rand.New(rand.NewPCG(0, 0)), impairPath: func(int) (time.Duration, float64) { return 0, 0 },
	}
	for index := range m.flows {
		m.flows[index].Connection, m.paths = index, append(m.paths, &Path{})
	}
	return m
}

func (m *linkModel) runFor(duration time.Duration) (result linkResult) {
	sentBytes, droppedBytes := 0, 0
	for end := m.now + duration; m.now < end; m.now += time.Millisecond {
		if m.now%time.Second == 0 {
			m.pushBurst()
		}
		for flow := m.scheduler.Grant(m.now); flow != nil; flow = m.scheduler.Grant(m.now) {
			for _, chunk := range m.scheduler.Take(flow) {
				for offset := chunk.Start; offset < chunk.End; offset += 1500 {
					size := min(1500, chunk.End-offset)
					if sentBytes += size; !m.transmitPacket(flow.Connection, size) {
						droppedBytes += size
					}
				}
			}
			m.scheduler.Release(flow)
		}
		if m.now%SampleInterval == 0 {
			for index, sample := range m.samples[m.now/SampleInterval] {
				m.controller.AddSample(m.now, m.paths[index], sample)
			}
			m.controller.Update(m.now, m.paths, m.scheduler.TakeLimited())
			m.scheduler.SetRate(m.controller.GetRate())
			result.wasPaced = result.wasPaced || m.controller.GetRate() != Unlimited
		}
	}
	result.utilization = float64(sentBytes-droppedBytes) / (float64(m.bytesPerSecond) * duration.Seconds())
	result.loss = float64(droppedBytes) / float64(sentBytes)
	return result
}

// pushBurst replaces what remains of the previous burst.
func (m *linkModel) pushBurst() {
	const messageCount = 4
	for index := range m.flows {
		m.scheduler.Cancel(&m.flows[index], func(Message[int]) bool { return true })
	}
	for index := range messageCount * len(m.flows) {
		m.scheduler.Push(&m.flows[index%len(m.flows)], Message[int]{Size: m.burstBytes / len(m.flows) / messageCount, Priority: PriorityRelay})
	}
}

func (m *linkModel) transmitPacket(peerIndex, size int) (isQueued bool) {
	delay, lossProbability := m.impairPath(peerIndex)
	m.idleAt = max(m.idleAt, m.now)
	if isQueued = m.idleAt-m.now <= m.maxQueueDelay; isQueued {
		m.idleAt += time.Duration(size) * time.Second / time.Duration(m.bytesPerSecond)
	}
	minRoundTrip := time.Duration(2+peerIndex%5*50) * time.Millisecond
	roundTrip := minRoundTrip + delay + m.idleAt - m.now
	number := (m.now+roundTrip)/SampleInterval + 1
	if m.samples[number] == nil {
		m.samples[number] = map[int]Sample{}
	}
	sample := m.samples[number][peerIndex]
	if isQueued && m.random.Float64() >= lossProbability {
		sample.DeliveredBytes, sample.RoundTrip, sample.MinRoundTrip = sample.DeliveredBytes+size, roundTrip, minRoundTrip
	} else {
		sample.LostBytes += size
	}
	m.samples[number][peerIndex] = sample
	return isQueued
}

func TestOverloadedLinkIsFilledWithLittleLoss(t *testing.T) {
	for _, peerCount := range []int{3, 24, 149} {
		for _, maxQueueDelay := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 5 * time.Second} {
			m := newLinkModel(peerCount, narrowRate, maxQueueDelay, 2*narrowRate)
			m.runFor(20 * time.Second)
			result := m.runFor(30 * time.Second)
			require.Greater(t, result.utilization, 0.8, "%d peers, queue of %s", peerCount, maxQueueDelay)
			require.Less(t, result.loss, 0.15, "%d peers, queue of %s", peerCount, maxQueueDelay)
			require.Less(t, m.idleAt-m.now, 200*time.Millisecond, "%d peers, queue of %s", peerCount, maxQueueDelay)
		}
	}
}

func TestBurstsThatFitTheLinkArriveWithoutLoss(t *testing.T) {
	for _, peerCount := range []int{24, 149} {
		m := newLinkModel(peerCount, narrowRate, 100*time.Millisecond, narrowRate/2)
		m.runFor(5 * time.Second)
		result := m.runFor(30 * time.Second)
		require.InDelta(t, 0.5, result.utilization, 0.01, "%d peers", peerCount)
		require.Less(t, result.loss, 0.02, "%d peers", peerCount)
	}
}

func TestFastLinkIsNotPaced(t *testing.T) {
	var m *linkModel
	for name, impairPath := range map[string]func(int) (time.Duration, float64){
		"random loss":     func(int) (time.Duration, float64) { return 0, 0.05 },
		"busy processors": func(int) (time.Duration, float64) { return time.Duration(m.random.IntN(100)) * time.Millisecond, 0.01 },
		"a longer route":  func(int) (time.Duration, float64) { return 300 * time.Millisecond, 0 },
		"a congested third": func(index int) (time.Duration, float64) {
			return time.Duration(index%3/2) * time.Second, float64(index%3/2) / 2
		},
	} {
		m = newLinkModel(24, fastRate, 100*time.Millisecond, narrowRate)
		m.impairPath = impairPath
		require.False(t, m.runFor(time.Minute).wasPaced, name)
	}
}

func TestRateFollowsTheLink(t *testing.T) {
	m := newLinkModel(24, 4*narrowRate, 100*time.Millisecond, 3*narrowRate)
	m.runFor(10 * time.Second)
	m.bytesPerSecond = narrowRate
	m.runFor(6 * time.Second)
	require.Less(t, m.runFor(5*time.Second).loss, 0.05)

	m.impairPath = func(int) (time.Duration, float64) { return 100 * time.Millisecond, 0 }
	m.runFor(4 * routeWindow)
	require.Greater(t, m.runFor(10*time.Second).utilization, 0.8, "a longer route is no queue")

	m.bytesPerSecond = fastRate
	m.runFor(4 * time.Second)
	require.Greater(t, m.controller.GetRate(), 3*narrowRate)
	m.runFor(pacingTimeout)
	require.Equal(t, Unlimited, m.controller.GetRate())
}

func TestCongestionWithAnotherCauseDoesNotCollapseTheRate(t *testing.T) {
	var m *linkModel
	drawDelay := func() time.Duration { return time.Duration(m.random.IntN(100)) * time.Millisecond }
	for name, impairPath := range map[string]func(int) (time.Duration, float64){
		"random loss":     func(int) (time.Duration, float64) { return 0, 0.08 },
		"busy processors": func(int) (time.Duration, float64) { return drawDelay(), 0.01 },
		"cross traffic":   func(int) (time.Duration, float64) { return drawDelay(), 0.03 },
	} {
		m = newLinkModel(24, fastRate, 100*time.Millisecond, narrowRate)
		m.impairPath = func(int) (time.Duration, float64) { return 0, 0.3 }
		require.True(t, m.runFor(time.Second).wasPaced, name)
		m.impairPath = impairPath
		require.Greater(t, m.runFor(2*time.Minute).utilization*fastRate/narrowRate, 0.8, name)
	}
}

func TestOneOfTwoPeersDoesNotStartPacing(t *testing.T) {
	m := newLinkModel(2, fastRate, 100*time.Millisecond, narrowRate)
	m.impairPath = func(index int) (time.Duration, float64) {
		return time.Duration(index) * time.Second, 0.3 * float64(index)
	}
	require.False(t, m.runFor(time.Minute).wasPaced)
}
