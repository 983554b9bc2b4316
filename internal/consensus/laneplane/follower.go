package laneplane

import "time"

const (
	// A follower has a backlog if what was pending maxFollowerWait ago has not committed. It then holds at most what
	// has committed within that time, and a quarter more so that the rate can grow, until followerBacklogDuration has passed.
	maxFollowerWait         = 3 * time.Second
	followerBacklogDuration = 5 * time.Second
	// minFollowerUnits is permitted to a follower that has no recent traffic.
	minFollowerUnits = 128
)

// followerSample describes a follower's mempool at a commit.
type followerSample struct {
	at time.Duration
	// The block held committedUnits, and left pendingUnits.
	committedUnits, pendingUnits int
}

// followerLimit derives the admission limit of a follower, which sees no batches, from the commits of its transactions.
type followerLimit struct {
	// samples begins with the last one that is at least maxFollowerWait old.
	samples         []followerSample
	backloggedUntil time.Duration
}

// recordCommit returns the admission limit. burstUnits is the least without a backlog.
func (l *followerLimit) recordCommit(sample followerSample, burstUnits int) (limit int) {
	l.samples = append(l.samples, sample)
	for len(l.samples) > 1 && sample.at-l.samples[1].at >= maxFollowerWait {
		l.samples = l.samples[1:]
	}
	oldest, drainedUnits := l.samples[0], 0
	for _, later := range l.samples[1:] {
		drainedUnits += later.committedUnits
	}
	// A few transactions may be invalid or disputed, and an outage leaves too few blocks to tell.
	if sample.at-oldest.at >= maxFollowerWait && len(l.samples) > 3 && oldest.pendingUnits > drainedUnits+minFollowerUnits {
		l.backloggedUntil = sample.at + followerBacklogDuration
	}
	if sample.at < l.backloggedUntil {
		return max(minFollowerUnits, drainedUnits*5/4)
	}
	return max(burstUnits, drainedUnits*5/4)
}
