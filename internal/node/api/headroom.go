package api

import (
	"sync"
	"syscall"
	"time"

	"nerova.example/ledger/internal/platform/parallel"
)

// journal/client-fairness.md has the measurements behind these values.
const (
	// targetUtilization is well below 1 because a block's work comes in bursts.
	targetUtilization = 0.5
	minHeadroom       = 1.0 / 16
	// headroomInterval spans a block, so that a sample includes its burst.
	headroomInterval = time.Second
)

// headroomMeter is an integral controller that holds the process at targetUtilization.
type headroomMeter struct {
	mutex     sync.Mutex
	sampledAt time.Time
	cpuTime   time.Duration
	headroom  float64
}

func newHeadroomMeter() *headroomMeter {
	return &headroomMeter{sampledAt: time.Now(), cpuTime: readCPUTime(), headroom: 1}
}

func (m *headroomMeter) getHeadroom() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := time.Since(m.sampledAt); elapsed >= headroomInterval {
		cpuTime := readCPUTime()
		m.headroom = computeHeadroom(m.headroom, (cpuTime-m.cpuTime).Seconds()/elapsed.Seconds()/float64(parallel.WorkerCount()))
		m.sampledAt, m.cpuTime = m.sampledAt.Add(elapsed), cpuTime
	}
	return m.headroom
}

// computeHeadroom has a gain of 2, because clients at a headroom of 1 use about half the cores.
func computeHeadroom(previous, utilization float64) float64 {
	return min(max(previous+2*(targetUtilization-utilization), minHeadroom), 2*previous, 1)
}

// readCPUTime returns the user and system time of the process.
func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
