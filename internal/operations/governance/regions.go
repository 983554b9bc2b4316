package governance

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// fetchRegions sets the regions of s.Validators. The two are separate reads, so it repeats both if the set changes in between.
func (s *State) fetchRegions(ctx context.Context, ledger *client.Client) error {
	for {
		value, _, err := ledger.GetState(ctx, protocol.ComputeSystemKey(protocol.KeyRegions))
		if err != nil || value == nil {
			return err
		}
		stored, err := codec.Decode(value, rules.ReadRegionState)
		if err != nil {
			return fmt.Errorf("decode the regions: %w", err)
		}
		previous := s.Validators
		if s.Validators, err = ledger.GetValidators(ctx); err != nil {
			return err
		}
		if s.Validators.Hash() == previous.Hash() && (stored.Next.Names == nil || len(stored.Next.Names) == s.Validators.Len()) {
			s.Regions = stored.Next
			return nil
		}
	}
}

// NewRegionActions returns the actions for an assignment of the form VALIDATOR=REGION. The
// name of an operator stands for all of its validators, and an empty REGION for no region.
func (s State) NewRegionActions(assignment string) (actions []protocol.Action, _ error) {
	selector, region, hasRegion := strings.Cut(assignment, "=")
	if !hasRegion {
		return nil, errors.New("expected VALIDATOR=REGION")
	}
	region = NormalizeRegionName(region)
	for _, validator := range s.Validators.Validators() {
		if MatchesSelector(selector, validator.Operator, validator.PublicKey.String()) {
			actions = append(actions, protocol.SetRegion{PublicKey: validator.PublicKey, Region: region})
		}
	}
	if len(actions) == 0 {
		return nil, fmt.Errorf("%q matches no validator: give a public key, at least %d of its first digits, or the name of an operator", selector, minKeyPrefixLength)
	}
	return actions, protocol.ValidateRegionName(region)
}

// NewPreferenceAction returns the action for a comma-separated list of regions, which may be empty.
func (s State) NewPreferenceAction(list string) (protocol.Action, error) {
	var preferred []string
	for name := range strings.SplitSeq(list, ",") {
		if name = NormalizeRegionName(name); name != "" {
			preferred = append(preferred, name)
		}
	}
	return protocol.SetPreferredRegions{Regions: preferred}, protocol.NewRegions(s.Regions.Names, preferred).ValidatePreferred()
}

// NormalizeRegionName returns a typed name in lower case and without surrounding spaces.
func NormalizeRegionName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

// describeRegionChange quotes the names, because a review may precede their validation.
func (s State) describeRegionChange(action protocol.SetRegion) string {
	var current string
	if index, isValidator := s.Validators.FindIndex(action.PublicKey); isValidator {
		current = s.Regions.GetName(index)
	}
	return fmt.Sprintf("set the region of %s from %q to %q", s.describeKey(action.PublicKey), current, action.Region)
}
