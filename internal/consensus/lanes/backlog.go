package lanes

import "time"

const (
	// Once a transaction has waited minWait for a batch, the backlog is limited for maxWait to what drained within
	// drainPeriod. A limit on the wait alone would admit three times as much work at three times the capacity.
	minWait     = 400 * time.Millisecond
	maxWait     = 2 * time.Second
	drainPeriod = time.Second
	// minBacklogUnits is permitted to an origin that has no recent traffic.
	minBacklogUnits = 128
	// A fault is no sign of overload. For faultDuration after one, the backlog may reach what drains within that time.
	faultDuration = 3 * time.Second
)

// backlog holds the admitted transactions that no batch has held yet, and derives from them how many more to admit.
type backlog struct {
	// entries begins with the oldest, once getWait has removed those that have left.
	entries []*entry
	units   int
	// drained does not decay between echoes, so a failed round does not lower it.
	drained meter
	// The backlog is limited until limitedUntil. Until faultyUntil the limit is at least faultUnits.
	limitedUntil, faultyUntil time.Duration
	faultUnits                int
}

func (b *backlog) addEntry(added *entry) {
	b.entries, b.units = append(b.entries, added), b.units+added.units
}

func (b *backlog) removeEntry(left *entry) {
	if !left.wasEchoed {
		left.wasEchoed, b.units = true, b.units-left.units
	}
}

func (b *backlog) getWait(now time.Duration) time.Duration {
	for len(b.entries) > 0 && b.entries[0].wasEchoed {
		b.entries[0], b.entries = nil, b.entries[1:]
	}
	if len(b.entries) == 0 {
		return 0
	}
	return now - b.entries[0].admittedAt
}

// recordFault notes a late block or a failed owner. An origin that was already at its limit gains nothing.
func (b *backlog) recordFault(now time.Duration) {
	if now >= b.faultyUntil {
		b.faultUnits = 0
		if b.units < b.getOverloadLimit() {
			b.faultUnits = b.getOverloadLimit() * int(faultDuration/drainPeriod)
		}
	}
	b.faultyUntil = now + faultDuration
}

func (b *backlog) getOverloadLimit() int { return max(minBacklogUnits, int(b.drained.sum)) }

// countFreeUnits returns how much more may be admitted. burstUnits is the limit without any sign of overload.
func (b *backlog) countFreeUnits(now time.Duration, burstUnits int) int {
	wait, limit := b.getWait(now), burstUnits
	if wait >= minWait {
		b.limitedUntil = now + maxWait
	}
	if wait >= maxWait {
		limit = 0
	} else if now < b.limitedUntil {
		limit = b.getOverloadLimit()
	}
	if now < b.faultyUntil {
		limit = max(limit, b.faultUnits)
	}
	return max(0, limit-b.units)
}
