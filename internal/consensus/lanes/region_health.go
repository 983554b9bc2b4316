package lanes

import "time"

const (
	// An owner takes a full batch on trust if no lane of its region has been late for promptDuration,
	// so that a node to which the clients of failed ones move need not earn its credit first.
	promptDuration = time.Second
	// The lanes of a region are interrupted once they have been silent for minInterruption, and for
	// interruptionGapCount times their usual gap between batches, which is measured over arrivalPeriod.
	minInterruption      = 200 * time.Millisecond
	interruptionGapCount = 8
	arrivalPeriod        = time.Second
	// outageDuration lasts until votes show who is live.
	outageDuration = time.Second
)

// regionHealth is what an origin knows about the lanes of one region. It outlasts a term, so that a busy origin keeps its
// credit at a hand-over.
type regionHealth struct {
	// echoed counts this node's units in the region's batches, and arrivals all of those batches.
	echoed, arrivals meter
	// promptAt is when no lane will have been late for promptDuration.
	promptAt time.Duration
}

// isSuspect reports whether the region's owners may have stopped, so that they get nothing on trust. They keep their
// rank: full links interrupt lanes too, and origins that then changed regions lost up to half of the goodput.
func (h *regionHealth) isSuspect(now time.Duration) bool {
	if h.arrivals.sum < interruptionGapCount {
		return false
	}
	interruptedAt := h.arrivals.updatedAt + max(minInterruption, time.Duration(interruptionGapCount*float64(arrivalPeriod)/h.arrivals.sum))
	return now >= interruptedAt && now < interruptedAt+outageDuration
}
