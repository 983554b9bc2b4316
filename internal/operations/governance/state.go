// Package governance turns an operator's words into proposal actions, and
// explains what a proposal would change.
package governance

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	v1 "nerova.example/ledger/internal/ledger/rules/v1"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/record"
)

// minKeyPrefixLength keeps a short operator name from matching a key by chance.
const minKeyPrefixLength = 16

// State is what proposals can change.
type State struct {
	// Version is the protocol version of the next block.
	Version    protocol.Version       `json:"protocol_version"`
	Validators *protocol.ValidatorSet `json:"validators"`
	Regions    protocol.Regions       `json:"regions,omitzero"`
	Parameters protocol.Parameters    `json:"parameters"`
	Assets     []protocol.Asset       `json:"assets"`
	// PaymentRetentionMs is 0 before protocol version 6. It and GovernanceAccounts are set only by FetchState.
	PaymentRetentionMs uint64                      `json:"payment_retention_ms,omitzero"`
	GovernanceAccounts protocol.GovernanceAccounts `json:"governance_accounts,omitempty"`
}

// FetchState returns the proven state.
func FetchState(ctx context.Context, ledger *client.Client) (state State, err error) {
	checkpoint, err := ledger.GetCheckpoint(ctx)
	if err != nil {
		return State{}, err
	}
	state.Version = checkpoint.Header.NextVersion
	if state.Validators, err = ledger.GetValidators(ctx); err != nil {
		return State{}, err
	}
	if state.Parameters, err = ledger.GetParameters(ctx); err != nil {
		return State{}, err
	}
	if state.GovernanceAccounts, err = ledger.GetGovernanceAccounts(ctx); err != nil {
		return State{}, err
	}
	if state.Version >= record.Version {
		policy, _, err := ledger.GetPaymentPolicy(ctx)
		if err != nil {
			return State{}, err
		}
		state.PaymentRetentionMs = policy.GetRetentionMs()
	}
	if state.Version >= rules.FirstRegionsVersion {
		if err := state.fetchRegions(ctx, ledger); err != nil {
			return State{}, err
		}
	}
	state.Assets, err = ledger.GetAssets(ctx)
	return state, err
}

// ApplyActions returns the state after actions, or an error that names the result code.
func (s State) ApplyActions(actions []protocol.Action) (State, error) {
	members, after, err := s.previewActions(actions)
	if err == nil {
		after.Validators, err = protocol.NewValidatorSet(members)
	}
	return after, err
}

// previewActions returns the validators as members instead of in after, because a set validates every key.
func (s State) previewActions(actions []protocol.Action) (members []protocol.Validator, after State, _ error) {
	config, err := release.NewRegistry().FindConfig(s.Version)
	if err != nil {
		return nil, State{}, err
	}
	system := &rules.System{Version: s.Version, NextValidators: s.Validators, Parameters: s.Parameters, Assets: s.Assets, Regions: rules.RegionState{Next: s.Regions}}
	preview, code := v1.PreviewActions(config, system, actions)
	if code != protocol.ResultSucceeded {
		return nil, State{}, fmt.Errorf("%s: %s", code, ExplainResultCode(code))
	}
	return preview.Validators, State{Version: s.Version, Regions: preview.Regions, Parameters: preview.Parameters, Assets: preview.Assets}, nil
}

// FindNewValidators returns the set that actions would install, or nil if they would fail or keep the set.
func (s State) FindNewValidators(actions []protocol.Action) *protocol.ValidatorSet {
	if after, err := s.ApplyActions(actions); err == nil && after.Validators.Hash() != s.Validators.Hash() {
		return after.Validators
	}
	return nil
}

// ExplainResultCode lists the causes of a governance transaction's failure.
func ExplainResultCode(code protocol.ResultCode) string {
	return map[protocol.ResultCode]string{
		protocol.ResultInvalidValidatorSet: fmt.Sprintf("a new key is already a validator, a changed key is not one, "+
			"a power is outside 1 to 2^40, a region's name is invalid, or the set would not have 1 to %d members", protocol.MaxValidators),
		protocol.ResultInvalidAsset:      "an asset code exists already or is invalid, the asset list is full, or the asset of a new issuer or a burn is not defined",
		protocol.ResultInvalidParameters: "a parameter is out of range, a preferred region has no validator or is listed twice, or an activation time is not for the next version",
		protocol.ResultUnknownProposal:   "the proposal was enacted, failed, was withdrawn or expired",
		protocol.ResultUnauthorized:      "the signing key is no longer a validator or its governance key",
		protocol.ResultTooManyProposals:  "this validator has too many open proposals: withdraw one",
	}[code]
}

// MatchesSelector reports whether selector is the name of operator, a prefix of
// at least 16 digits of hexadecimalKey, or that key with a checksum.
func MatchesSelector(selector, operator, hexadecimalKey string) bool {
	if key, err := protocol.ParseChecksummedKey(selector); err == nil {
		return key.String() == hexadecimalKey
	}
	selector = strings.ToLower(selector)
	return selector == operator || (len(selector) >= minKeyPrefixLength && strings.HasPrefix(hexadecimalKey, selector))
}

// ResolveKey returns the key of the one validator that selector matches. A whole
// key stands for itself, whether or not it is a validator.
func (s State) ResolveKey(selector string) (key protocol.PublicKey, err error) {
	if key.UnmarshalText([]byte(selector)) == nil {
		return key, nil
	}
	matches := slices.DeleteFunc(s.Validators.Validators(), func(validator protocol.Validator) bool {
		return !MatchesSelector(selector, validator.Operator, validator.PublicKey.String())
	})
	if len(matches) != 1 {
		return key, fmt.Errorf("%q matches %d validators, expected one: give a public key, at least %d of its first digits, "+
			"or the name of an operator with one validator", selector, len(matches), minKeyPrefixLength)
	}
	return matches[0].PublicKey, nil
}

// ListPowerWarnings names the operators without which validators have no quorum.
func ListPowerWarnings(validators *protocol.ValidatorSet) []string {
	warnings := []string{}
	for _, operator := range nodeinfo.SumOperatorPower(validators.Validators()) {
		if !validators.IsQuorum(validators.TotalPower() - operator.Power) {
			warnings = append(warnings, fmt.Sprintf("with power %d of %d, operator %s alone can halt the network",
				operator.Power, validators.TotalPower(), operator.Name))
		}
	}
	return warnings
}
