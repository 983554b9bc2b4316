package snapshot

import "time"

const (
	// maxIdleDuration lets a requester scan its local state before its first read. One that takes
	// longer selects another state, and keeps the result of the scan.
	maxIdleDuration = 15 * time.Minute
	// minBytesPerSecond is a quarter of what each of maxSourceCount sources sends over a link of 2 Mbit/s.
	minBytesPerSecond = 4 << 10
)

// activity tells a download from a lease that is only renewed. Each read postpones idleAt in
// proportion to its size, so occasional small reads do not count as a download.
type activity struct {
	startedAt, idleAt time.Time
	readSize          int64
}

func newActivity(now time.Time) *activity {
	return &activity{startedAt: now, idleAt: now.Add(maxIdleDuration)}
}

func (a *activity) recordRead(size int, now time.Time) {
	remaining := max(a.idleAt.Sub(now), -maxIdleDuration) + time.Duration(size)*time.Second/minBytesPerSecond
	a.idleAt, a.readSize = now.Add(min(remaining, maxIdleDuration)), a.readSize+int64(size)
}

func (a *activity) isIdle(now time.Time) bool { return !now.Before(a.idleAt) }

func (a *activity) computeReadRate(now time.Time) float64 {
	return float64(a.readSize) / now.Sub(a.startedAt).Seconds()
}
