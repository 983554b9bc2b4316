package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSampleExcludesResponseDelay(t *testing.T) {
	arrivalTime := time.Unix(1000, 0)
	answer := pong{responseDelay: time.Second, wallTime: arrivalTime.Add(4900 * time.Millisecond)}
	expected := PeerInfo{RoundTrip: 200 * time.Millisecond, ClockOffset: 5 * time.Second}
	require.Equal(t, expected, answer.computeSample(1200*time.Millisecond, arrivalTime))
}

func TestEstimateIgnoresQueueingButFollowsPathAndClockChanges(t *testing.T) {
	var estimator pathEstimator
	direct := PeerInfo{RoundTrip: 100 * time.Millisecond}
	queued := PeerInfo{RoundTrip: 900 * time.Millisecond, ClockOffset: 400 * time.Millisecond}
	estimator.addSample(direct)
	for range maxSampleCount {
		require.Equal(t, direct, estimator.getEstimate())
		estimator.addSample(queued)
	}
	require.Equal(t, queued, estimator.getEstimate())

	stepped := PeerInfo{RoundTrip: time.Second, ClockOffset: -time.Minute}
	estimator.addSample(stepped)
	require.Equal(t, stepped, estimator.getEstimate())
}

func TestMeasurementsBecomeRare(t *testing.T) {
	var l liveness
	pingCount := 0
	for l.ageTicks = range 600 * ticksPerSecond {
		if l.scheduleMeasurement(1) {
			pingCount++
		}
	}
	require.InDelta(t, 21, pingCount, 5, "pings in 10 minutes")
}

func TestLocalClockStepCausesOneMeasurement(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		s := newBlockedSession(t, &queueBudget{})
		queue := s.writers[LaneConsensus]
		s.liveness.nextMeasurementTick = maxMeasurementTicks
		s.liveness.wallClockGain = measureWallClockGain() - step
		s.checkLiveness()
		require.Len(t, queue.controls, 1, "pings after a step of %s", step)
		require.Contains(t, queue.controls, framePing)
		require.InDelta(t, measureWallClockGain().Seconds(), s.liveness.wallClockGain.Seconds(), 60, "the step of %s must not be reported again", step)
	}
}
