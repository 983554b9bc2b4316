package lanes

import (
	"cmp"
	"time"
)

const (
	// Once a transaction has waited minWait for a batch, the backlog is limited for maxWait to what drained within
	// drainPeriod. A limit on the wait alone would admit three times as much work at three times the capacity.
	minWait     = 400 * time.Millisecond
	maxWait     = 2 * time.Second
	drainPeriod = time.Second
	// While no owner states a limit, the wait is due to a path, a stall or this node's
	// credit. stallAllowance of it then does not count, and twice as much after a fault.
	stallAllowance = time.Second
	// minBacklogUnits is permitted to an origin that has no recent traffic, unless blocks are very small.
	minBacklogUnits = 128
	// A fault is no sign of overload. For faultDuration after one, the backlog may reach
	// what drains within that time and the time without a block, because the clients of an outage all
	// return at once. Their backlog gets half of the outage to drain.
	faultDuration = 3 * time.Second
	// maxOutage is the time for which the SDKs retry.
	maxOutage = 30 * time.Second
	// maxFaultDetectionDelay is how long a fault may have limited the backlog before it is noticed.
	maxFaultDetectionDelay = time.Second
)

// backlog holds the admitted transactions that no batch has held yet, and derives from them how many more to admit.
type backlog struct {
	// entries begins with the oldest, once getWait has removed those that have left.
	entries []*entry
	units   int
	// drained does not decay between echoes, so a failed round does not lower it.
	drained meter
	// recentlyDrained covers creditPeriod, and so follows a step in the load sooner.
	recentlyDrained meter
	// The backlog is limited from limitedSince to limitedUntil. Until faultyUntil it may reach a multiple of drainedBeforeFault.
	limitedSince, limitedUntil, faultyUntil time.Duration
	hasCommitSinceFault                     bool
	drainedBeforeFault                      int
	// faultAt is the committedAt of the last block before the fault. outage is how long that has lacked a successor with transactions.
	committedAt, faultAt, outage time.Duration
	// ownerLimitedUntil is maxWait after an owner last stated a limit for transactions that had waited minWait.
	ownerLimitedUntil time.Duration
	// Until retryingUntil, new transactions may wait behind those that an owner has failed.
	retryingUntil time.Duration
}

func (b *backlog) addEntry(added *entry) {
	b.entries, b.units = append(b.entries, added), b.units+added.units
}

func (b *backlog) removeEntry(left *entry) {
	if !left.wasEchoed {
		left.wasEchoed, b.units = true, b.units-left.units
	}
}

func (b *backlog) recordEchoes(now time.Duration, units int) {
	b.drained.add(now, drainPeriod, units)
	b.recentlyDrained.add(now, creditPeriod, units)
}

// getWait ignores the transactions that an owner has failed, whose wait is no sign of overload.
func (b *backlog) getWait(now time.Duration) time.Duration {
	for len(b.entries) > 0 && (b.entries[0].wasEchoed || b.entries[0].failureCount > 0) {
		b.entries[0], b.entries = nil, b.entries[1:]
	}
	if len(b.entries) == 0 {
		return 0
	}
	return now - b.entries[0].admittedAt
}

// recordFault notes a late block or a failed owner. Overload causes those too, so an origin
// whose backlog was limited before the fault gains nothing, and only an outage extends the allowance.
func (b *backlog) recordFault(now time.Duration) {
	switch {
	case now < b.faultyUntil && !b.hasCommitSinceFault:
	case now >= b.faultyUntil && (now >= b.limitedUntil || now < b.limitedSince+maxFaultDetectionDelay):
		b.drainedBeforeFault, b.faultAt, b.hasCommitSinceFault = int(b.drained.sum), cmp.Or(b.committedAt, now), false
	default:
		return
	}
	b.outage = min(max(0, now-b.faultAt-maxFaultDetectionDelay), maxOutage)
	b.faultyUntil = now + faultDuration + b.outage/2
}

func (b *backlog) recordCommit(now time.Duration, hasTransactions bool) {
	b.committedAt, b.hasCommitSinceFault = now, b.hasCommitSinceFault || hasTransactions
}

// countFreeUnits returns how much more may be admitted. burstUnits is the limit without any sign of overload,
// and shareUnits is this node's equal part of a full block.
func (b *backlog) countFreeUnits(now, roundTrip time.Duration, burstUnits, shareUnits int) int {
	wait, limit, minUnits := b.getWait(now), burstUnits, min(minBacklogUnits, 1+shareUnits)
	// An echo takes three hops, which on long paths exceed minWait without any queue. A hand-over adds as much.
	transit := min(max(0, 3*roundTrip-minWait*3/2), maxWait)
	if now >= b.ownerLimitedUntil {
		transit += stallAllowance
		if now < b.faultyUntil {
			transit += stallAllowance
		}
	}
	if wait -= transit; wait >= minWait {
		if now >= b.limitedUntil {
			b.limitedSince = now
		}
		b.limitedUntil = now + maxWait
	}
	if wait >= maxWait {
		limit = 0
		if now < b.retryingUntil {
			limit = minUnits
		}
	} else if now < b.limitedUntil {
		limit = max(minUnits, int(b.drained.sum))
		// A backlog also forms while the credit grows after a step, which drained does not show yet.
		if now < b.limitedSince+maxWait {
			limit = max(limit, int(b.recentlyDrained.sum*float64(drainPeriod)/float64(creditPeriod)))
		}
		limit += int(b.drained.sum * float64(transit) / float64(drainPeriod))
	}
	if now < b.faultyUntil {
		limit = max(limit, int(float64(max(minUnits, b.drainedBeforeFault))*float64(faultDuration+b.outage*5/4)/float64(drainPeriod)))
	}
	return max(0, limit-b.units)
}
