package setup

import (
	"fmt"
	"maps"
	"slices"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/operations/governance"
)

// assignRegions applies Regions and PreferredRegions to the validators of document.
func (d *Definition) assignRegions(document *genesis.Document) error {
	for _, region := range slices.Sorted(maps.Keys(d.Regions)) {
		for _, selector := range d.Regions[region] {
			if err := assignRegion(document.Validators, selector, governance.NormalizeRegionName(region)); err != nil {
				return fmt.Errorf("regions.%s: %w", region, err)
			}
		}
	}
	for _, region := range d.PreferredRegions {
		document.PreferredRegions = append(document.PreferredRegions, governance.NormalizeRegionName(region))
	}
	return nil
}

func assignRegion(validators []genesis.Validator, selector, region string) error {
	hasMatch := false
	for index, validator := range validators {
		if selector != validator.PeerAddress && !governance.MatchesSelector(selector, validator.Operator, validator.PublicKey.String()) {
			continue
		}
		if validator.Region != "" && validator.Region != region {
			return fmt.Errorf("%q names validator %s, which is already in region %s", selector, validator.PublicKey, validator.Region)
		}
		validators[index].Region, hasMatch = region, true
	}
	if !hasMatch {
		return fmt.Errorf("%q is no validator's operator, public key or peer address", selector)
	}
	return nil
}
