package governance

import (
	"fmt"
	"slices"
	"strings"

	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/protocol"
)

// Review states what a list of actions would do to a State.
type Review struct {
	Actions  []ReviewedAction `json:"actions"`
	Warnings []string         `json:"warnings"`
}

// ReviewedAction is an action with its meaning in words.
type ReviewedAction struct {
	Kind        string          `json:"kind"`
	Action      protocol.Action `json:"action"`
	Description string          `json:"description"`
}

// ReviewActions describes actions relative to s.
func (s State) ReviewActions(actions []protocol.Action) Review {
	review := Review{Warnings: s.listWarnings(actions)}
	for _, action := range actions {
		kind, description := s.describeAction(action)
		review.Actions = append(review.Actions, ReviewedAction{Kind: kind, Action: action, Description: description})
	}
	return review
}

// describeAction prints keys in full, because a proposer can search for a key with a chosen prefix.
func (s State) describeAction(action protocol.Action) (kind, description string) {
	switch action := action.(type) {
	case protocol.AddValidator:
		return "add_validator", "add validator " + describeValidator(action.Validator)
	case protocol.RemoveValidator:
		return "remove_validator", "remove validator " + s.describeKey(action.PublicKey)
	case protocol.SetPower:
		return "set_power", fmt.Sprintf("set the power of %s to %d", s.describeKey(action.PublicKey), action.Power)
	case protocol.RotateKey:
		return "rotate_key", fmt.Sprintf("replace key %s with %s", s.describeKey(action.OldKey), action.NewKey)
	case protocol.AddAsset:
		return "add_asset", fmt.Sprintf("add asset %s with %d decimal places and issuer %s", action.Code, action.Scale, action.Issuer)
	case protocol.SetIssuer:
		return "set_issuer", fmt.Sprintf("replace the issuer of %s with %s", s.describeAsset(action.Asset), action.Issuer)
	case protocol.AuthorizeBurn:
		return "burn_frozen", fmt.Sprintf("let the issuer burn %s of account %s while that balance is frozen", s.describeAmount(action.Asset, action.Amount), action.Holder)
	case protocol.SetParameters:
		return "set_parameters", "set parameters: " + s.describeParameterChanges(action.Parameters, s.Parameters)
	case protocol.UpdateParameters:
		return "set_parameters", "set parameters: " + s.describeParameterChanges(action.Parameters, protocol.Parameters{})
	case protocol.SetPaymentRetention:
		return "set_payment_retention", fmt.Sprintf("set %s to %d", RetentionParameter, action.RetentionMs)
	case protocol.SetActivationTime:
		return "set_activation_time", describeActivationTime(action)
	case protocol.SetRegion:
		return "set_region", s.describeRegionChange(action)
	case protocol.SetPreferredRegions:
		return "prefer_regions", fmt.Sprintf("set the preferred regions from %q to %q", s.Regions.Preferred, action.Regions)
	default:
		panic(fmt.Sprintf("governance: action kind %d has no description", action.Kind()))
	}
}

func (s State) describeAsset(id protocol.AssetID) string {
	if int(id) < len(s.Assets) {
		return fmt.Sprintf("%s (now %s)", s.Assets[id].Code, s.Assets[id].Issuer)
	}
	return fmt.Sprintf("asset %d (not defined now)", id)
}

func (s State) describeAmount(id protocol.AssetID, amount protocol.Amount) string {
	if int(id) < len(s.Assets) {
		return amount.FormatDecimal(s.Assets[id].Scale) + " " + s.Assets[id].Code
	}
	return fmt.Sprintf("%s smallest units of %s", amount, s.describeAsset(id))
}

func describeValidator(validator protocol.Validator) string {
	return fmt.Sprintf("%s (operator %s, power %d)", validator.PublicKey, validator.Operator, validator.Power)
}

func (s State) describeKey(key protocol.PublicKey) string {
	if index, isValidator := s.Validators.FindIndex(key); isValidator {
		return describeValidator(s.Validators.At(index))
	}
	return fmt.Sprintf("%s (not a validator now)", key)
}

// describeParameterChanges lists each field of proposed that differs from that of
// unnamed, which holds the values by which the action leaves a parameter alone.
func (s State) describeParameterChanges(proposed, unnamed protocol.Parameters) string {
	var changes []string
	current, omitted := ListParameters(s.Parameters), ListParameters(unnamed)
	for index, parameter := range ListParameters(proposed) {
		if parameter != omitted[index] {
			changes = append(changes, fmt.Sprintf("%s from %s to %s", parameter.Name, current[index].Value, parameter.Value))
		}
	}
	if len(changes) == 0 {
		return "all to their current values"
	}
	return strings.Join(changes, ", ")
}

func (s State) listWarnings(actions []protocol.Action) []string {
	after, err := s.ApplyActions(actions)
	if err != nil {
		return []string{fmt.Sprintf("these actions would fail now with %v", err)}
	}
	if after.Validators.Hash() == s.Validators.Hash() {
		return []string{}
	}
	return ListPowerWarnings(after.Validators)
}

// Tally is the approval status of an open proposal.
type Tally struct {
	ID       protocol.Hash `json:"proposal_id"`
	Proposer string        `json:"proposer"`
	ExpiryMs uint64        `json:"expiry_ms"`
	// ApprovedPower reaches RequiredPower in the transaction that enacts the proposal.
	ApprovedPower uint64                   `json:"approved_power"`
	RequiredPower uint64                   `json:"required_power"`
	Approved      []nodeinfo.OperatorPower `json:"approved"`
	NotApproved   []nodeinfo.OperatorPower `json:"not_approved"`
}

// TallyApprovals groups the approvals of proposal by operator.
func (s State) TallyApprovals(proposal *protocol.Proposal) Tally {
	var approved, notApproved []protocol.Validator
	for _, validator := range s.Validators.Validators() {
		if slices.Contains(proposal.Approvals, validator.PublicKey) {
			approved = append(approved, validator)
		} else {
			notApproved = append(notApproved, validator)
		}
	}
	return Tally{
		ID: proposal.ID, Proposer: s.describeKey(proposal.Proposer), ExpiryMs: proposal.ExpiryMs,
		ApprovedPower: proposal.ApprovedPower, RequiredPower: nodeinfo.ComputeQuorumPower(s.Validators.TotalPower()),
		Approved: nodeinfo.SumOperatorPower(approved), NotApproved: nodeinfo.SumOperatorPower(notApproved),
	}
}
