// Package background paces work that nobody waits for by the CPU load of the rest of the process.
// A low thread priority would suspend such work inside locks, the kernel's included.
package background

import (
	"sync"
	"syscall"
	"time"

	"nerova.example/ledger/internal/platform/parallel"
)

const (
	// maxPauseFactor leaves background work a ninth of one core while other work occupies all.
	maxPauseFactor = 8
	// sampleInterval spans several ticks of the kernel's CPU accounting.
	sampleInterval = 100 * time.Millisecond
	// Shorter pauses accumulate, because a sleep lasts at least a millisecond.
	minPause = 2 * time.Millisecond
)

var pacer struct {
	mutex     sync.Mutex
	sampledAt time.Time
	// cpuTime is the process's at sampledAt, plus the duration of the steps since.
	cpuTime time.Duration
	// utilization is the share of the usable cores that other work took in the last sample.
	utilization float64
	pause       time.Duration
}

// ReadCPUTime returns the user and system time of the process.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// RunStep calls step, which should take a few milliseconds, and then pauses in proportion to its
// duration and to the load. The steps of all callers run one at a time, and must not nest.
func RunStep(step func()) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	startedAt := time.Now()
	step()
	duration := time.Since(startedAt)
	pacer.cpuTime += duration
	if elapsed := time.Since(pacer.sampledAt); elapsed >= sampleInterval {
		cpuTime := ReadCPUTime()
		pacer.utilization = (cpuTime - pacer.cpuTime).Seconds() / elapsed.Seconds() / float64(parallel.WorkerCount())
		pacer.sampledAt, pacer.cpuTime = time.Now(), cpuTime
	}
	if pacer.pause += computePause(duration, pacer.utilization); pacer.pause >= minPause {
		time.Sleep(pacer.pause)
		pacer.pause = 0
	}
}

// computePause bounds the duration, which includes any time for which the process was suspended.
func computePause(duration time.Duration, utilization float64) time.Duration {
	return time.Duration(float64(min(duration, sampleInterval)) * maxPauseFactor * min(max(utilization, 0), 1))
}
