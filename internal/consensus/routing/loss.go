package routing

// lossDetector compares the numbers of sent and received packets, and so finds a
// relay that passes echoes and drops other messages.
type lossDetector struct {
	sentCount int64
	// The lanes are not ordered with each other, so only the packets before the previous echo must have arrived.
	countAtEcho, countAtPreviousEcho int64
	// baselineLossCount bounds the losses before the first reply on the current route, if hasBaseline.
	baselineLossCount int64
	hasBaseline       bool
}

// recordEcho precedes the sending of an echo.
func (d *lossDetector) recordEcho() {
	d.countAtPreviousEcho, d.countAtEcho = d.countAtEcho, d.sentCount+1
}

// detectLoss takes the count in the reply to the last echo, and reports each loss once.
func (d *lossDetector) detectLoss(receivedCount uint64) (isLost bool) {
	isLost = d.hasBaseline && d.countAtPreviousEcho-int64(receivedCount) > d.baselineLossCount
	if isLost || !d.hasBaseline {
		d.baselineLossCount, d.hasBaseline = d.countAtEcho-int64(receivedCount), true
	}
	return isLost
}
