package peers

import "time"

// ConfirmedClock continues the wall clock on the monotonic clock from the last commit whose
// block time agreed with it, so a later step of the wall clock does not move it.
type ConfirmedClock struct {
	// OriginMs is the confirmed time at monotonic time zero, or zero before the first agreement.
	OriginMs uint64
}

// RecordCommit confirms wallTimeMs if it agrees with blockTimeMs, the time of a proposal that has just committed.
func (c *ConfirmedClock) RecordCommit(now time.Duration, wallTimeMs, blockTimeMs uint64) {
	if ComputeBlockAge(wallTimeMs, blockTimeMs).Abs() <= ClockTolerance/2 {
		c.OriginMs = wallTimeMs - uint64(now.Milliseconds())
	}
}

// GetTimeMs returns the confirmed time at now, or wallTimeMs if no commit has agreed with the wall clock.
func (c *ConfirmedClock) GetTimeMs(now time.Duration, wallTimeMs uint64) uint64 {
	if c.OriginMs == 0 {
		return wallTimeMs
	}
	return c.OriginMs + uint64(now.Milliseconds())
}
