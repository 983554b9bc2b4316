package sim

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/network/transport"
)

const (
	// frameOverheadBytes covers the IP, TCP and TLS headers of a message.
	frameOverheadBytes = 90
	// maxBufferDelay bounds how long a consensus message, which has its own connection, waits behind the other lanes.
	maxBufferDelay = 100 * time.Millisecond
	// A host with at least minOnlineBitRate still counts as online under the load of a random schedule.
	minOnlineBitRate = 5_000_000
)

// transmission is a message that waits for an accessLink.
type transmission struct {
	lane transport.Lane
	size int
	// isCanceled is optional. It is asked when the link becomes free for the message.
	isCanceled func() bool
	done       func()
}

// accessLink is the uplink or the downlink of a host, which all its sessions share. The bulk and sync
// lanes pass it in order of arrival. It loses nothing, so it lacks the cost of TCP's retransmissions.
type accessLink struct {
	// bitRate is in bits per second. Zero is unlimited.
	bitRate int64
	queue   []transmission
	// queuedBytes includes the message in transmission, so it is zero exactly while the link is idle.
	queuedBytes int
	// preemptedTime is what consensus messages have used since the last queued message began.
	preemptedTime time.Duration
	// consensusFreeAt ends the transmission of the last consensus message, and consensusDoneAt its wait in the buffer.
	consensusFreeAt, consensusDoneAt time.Duration
	// pending holds the completions that are scheduled at the current rate, in the order of scheduling.
	pending []*func()
}

func (l *accessLink) computeDuration(byteCount int) time.Duration {
	if l.bitRate == 0 {
		return 0
	}
	return time.Duration(int64(byteCount) * 8_000_000 / l.bitRate * 1000)
}

// getBacklog returns the time that the queued messages need at the current rate.
func (l *accessLink) getBacklog() time.Duration { return l.computeDuration(l.queuedBytes) }

// passAccessLink calls added.done once the message has passed l, and keeps the order within each lane.
func (s *simulation) passAccessLink(l *accessLink, added transmission) {
	added.size += frameOverheadBytes
	switch {
	case l.bitRate == 0 && l.queuedBytes == 0 && len(l.pending) == 0:
		added.done()
	case added.lane == transport.LaneConsensus:
		duration := l.computeDuration(added.size)
		if l.queuedBytes > 0 {
			l.preemptedTime += duration
		}
		l.consensusFreeAt = max(l.consensusFreeAt, s.now) + duration
		l.consensusDoneAt = max(l.consensusDoneAt, l.consensusFreeAt+min(l.getBacklog(), maxBufferDelay))
		s.scheduleCompletion(l, l.consensusDoneAt, added.done)
	default:
		isIdle := l.queuedBytes == 0
		l.queue, l.queuedBytes = append(l.queue, added), l.queuedBytes+added.size
		if isIdle {
			s.startTransmission(l)
		}
	}
}

func (s *simulation) startTransmission(l *accessLink) {
	for len(l.queue) > 0 {
		next := l.queue[0]
		l.queue[0], l.queue = transmission{}, l.queue[1:]
		if next.isCanceled != nil && next.isCanceled() {
			l.queuedBytes -= next.size
			continue
		}
		s.scheduleCompletion(l, s.now+l.computeDuration(next.size)+l.preemptedTime, func() {
			l.queuedBytes -= next.size
			s.startTransmission(l)
			next.done()
		})
		break
	}
	l.preemptedTime = 0
}

// scheduleCompletion calls done at dueAt, or earlier in removeLimit.
func (s *simulation) scheduleCompletion(l *accessLink, dueAt time.Duration, done func()) {
	l.pending = append(l.pending, &done)
	s.scheduleAt(dueAt, func() {
		if index := slices.Index(l.pending, &done); index >= 0 {
			l.pending = slices.Delete(l.pending, index, index+1)
			done()
		}
	})
}

// removeLimit completes the messages in transmission at once, so that the low rate does not outlast its fault.
func (s *simulation) removeLimit(l *accessLink) {
	pending := l.pending
	l.bitRate, l.pending, l.preemptedTime, l.consensusFreeAt, l.consensusDoneAt = 0, nil, 0, 0, 0
	for _, done := range pending {
		s.scheduleCompletion(l, s.now, *done)
	}
}

// narrowLink limits the uplink of target, its downlink or both.
func narrowLink(s *simulation, target *host, duration time.Duration) bool {
	r := s.getStream("narrow_link", target.index)
	bitRate := drawElement[int64](r, 50_000, 500_000, minOnlineBitRate, 10*minOnlineBitRate)
	bitRates := drawElement(r, [2]int64{bitRate, 0}, [2]int64{0, bitRate}, [2]int64{bitRate, bitRate})
	if !s.limitBitRates(target, bitRates[0], bitRates[1], duration) {
		return false
	}
	if bitRate < minOnlineBitRate {
		target.markImpaired(s.now + duration)
	}
	return true
}

// limitBitRates takes bits per second, of which zero is unlimited.
func (s *simulation) limitBitRates(target *host, uplinkBitRate, downlinkBitRate int64, duration time.Duration) (isInjected bool) {
	if target.uplink.bitRate != 0 || target.downlink.bitRate != 0 {
		return false
	}
	s.writeTrace("%s sends at %d bit/s and receives at %d bit/s", target, uplinkBitRate, downlinkBitRate)
	target.uplink.bitRate, target.downlink.bitRate = uplinkBitRate, downlinkBitRate
	s.scheduleAfter(duration, func() {
		s.removeLimit(&target.uplink)
		s.removeLimit(&target.downlink)
	})
	return true
}
