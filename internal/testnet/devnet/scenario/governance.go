package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
)

// SetBlockInterval changes block_interval_ms through governance. It has no target.
const SetBlockInterval Action = "set_block_interval"

// RegionPolicy says what the ledger learns about the regions of the validators.
type RegionPolicy string

// The region policies. The empty one is RegionsPreferred.
const (
	// RegionsPreferred records the regions, and prefers them in the order of their first validators.
	RegionsPreferred RegionPolicy = "preferred"
	RegionsRecorded  RegionPolicy = "recorded"
	RegionsIgnored   RegionPolicy = "ignored"
)

// BuildRegions returns the regions that the ledger should have. hostRegions is nil, or has the region of
// each validator's machine, and applies unless the scenario lists Regions.
func (s *Scenario) BuildRegions(hostRegions []string) protocol.Regions {
	if s.RegionPolicy == RegionsIgnored {
		return protocol.Regions{}
	}
	names := hostRegions
	if len(s.Regions) > 0 {
		names = make([]string, s.Validators)
		for index := range names {
			names[index] = s.Regions[index%len(s.Regions)]
		}
	}
	var preferred []string
	for _, name := range names {
		if s.RegionPolicy != RegionsRecorded && name != "" && !slices.Contains(preferred, name) && len(preferred) < protocol.MaxPreferredRegions {
			preferred = append(preferred, name)
		}
	}
	return protocol.NewRegions(names, preferred)
}

// EstimateBlockCount returns the number of blocks in the first durationMs of a run, at the nominal intervals.
func (s *Scenario) EstimateBlockCount(durationMs int64) (count int64) {
	startMs, intervalMs := int64(0), int64(s.BlockIntervalMs)
	for _, event := range s.ListEventsInOrder() {
		if event.Action == SetBlockInterval && event.AtMs < durationMs {
			count += (event.AtMs - startMs) / intervalMs
			startMs, intervalMs = event.AtMs, int64(event.BlockIntervalMs)
		}
	}
	return count + (durationMs-startMs)/intervalMs
}

func (s *Scenario) validateRegions() (err error) {
	if !slices.Contains([]RegionPolicy{"", RegionsPreferred, RegionsRecorded, RegionsIgnored}, s.RegionPolicy) {
		return fmt.Errorf("region_policy is %q, expected %s, %s or %s", s.RegionPolicy, RegionsPreferred, RegionsRecorded, RegionsIgnored)
	}
	for _, name := range s.Regions {
		err = cmp.Or(err, protocol.ValidateRegionName(name))
	}
	return err
}

func validateIntervalChange(event Event) error {
	if event.Release != 0 || event.Binary != "" || !event.Target.isEmpty() || !event.Peers.isEmpty() || event.IsOneWay {
		return errors.New("action set_block_interval has only at_ms and block_interval_ms")
	}
	allowed := protocol.NewGenesisRanges().BlockIntervalMs
	return cmp.Or(checkRange("at_ms", event.AtMs, 0, maxEventTimeMs), checkRange("block_interval_ms", event.BlockIntervalMs, allowed.Min, allowed.Max))
}

func (s *Scenario) validateEvent(event Event) error {
	if event.Action == SetBlockInterval {
		return validateIntervalChange(event)
	}
	if event.BlockIntervalMs != 0 {
		return fmt.Errorf("block_interval_ms is valid only with action %s, not with %s", SetBlockInterval, event.Action)
	}
	return cmp.Or(validateAction(event), s.validateTargets(event))
}
