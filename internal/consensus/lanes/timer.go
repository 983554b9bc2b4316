package lanes

import (
	"math"
	"time"

	"nerova.example/ledger/internal/network/effect"
)

// timer holds a component's next deadline, so that the component reports each only once.
type timer struct {
	at    time.Duration
	isSet bool
}

// schedule makes deadline the next one, unless an earlier one is set.
func (t *timer) schedule(deadline time.Duration) effect.List {
	if t.isSet && t.at <= deadline {
		return nil
	}
	t.at, t.isSet = deadline, true
	return effect.WakeAt(deadline)
}

// runIfDue calls advance if the deadline has passed, and otherwise reports the deadline again.
func (t *timer) runIfDue(now time.Duration, advance func(now time.Duration) effect.List) effect.List {
	switch {
	case !t.isSet:
		return nil
	case now < t.at:
		return effect.WakeAt(t.at)
	}
	t.isSet = false
	return advance(now)
}

// AlignFlush returns the first time after earliest that is a multiple of FlushInterval away from deadline.
// The last flush for a block then loses no time, whatever the interval.
func AlignFlush(earliest, deadline time.Duration) time.Duration {
	return earliest + FlushInterval - ((earliest-deadline)%FlushInterval+FlushInterval)%FlushInterval
}

// meter is an exponentially decaying sum, which approximates what was added within a period.
type meter struct {
	sum       float64
	updatedAt time.Duration
}

func (m *meter) add(now, period time.Duration, amount int) {
	m.sum, m.updatedAt = m.sum*math.Exp(float64(m.updatedAt-now)/float64(period))+float64(amount), now
}
