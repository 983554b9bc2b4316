package scenario

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// Time reserved after the last upgrade to a release, besides the activation delay.
const (
	// restartBudgetMs covers the drain, the start and the restart handshake.
	restartBudgetMs = 3000
	// activationMarginBlocks covers the readiness signal, the confirming
	// block and some blocks under the new rules.
	activationMarginBlocks = 7
)

// AddRollingUpgrade appends events that upgrade one operator at a time to each
// release above InitialRelease, in an order drawn from seed. Each release gets
// an equal part of duration, whose end is left free for its activation.
func (s *Scenario) AddRollingUpgrade(duration time.Duration, seed uint64) error {
	if err := s.Validate(); err != nil {
		return err
	}
	releaseCount := int64(LatestRelease - s.InitialRelease)
	if releaseCount == 0 {
		return fmt.Errorf("initial_release is %d, so no later release exists", s.InitialRelease)
	}
	phaseMs := duration.Milliseconds() / releaseCount
	reservedMs := restartBudgetMs + int64(s.ActivationDelay+activationMarginBlocks)*int64(s.BlockIntervalMs)
	stepMs := (phaseMs - reservedMs) / int64(s.Operators)
	// A restart takes about two blocks; with less, restarts would overlap.
	if minStepMs := 2 * int64(s.BlockIntervalMs); stepMs < minStepMs {
		minDuration := time.Duration(releaseCount*(reservedMs+minStepMs*int64(s.Operators))) * time.Millisecond
		return fmt.Errorf("duration is %v, but a rolling upgrade of %d operators with activation_delay %d needs at least %v",
			duration, s.Operators, s.ActivationDelay, minDuration)
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for phase := range releaseCount {
		for position, operator := range random.Perm(s.Operators) {
			s.Events = append(s.Events, Event{
				AtMs:    phase*phaseMs + int64(position+1)*stepMs,
				Action:  Upgrade,
				Release: s.InitialRelease + int(phase) + 1,
				Target:  Target{Operators: []int{operator}},
			})
		}
	}
	return nil
}

// ConvertUpgradesToRestarts runs the latest release from genesis, and keeps the times of all events.
func (s *Scenario) ConvertUpgradesToRestarts() {
	s.InitialRelease = LatestRelease
	for index, event := range s.Events {
		if event.Action == Upgrade {
			s.Events[index].Release = LatestRelease
		}
	}
}
