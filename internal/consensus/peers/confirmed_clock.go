package peers

import "time"

// ConfirmedClock continues the wall clock on the monotonic clock from the start, or the last commit whose
// block time agreed with it, so a later step of the wall clock does not move it.
type ConfirmedClock struct {
	// originMs is the confirmed time at monotonic time zero.
	originMs uint64
}

// NewConfirmedClock returns a clock that shows wallTimeMs at now.
func NewConfirmedClock(now time.Duration, wallTimeMs uint64) ConfirmedClock {
	return ConfirmedClock{originMs: wallTimeMs - uint64(now.Milliseconds())}
}

// RecordCommit confirms wallTimeMs if it agrees with blockTimeMs, the time of a proposal that has just committed.
func (c *ConfirmedClock) RecordCommit(now time.Duration, wallTimeMs, blockTimeMs uint64) {
	if ComputeBlockAge(wallTimeMs, blockTimeMs).Abs() <= ClockTolerance/2 {
		*c = NewConfirmedClock(now, wallTimeMs)
	}
}

// GetTimeMs returns the confirmed time at now.
func (c *ConfirmedClock) GetTimeMs(now time.Duration) uint64 {
	return c.originMs + uint64(now.Milliseconds())
}
