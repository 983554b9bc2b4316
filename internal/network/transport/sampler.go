package transport

import (
	"math/bits"
	"time"

	"nerova.example/ledger/internal/network/sendqueue"
)

const (
	// The kernel accepts unsent data for about unsentDuration at the connection's own rate, within
	// these sizes. The rest stays in the scheduler, where it can be overtaken or canceled.
	unsentDuration                 = 50 * time.Millisecond
	minUnsentBytes, maxUnsentBytes = 16 << 10, 4 << 20
)

// tcpProgress is the kernel's account of what a connection has sent.
type tcpProgress struct {
	// The byte counts are totals.
	deliveredBytes, lostBytes int
	roundTrip, minRoundTrip   time.Duration
	windowBytes               int
	isIdle                    bool
}

// runSampler feeds a RateController while paced data is in flight.
func (t *Transport) runSampler() {
	var controller sendqueue.RateController
	for isActive := false; ; {
		if !isActive {
			select {
			case <-t.uplink.samplingRequests:
			case <-t.ctx.Done():
				return
			}
			t.sampleSessions(&controller)
		}
		select {
		case <-time.After(sendqueue.SampleInterval * time.Duration(t.getTimeScale())):
			isActive = t.sampleSessions(&controller)
		case <-t.ctx.Done():
			return
		}
	}
}

// sampleSessions updates the rate, and reports whether any connection needs another sample.
func (t *Transport) sampleSessions(controller *sendqueue.RateController) (isActive bool) {
	u, sessions := &t.uplink, t.listSessions()
	now, paths := time.Since(u.startedAt), make([]*sendqueue.Path, len(sessions))
	for index, s := range sessions {
		paths[index] = &s.evidence
		for lane, w := range s.writers {
			if sample, found := w.takeSample(s.connections[lane].socket); found {
				controller.AddSample(now, paths[index], sample)
				isActive = true
			}
		}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	// Clients use the rate, so they count toward the deliveries. They are no evidence of congestion.
	controller.AddSample(now, &sendqueue.Path{}, sendqueue.Sample{DeliveredBytes: u.clientBytes})
	isActive, u.clientBytes = isActive || u.clientBytes > 0, 0
	controller.Update(now, paths, u.scheduler.TakeLimited())
	u.setRate(controller.GetRate())
	return isActive
}

// takeSample returns the progress of the writer's socket since its previous sample, unless it has had nothing in flight.
func (w *writer) takeSample(s *socket) (sample sendqueue.Sample, found bool) {
	w.uplink.mutex.Lock()
	found, w.isUnsampled = w.isUnsampled, w.isUnsampled && w.isRunning
	w.uplink.mutex.Unlock()
	if !found && s.progress.isIdle {
		return sample, false
	}
	previous, current := s.progress, s.getProgress()
	s.progress = current
	if current.isIdle {
		s.restartCongestionControl()
	}
	if limit := computeUnsentLimit(current); limit != computeUnsentLimit(previous) {
		s.setUnsentLimit(limit)
	}
	return sendqueue.Sample{
		DeliveredBytes: max(0, current.deliveredBytes-previous.deliveredBytes), LostBytes: max(0, current.lostBytes-previous.lostBytes),
		RoundTrip: current.roundTrip, MinRoundTrip: current.minRoundTrip,
	}, true
}

// computeUnsentLimit returns a power of two, so that it rarely changes, or zero without a measurement.
func computeUnsentLimit(progress tcpProgress) int {
	if progress.roundTrip == 0 {
		return 0
	}
	byteCount := min(max(progress.windowBytes*int(unsentDuration)/int(progress.roundTrip), minUnsentBytes), maxUnsentBytes)
	return 1 << bits.Len(uint(byteCount-1))
}
