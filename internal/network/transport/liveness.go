package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"nerova.example/ledger/protocol/codec"
)

// Failure detection counts ticks instead of comparing times. A process that is
// paused or starved misses ticks, so it does not attribute the gap to its peers.
const (
	tickInterval   = 250 * time.Millisecond
	ticksPerSecond = int64(time.Second / tickInterval)

	// idlePingTicks of silence cause a ping. It exceeds the block interval, so
	// that votes alone keep a session alive.
	idlePingTicks = 6
	// multiplexedPingFactor lengthens the intervals between pings in a large network, where they would be a third of all packets.
	multiplexedPingFactor = 4
	// probeTicks is how long a peer has to answer a ping. The session is then stalled: it
	// stays in use while a replacement is dialed, and whichever responds first is kept.
	probeTicks = ticksPerSecond
	// stallRetransmissionCount timeouts of one segment on any lane also stall a session.
	stallRetransmissionCount = 4
	// A session is closed once it has been stalled for maxStalledTicks.
	maxStalledTicks = 22

	// The interval between path measurements doubles up to maxMeasurementTicks.
	minMeasurementTicks = ticksPerSecond
	maxMeasurementTicks = 30 * ticksPerSecond
	// A step of the local wall clock by more than maxIgnoredClockStep causes a path measurement at the next tick.
	maxIgnoredClockStep = 100 * time.Millisecond
)

var errUnresponsive = errors.New("peer is unresponsive")

// liveness is the failure detector's state for one session.
type liveness struct {
	// idleTicks counts ticks since the last input on the consensus lane.
	idleTicks atomic.Int64
	// silentTicks counts those of them at which the reader was waiting for input.
	// The others are due to local backpressure, not to the peer.
	silentTicks atomic.Int64
	isReading   atomic.Bool
	// lastEcho is the timestamp of the last ping that the peer answered.
	lastEcho atomic.Int64
	// stalledTicks counts the consecutive ticks at which the session was stalled.
	stalledTicks atomic.Int64

	// Only checkLiveness uses these fields.
	ageTicks            int64
	nextMeasurementTick int64
	// wallClockGain is the result of measureWallClockGain at the last detected step.
	wallClockGain time.Duration
}

// monitoredReader records progress within a frame, so that a large frame on a
// slow path does not count as silence.
type monitoredReader struct {
	reader   io.Reader
	liveness *liveness
}

func (r monitoredReader) Read(destination []byte) (int, error) {
	r.liveness.isReading.Store(true)
	count, err := r.reader.Read(destination)
	r.liveness.isReading.Store(false)
	r.liveness.idleTicks.Store(0)
	r.liveness.silentTicks.Store(0)
	return count, err
}

// checkLiveness advances the failure detector by one tick.
func (s *session) checkLiveness() {
	l := &s.liveness
	l.ageTicks++
	if s.hasExpiredDelegation() {
		s.cancel(errDelegationExpired)
	}
	if l.isReading.Load() {
		l.silentTicks.Add(1)
	}
	// A blocked reader answers no pings, but its own pings show that it is alive.
	if l.idleTicks.Add(1)%(idlePingTicks*s.getPingFactor()) == 0 || l.scheduleMeasurement(s.getPingFactor()) || l.detectClockStep() {
		s.sendPing()
	}
	shouldQueryKernel := l.ageTicks%ticksPerSecond == 0 || l.stalledTicks.Load() > 0
	if isStalled := s.hasMissedPing() || shouldQueryKernel && s.isRetransmitting(); !isStalled {
		l.stalledTicks.Store(0)
	} else if l.stalledTicks.Add(1) > maxStalledTicks {
		s.cancel(errUnresponsive)
	}
}

// scheduleMeasurement reports whether a path measurement is due, and if so
// schedules the next. Early ones are frequent because a node that has just
// started is busy with handshakes; jitter spreads them over the peers.
func (l *liveness) scheduleMeasurement(factor int64) (isDue bool) {
	if l.ageTicks < max(l.nextMeasurementTick, minMeasurementTicks) {
		return false
	}
	interval := min(l.ageTicks*factor, maxMeasurementTicks)
	l.nextMeasurementTick = l.ageTicks + interval + rand.Int64N(interval/2)
	return true
}

// detectClockStep reports each step of the local wall clock once. The measured ClockOffset is then invalid,
// and cannot be corrected locally: after a suspension, the peer's clock has advanced as well.
func (l *liveness) detectClockStep() (hasStepped bool) {
	gain := measureWallClockGain()
	if (gain - l.wallClockGain).Abs() <= maxIgnoredClockStep {
		return false
	}
	l.wallClockGain = gain
	return true
}

func (s *session) getPingFactor() int64 {
	if s.connections[LaneConsensus].isMultiplexed {
		return multiplexedPingFactor
	}
	return 1
}

func (s *session) hasMissedPing() bool {
	return s.isSilentFor(idlePingTicks*s.getPingFactor() + probeTicks)
}

func (s *session) isSilentFor(tickCount int64) bool {
	return s.liveness.silentTicks.Load() >= tickCount
}

func (s *session) isRetransmitting() bool {
	return slices.ContainsFunc(s.listConnections(), func(c *connection) bool {
		return c.socket.getStatus().retransmissionCount >= stallRetransmissionCount
	})
}

// isPathBroken distinguishes packet loss from a slow process, whose kernel
// still acknowledges what it receives.
func (s *session) isPathBroken() bool {
	return s.isRetransmitting() ||
		s.hasMissedPing() && s.connections[LaneConsensus].socket.getStatus().retransmissionCount > 0
}

// probePeer reports whether the peer answers a new ping before the session
// closes, breaks or is silent for timeoutTicks. Only the answer proves that the
// remote process is alive: other input may have been in flight when it exited.
func (s *session) probePeer(ctx context.Context, timeoutTicks int64) (isResponsive bool, err error) {
	sentAt := s.sendPing()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for tickCount := int64(0); timestamp(s.liveness.lastEcho.Load()) < sentAt; tickCount++ {
		if s.isPathBroken() || tickCount >= timeoutTicks && s.isSilentFor(timeoutTicks) {
			return false, nil
		}
		select {
		case <-ticker.C:
		case <-s.ctx.Done():
			return false, nil
		case <-ctx.Done():
			return false, context.Cause(ctx)
		}
	}
	return true, nil
}

func (s *session) sendPing() timestamp {
	sentAt := getTimestamp()
	s.writers[LaneConsensus].pushControl(newControlFrame(framePing, sentAt))
	return sentAt
}

func (s *session) handleControlFrame(f frame) error {
	switch f.frameType {
	case framePing:
		echo, err := codec.Decode(f.payload, readTimestamp)
		if err != nil {
			return fmt.Errorf("decode ping: %w", err)
		}
		s.writers[LaneConsensus].pushControl(newControlFrame(framePong, newPong(echo, getTimestamp())))
	case framePong:
		answer, err := codec.Decode(f.payload, readPong)
		if err != nil {
			return fmt.Errorf("decode pong: %w", err)
		}
		s.recordPong(answer)
	default: // Later releases may add frame types.
	}
	return nil
}

func (s *session) recordPong(answer pong) {
	s.path.addSample(answer.computeSample(answer.echo.getElapsed(), time.Now()))
	s.liveness.lastEcho.Store(int64(answer.echo))
}
