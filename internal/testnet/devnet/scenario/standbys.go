package scenario

import (
	"cmp"
	"fmt"
	"slices"
)

// Promote makes the standby the active node. With a release, it first restarts the standby on it, and afterwards the other node.
const Promote Action = "promote"

// FirstStandbyRelease is the first release that has a remote signer.
const FirstStandbyRelease = 6

// HasStandby reports whether the validator has a remote signer and two nodes.
func (s *Scenario) HasStandby(validatorIndex int) bool {
	return slices.Contains(s.Standbys, validatorIndex)
}

// GetPairBinary is GetBinary for a node with a remote signer. Unless the scenario names a binary, an earlier
// release is played by the first one that has such a signer, with maxSignalVersion as upgrade.max_signal_version.
func (s *Scenario) GetPairBinary(release int, named string) (binary string, maxSignalVersion int) {
	if binary = cmp.Or(named, s.Binaries[release]); binary != "" || release >= FirstStandbyRelease {
		return cmp.Or(binary, s.GetBinary(release)), 0
	}
	return s.GetBinary(FirstStandbyRelease), release
}

func (s *Scenario) validateStandbys() error {
	for position, index := range s.Standbys {
		if err := checkRange("validator in standbys", index, 0, s.Validators-1); err != nil {
			return err
		} else if slices.Contains(s.Standbys[:position], index) {
			return fmt.Errorf("standbys lists validator %d twice", index)
		}
	}
	for eventIndex, event := range s.Events {
		for _, index := range s.ResolveTarget(event.Target) {
			if event.Action == Promote && !s.HasStandby(index) {
				return fmt.Errorf("events[%d]: promote needs a standby, but standbys does not list validator %d", eventIndex, index)
			}
		}
	}
	return nil
}
