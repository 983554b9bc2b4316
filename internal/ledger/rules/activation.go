package rules

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Schedule is an upgrade for which enough power is ready. Activation treats
// Target as opaque, so a release schedules and confirms a version that it lacks.
type Schedule struct {
	Target protocol.VersionDigest `json:"target"`
	// Height is that of the next block that may confirm Target, or 0 if that is
	// not known. The new rules apply from the following height.
	Height uint64 `json:"height"`
	// TimeMs is 0 before protocol version 6. From then on, only the child of
	// the first block that reaches it and System.NotBeforeMs may confirm Target.
	TimeMs uint64 `json:"time_ms,omitzero"`
}

// IsSet reports whether an upgrade is scheduled.
func (s Schedule) IsSet() bool { return s.Target.Version != 0 }

// EncodeTo implements codec.Encoder.
func (s Schedule) EncodeTo(w *codec.Writer) {
	s.Target.EncodeTo(w)
	w.Uint64(s.Height)
	if s.TimeMs != 0 {
		w.Uint64(s.TimeMs)
	}
}

func readSchedule(r *codec.Reader) Schedule {
	schedule := Schedule{Target: protocol.ReadVersionDigest(r), Height: r.Uint64()}
	if r.Len() > 0 {
		schedule.TimeMs = r.Uint64()
	}
	return schedule
}

// EstimateConfirmation returns the height and the time of the next block that may confirm the scheduled upgrade, or zeros.
// s is the state after head. Whichever of the two the schedule lacks follows from the block interval.
func (s *System) EstimateConfirmation(head protocol.Header) (height, timeMs uint64) {
	switch intervalMs := s.Parameters.BlockIntervalMs; {
	case s.Schedule.Height != 0:
		return s.Schedule.Height, s.GetMoment(head).EstimateTimeMs(s.Schedule.Height)
	case !s.Schedule.IsSet():
		return 0, 0
	default:
		timeMs = max(s.Schedule.TimeMs, s.NotBeforeMs, head.TimeMs)
		return head.Height + 1 + (timeMs-head.TimeMs)/intervalMs, timeMs
	}
}

// FindDueUpgrade returns the version that the block at height may confirm.
func (s *System) FindDueUpgrade(height uint64) (protocol.VersionDigest, bool) {
	if height == 0 || height != s.Schedule.Height {
		return protocol.VersionDigest{}, false
	}
	return s.Schedule.Target, true
}

// Tally is the power of NextValidators that signals one digest of one version.
type Tally struct {
	protocol.VersionDigest
	Power uint64 `json:"power"`
}

// TallySignals returns a tally for each digest that is signaled for version,
// ordered by the index of its first validator.
func (s *System) TallySignals(version protocol.Version) []Tally {
	var tallies []Tally
	tallyIndexes := map[protocol.Hash]int{}
	for _, validator := range s.NextValidators.Validators() {
		signal, _ := s.FindSignal(validator.PublicKey)
		for _, entry := range signal.Versions {
			if entry.Version != version {
				continue
			}
			if _, exists := tallyIndexes[entry.Digest]; !exists {
				tallyIndexes[entry.Digest] = len(tallies)
				tallies = append(tallies, Tally{VersionDigest: entry})
			}
			tallies[tallyIndexes[entry.Digest]].Power += validator.Power
		}
	}
	return tallies
}

// findReadyTarget returns the digest of the next version that has enough power. The
// threshold exceeds two thirds, so at most one meets it.
func (s *System) findReadyTarget() (protocol.VersionDigest, bool) {
	for _, tally := range s.TallySignals(s.Version + 1) {
		if s.Parameters.MeetsReadinessThreshold(tally.Power, s.NextValidators.TotalPower()) {
			return tally.VersionDigest, true
		}
	}
	return protocol.VersionDigest{}, false
}

// computeSchedule returns the schedule after this block.
func (c *Context) computeSchedule() Schedule {
	config, system := &c.definition.Config, c.system
	target, isReady := system.findReadyTarget()
	delay := system.Parameters.ActivationDelay
	switch {
	case !isReady:
		return Schedule{}
	case target != system.Schedule.Target, config.ReschedulesOnDelayChange && delay != c.initialDelay:
		return c.newSchedule(target, delay, delay*secondMs)
	case c.Height == system.Schedule.Height:
		return c.newSchedule(target, config.PostponementBlocks, config.PostponementMs)
	default:
		return system.Schedule
	}
}

// newSchedule uses the delay in the unit of the active version.
func (c *Context) newSchedule(target protocol.VersionDigest, delayBlocks, delayMs uint64) Schedule {
	if c.definition.Config.PostponementMs == 0 {
		return Schedule{Target: target, Height: c.Height + delayBlocks}
	}
	return Schedule{Target: target, TimeMs: c.timeMs + delayMs}
}

// advanceActivation runs after a block's transactions. A confirmation rests on
// the parent's state, so a withdrawal in the confirming block does not undo it.
func (c *Context) advanceActivation(nextVersion protocol.Version) {
	if target, isDue := c.parent.FindDueUpgrade(c.Height); isDue || c.system != c.parent {
		system := c.EditSystem()
		if nextVersion != system.Version {
			system.Version, system.RulesDigest, system.NotBeforeMs = target.Version, target.Digest, 0
		}
		system.Schedule = c.computeSchedule()
	}
	if schedule := c.system.Schedule; schedule.TimeMs != 0 && c.timeMs >= max(schedule.TimeMs, c.system.NotBeforeMs) {
		c.EditSystem().Schedule.Height = c.Height + 1
	}
}
