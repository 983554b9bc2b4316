package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayedValidatorStopsAnsweringAndRecovers(t *testing.T) {
	for _, clockStep := range []time.Duration{0, -time.Hour, time.Hour} {
		t.Run(clockStep.String(), func(t *testing.T) {
			const startAt, duration = 35 * time.Second, 40 * time.Second
			s := newScenario(t, 4, func(p *plan) { p.faultsEndAt = 100 * time.Second })
			delayed := s.hosts[0]
			s.scheduleAt(startAt-5*time.Second, func() {
				stepClock(s, delayed, s.plan.faultsEndAt-startAt)
				delayed.clockStep = clockStep
			})
			s.scheduleAt(startAt, func() { growInboundDelay(s, delayed, duration) })
			var actual []bool
			for _, sampleAt := range []time.Duration{startAt, startAt + duration/2, startAt + duration + 10*time.Second} {
				s.scheduleAt(sampleAt, func() { actual = append(actual, delayed.process.replica.GetStatus().IsCurrent) })
			}
			runScenario(t, s)
			require.Equal(t, []bool{true, false, true}, actual)
		})
	}
}
