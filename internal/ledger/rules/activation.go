package rules

import (
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Schedule is an upgrade for which enough power is ready. Activation treats
// Target as opaque, so a release schedules and confirms a version that it lacks.
type Schedule struct {
	Target protocol.VersionDigest `json:"target"`
	// Height is that of the next block that may confirm Target, or 0 if no
	// upgrade is scheduled. The new rules apply from the following height.
	Height uint64 `json:"height"`
}

// EncodeTo implements codec.Encoder.
func (s Schedule) EncodeTo(w *codec.Writer) {
	s.Target.EncodeTo(w)
	w.Uint64(s.Height)
}

func readSchedule(r *codec.Reader) Schedule {
	return Schedule{Target: protocol.ReadVersionDigest(r), Height: r.Uint64()}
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

// computeSchedule returns the schedule after the block at height. The threshold
// exceeds two thirds, so at most one digest meets it.
func (s *System) computeSchedule(height, postponementBlocks uint64) Schedule {
	for _, tally := range s.TallySignals(s.Version + 1) {
		switch {
		case !s.Parameters.MeetsReadinessThreshold(tally.Power, s.NextValidators.TotalPower()):
			continue
		case tally.VersionDigest != s.Schedule.Target:
			return Schedule{Target: tally.VersionDigest, Height: height + s.Parameters.ActivationDelay}
		case height == s.Schedule.Height:
			return Schedule{Target: tally.VersionDigest, Height: height + postponementBlocks}
		default:
			return s.Schedule
		}
	}
	return Schedule{}
}

// advanceActivation runs after a block's transactions. A confirmation rests on
// the parent's state, so a withdrawal in the confirming block does not undo it.
func (c *Context) advanceActivation(nextVersion protocol.Version) {
	target, isDue := c.parent.FindDueUpgrade(c.Height)
	if !isDue && c.system == c.parent {
		return
	}
	system := c.EditSystem()
	if nextVersion != system.Version {
		system.Version, system.RulesDigest = target.Version, target.Digest
	}
	config := &c.definition.Config
	if config.ReschedulesOnDelayChange && system.Parameters.ActivationDelay != c.parent.Parameters.ActivationDelay {
		system.Schedule = Schedule{}
	}
	system.Schedule = system.computeSchedule(c.Height, config.PostponementBlocks)
}
