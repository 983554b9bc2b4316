package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"nerova.example/ledger/protocol"
)

// maxEventTimeMs is 30 days.
const maxEventTimeMs = 30 * 24 * 60 * 60 * 1000

const maxLinkDelayMs = 1000

// Validate returns an error that names the first invalid field. The genesis
// parameters are validated by the rules, when genesis is built.
func (s *Scenario) Validate() error {
	if err := cmp.Or(
		checkRange("validators", s.Validators, 1, protocol.MaxValidators),
		checkRange("operators", s.Operators, 1, s.Validators),
		checkRange("initial_release", s.InitialRelease, 1, LatestRelease),
		checkRange("link_delay_ms", s.LinkDelayMs, 0, maxLinkDelayMs),
		s.validatePower(),
		s.validateRegions(),
	); err != nil {
		return err
	}
	for release := range s.Binaries {
		if err := checkRange("release in binaries", release, 1, LatestRelease); err != nil {
			return err
		}
	}
	for _, index := range slices.Concat(slices.Sorted(maps.Keys(s.InitialBinaries)), s.Byzantine) {
		if err := checkRange("validator in initial_binaries or byzantine", index, 0, s.Validators-1); err != nil {
			return err
		}
	}
	for index, event := range s.Events {
		if err := s.validateEvent(event); err != nil {
			return fmt.Errorf("events[%d]: %w", index, err)
		}
	}
	return cmp.Or(s.validateRestores(), s.validateStandbys())
}

func checkRange[T cmp.Ordered](name string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %v, expected %v to %v", name, value, minimum, maximum)
	}
	return nil
}

func (s *Scenario) validatePower() error {
	if s.Power.List != nil && len(s.Power.List) != s.Validators {
		return fmt.Errorf("power has %d elements, expected one for each of the %d validators", len(s.Power.List), s.Validators)
	}
	for index, power := range s.Power.List {
		if err := checkRange(fmt.Sprintf("power[%d]", index), power, 1, protocol.MaxValidatorPower); err != nil {
			return err
		}
	}
	return nil
}

func validateAction(event Event) error {
	if err := checkRange("at_ms", event.AtMs, 0, maxEventTimeMs); err != nil {
		return err
	}
	switch {
	case !slices.Contains(actions, event.Action):
		return fmt.Errorf("action is %q, expected one of %v", event.Action, actions)
	case event.Action == Upgrade || (event.Action == Promote && (event.Release != 0 || event.Binary != "")):
		return checkRange("release", event.Release, 1, LatestRelease)
	case event.Release != 0 || event.Binary != "":
		return fmt.Errorf("release and binary are valid only with action upgrade or promote, not with %s", event.Action)
	default:
		return nil
	}
}

func (s *Scenario) validateTargets(event Event) error {
	switch {
	case event.Target.isEmpty() && event.Action != Heal:
		return errors.New("target has neither operators nor validators")
	case event.Peers.isEmpty() && event.Action == CutLinks:
		return errors.New("peers has neither operators nor validators")
	case (!event.Peers.isEmpty() || event.IsOneWay) && event.Action != CutLinks:
		return fmt.Errorf("peers and one_way are valid only with action cut_links, not with %s", event.Action)
	default:
		return cmp.Or(s.validateIndexes("target", event.Target), s.validateIndexes("peers", event.Peers))
	}
}

func (s *Scenario) validateIndexes(field string, target Target) (err error) {
	for _, operator := range target.Operators {
		err = cmp.Or(err, checkRange(field+" operator", operator, 0, s.Operators-1))
	}
	for _, validator := range target.Validators {
		err = cmp.Or(err, checkRange(field+" validator", validator, 0, s.Validators-1))
	}
	return err
}

func (s *Scenario) validateRestores() error {
	isSaved := make([]bool, s.Validators)
	for _, event := range s.ListEventsInOrder() {
		for _, index := range s.ResolveTarget(event.Target) {
			if event.Action == RestoreDisk && !isSaved[index] {
				return fmt.Errorf("restore_disk at %d ms: validator %d has no earlier save_disk", event.AtMs, index)
			}
			isSaved[index] = isSaved[index] || event.Action == SaveDisk
		}
	}
	return nil
}
