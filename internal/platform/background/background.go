// Package background runs work that nobody waits for while the rest of the process is idle.
// A low thread priority would suspend such work inside locks, the kernel's included.
// journal/slow-validator.md has the measurements.
package background

import (
	"runtime/metrics"
	"sync"
	"time"

	"nerova.example/ledger/internal/platform/parallel"
)

const (
	// maxPauseFactor leaves background work 3% of one core in a process that is never idle.
	maxPauseFactor = 32
	// Steps shorter than sampleInterval share one pause.
	sampleInterval = 2 * time.Millisecond
	// maxWorkDuration bounds a step's duration, which includes any time for which the process was suspended.
	maxWorkDuration = 100 * time.Millisecond
	// maxSlowStepCount tolerates steps that were slow only because they were preempted.
	maxSlowStepCount = 8
)

var pacer struct {
	mutex sync.Mutex
	// workDuration is that of the steps since the last pause.
	workDuration time.Duration
	// slowStepCount counts the steps before postponedUntil that took sampleInterval or longer, less the others.
	postponedUntil time.Time
	slowStepCount  int
}

// PostponeSlowSteps lets steps run without pauses while most are fast, and
// then delays the others until duration has passed.
func PostponeSlowSteps(duration time.Duration) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.postponedUntil, pacer.slowStepCount = time.Now().Add(duration), 0
}

// IsProcessBusy reports whether goroutines other than the caller demand at least half of the cores
// at this instant. Unlike CPU time, demand does not fall when a hypervisor or a quota withholds the cores.
func IsProcessBusy() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	otherCount := int(samples[0].Value.Uint64()+samples[1].Value.Uint64()) - 1
	return 2*otherCount >= parallel.WorkerCount()
}

// RunStep calls step, which should take a few milliseconds, and then pauses while the process
// is busy. The steps of all callers run one at a time, and must not nest.
func RunStep(step func()) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	startedAt := time.Now()
	step()
	if startedAt.Before(pacer.postponedUntil) {
		postponeIfSlow(time.Since(startedAt))
	} else if pacer.workDuration += time.Since(startedAt); pacer.workDuration >= sampleInterval {
		waitUntilIdle(min(pacer.workDuration, maxWorkDuration), IsProcessBusy)
		pacer.workDuration = 0
	}
}

func postponeIfSlow(stepDuration time.Duration) {
	if stepDuration < sampleInterval {
		pacer.slowStepCount = max(0, pacer.slowStepCount-1)
	} else if pacer.slowStepCount++; pacer.slowStepCount == maxSlowStepCount {
		time.Sleep(time.Until(pacer.postponedUntil))
	}
}

// waitUntilIdle requires a busy process to stay idle for workDuration, so that a
// long step does not begin in a short gap, such as an fsync.
func waitUntilIdle(workDuration time.Duration, isBusy func() bool) {
	var idleAt time.Time
	for startedAt := time.Now(); time.Since(startedAt) < maxPauseFactor*workDuration; time.Sleep(sampleInterval) {
		if isBusy() {
			idleAt = time.Now().Add(workDuration)
		} else if !time.Now().Before(idleAt) {
			return
		}
	}
}
