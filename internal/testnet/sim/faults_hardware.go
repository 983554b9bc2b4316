package sim

import "time"

// A host within these limits still counts as online, so the liveness bounds apply to it.
const (
	maxOnlineSyncDelay    = 150 * time.Millisecond
	minOnlineSpeedPercent = 4
)

func slowDisk(s *simulation, target *host, duration time.Duration) bool {
	r := s.getStream("slow_disk", target.index)
	maxDelay := drawElement(r, maxOnlineSyncDelay, 600*time.Millisecond)
	return s.delaySyncs(target, r.drawDuration(0, maxDelay), duration)
}

func (s *simulation) delaySyncs(target *host, delay, duration time.Duration) (isInjected bool) {
	if target.syncDelay != 0 {
		return false
	}
	s.writeTrace("%s needs %s for each fsync", target, delay)
	target.syncDelay = delay
	s.scheduleAfter(duration, func() { target.syncDelay = 0 })
	if delay > maxOnlineSyncDelay {
		target.markImpaired(s.now + duration)
	}
	return true
}

// slowCPU uses very low speeds, because a small network has few messages to process.
func slowCPU(s *simulation, target *host, duration time.Duration) bool {
	return s.limitSpeed(target, 1+s.getStream("slow_cpu", target.index).IntN(10), duration)
}

// limitSpeed leaves target on the cost model afterwards, so that its queued jobs finish in order.
func (s *simulation) limitSpeed(target *host, speedPercent int, duration time.Duration) (isInjected bool) {
	if target.coreCount > 0 && target.speedPercent < 100 {
		return false
	}
	s.writeTrace("%s has one core at %d%% speed", target, speedPercent)
	target.coreCount, target.speedPercent = 1, speedPercent
	s.scheduleAfter(duration, func() { target.speedPercent = 100 })
	if speedPercent < minOnlineSpeedPercent {
		target.markImpaired(s.now + duration)
	}
	return true
}

// assignSlowHardware slows hosts for the whole fault phase, which unlike most faults outlasts the bounds on settlement.
func (s *simulation) assignSlowHardware() {
	for _, target := range s.hosts {
		if target.isByzantine {
			continue
		}
		r, duration := s.getStream("slow_hardware", target.index), s.plan.faultsEndAt-s.now
		if r.drawBool(s.plan.slowDiskPercent) && s.delaySyncs(target, r.drawDuration(maxOnlineSyncDelay*2/3, maxOnlineSyncDelay), duration) {
			s.incrementCounter("fault/lasting_slow_disk")
		}
		if r.drawBool(s.plan.slowCPUPercent) && s.limitSpeed(target, minOnlineSpeedPercent+r.IntN(10), duration) {
			s.incrementCounter("fault/lasting_slow_cpu")
		}
	}
}
