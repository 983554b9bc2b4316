package model

import (
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
)

// GetRegion returns the region that governance has given a member of the latest set, or "".
func (g *Governance) GetRegion(validator protocol.PublicKey) string { return g.regions[validator] }

// ListPreferredRegions returns the preference that belongs to the latest set.
func (g *Governance) ListPreferredRegions() []string { return g.preferredRegions }

// SetGenesisRegions takes the region of each of validators, and the preferred regions.
func (g *Governance) SetGenesisRegions(validators []protocol.Validator, regions protocol.Regions) {
	for index, validator := range validators {
		g.regions[validator.PublicKey] = regions.GetName(index)
	}
	g.preferredRegions = regions.Preferred
}

// applyRegionAction must precede the action's effect on powers. It returns an error if the action cannot have succeeded.
func (g *Governance) applyRegionAction(version protocol.Version, action protocol.Action) error {
	switch action := action.(type) {
	case protocol.RemoveValidator:
		delete(g.regions, action.PublicKey)
	case protocol.RotateKey:
		g.regions[action.NewKey] = g.regions[action.OldKey]
		delete(g.regions, action.OldKey)
	case protocol.SetRegion:
		if g.powers[action.PublicKey] == 0 {
			return fmt.Errorf("%s got a region, but is not a validator", action.PublicKey)
		}
		g.regions[action.PublicKey] = action.Region
	case protocol.SetPreferredRegions:
		g.preferredRegions = action.Regions
	case protocol.SetActivationTime:
		if action.Version != version+1 {
			return fmt.Errorf("version %d got an activation time under version %d", action.Version, version)
		}
		g.notBefore = action
	}
	return nil
}

// CheckConfirmation must precede the transactions of header's block. It returns
// an error if that block confirms a version before the time that governance has set for it.
func (g *Governance) CheckConfirmation(header *protocol.Header) error {
	if header.NextVersion > header.Version && header.NextVersion == g.notBefore.Version && header.TimeMs <= g.notBefore.NotBeforeMs {
		return fmt.Errorf("height %d confirms version %d at %d ms, expected a time after %d ms", header.Height, header.NextVersion, header.TimeMs, g.notBefore.NotBeforeMs)
	}
	return nil
}

// checkPreference follows the last of actions.
func (g *Governance) checkPreference(actions []protocol.Action) error {
	if !slices.ContainsFunc(actions, func(action protocol.Action) bool { return action.Kind() == protocol.ActionSetPreferredRegions }) {
		return nil
	}
	isUnlisted := map[string]bool{}
	for _, region := range g.regions {
		isUnlisted[region] = region != ""
	}
	for _, region := range g.preferredRegions {
		if !isUnlisted[region] {
			return fmt.Errorf("region %q became preferred without a validator, or twice", region)
		}
		isUnlisted[region] = false
	}
	return nil
}
