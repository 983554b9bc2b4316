package v1

import (
	"fmt"
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
)

// draft is what governance can change, while actions are applied to it.
type draft struct {
	config     rules.Config
	validators []protocol.Validator
	// regionNames has an element for each of validators.
	regionNames      []string
	preferredRegions []string
	// hasNewPreference means that an action has set preferredRegions.
	hasNewPreference bool
	assets           []protocol.Asset
	parameters       protocol.Parameters
	// retentionMs is 0 unless an action sets the retention of payment records.
	retentionMs uint64
	nextVersion protocol.Version
	notBeforeMs uint64
}

// evaluateActions applies actions to a copy of system's values. Only the final
// validator count must be in range, so one proposal can replace a member of a
// full set, or the whole set, with its actions in any order.
func evaluateActions(config rules.Config, system *rules.System, actions []protocol.Action) (*draft, protocol.ResultCode) {
	d := &draft{config: config, validators: system.NextValidators.Validators(), assets: slices.Clip(system.Assets), parameters: system.Parameters}
	d.regionNames, d.preferredRegions = make([]string, len(d.validators)), system.Regions.Next.Preferred
	copy(d.regionNames, system.Regions.Next.Names)
	d.nextVersion, d.notBeforeMs = system.Version+1, system.NotBeforeMs
	for _, action := range actions {
		if code := d.applyAction(action); code != protocol.ResultSucceeded {
			return nil, code
		}
	}
	if len(d.validators) == 0 || len(d.validators) > protocol.MaxValidators {
		return nil, protocol.ResultInvalidValidatorSet
	}
	// An earlier preference does not keep the last validator of a region from leaving.
	if d.hasNewPreference && d.buildRegions().ValidatePreferred() != nil {
		return nil, protocol.ResultInvalidParameters
	}
	return d, protocol.ResultSucceeded
}

func (d *draft) buildRegions() protocol.Regions {
	return protocol.NewRegions(d.regionNames, d.preferredRegions)
}

func (d *draft) applyAction(action protocol.Action) protocol.ResultCode {
	isValid, failure := false, protocol.ResultInvalidValidatorSet
	switch action := action.(type) {
	case protocol.AddValidator:
		isValid = d.addValidator(action.Validator)
	case protocol.RemoveValidator:
		isValid = d.removeValidator(action.PublicKey)
	case protocol.SetPower:
		isValid = d.updateValidator(action.PublicKey, func(validator *protocol.Validator) { validator.Power = action.Power })
	case protocol.RotateKey:
		isValid = d.findValidatorIndex(action.NewKey) < 0 &&
			d.updateValidator(action.OldKey, func(validator *protocol.Validator) { validator.PublicKey = action.NewKey })
	case protocol.AddAsset:
		isValid, failure = d.addAsset(action.Asset), protocol.ResultInvalidAsset
	case protocol.SetIssuer:
		isValid, failure = d.setIssuer(action), protocol.ResultInvalidAsset
	case protocol.AuthorizeBurn:
		isValid, failure = uint64(action.Asset) < uint64(len(d.assets)), protocol.ResultInvalidAsset
	case protocol.SetParameters:
		isValid, failure = d.setParameters(action.Parameters), protocol.ResultInvalidParameters
	case protocol.UpdateParameters:
		isValid, failure = d.setParameters(action.ApplyTo(d.parameters)), protocol.ResultInvalidParameters
	case protocol.SetPaymentRetention:
		d.retentionMs = action.RetentionMs
		isValid, failure = protocol.ValidatePaymentRetention(action.RetentionMs) == nil, protocol.ResultInvalidParameters
	case protocol.SetActivationTime:
		d.notBeforeMs = action.NotBeforeMs
		isValid, failure = action.Version == d.nextVersion, protocol.ResultInvalidParameters
	case protocol.SetRegion:
		isValid = d.setRegion(action)
	case protocol.SetPreferredRegions:
		isValid, d.preferredRegions, d.hasNewPreference = true, action.Regions, true
	}
	if !isValid {
		return failure
	}
	return protocol.ResultSucceeded
}

func (d *draft) findValidatorIndex(key protocol.PublicKey) int {
	return slices.IndexFunc(d.validators, func(validator protocol.Validator) bool { return validator.PublicKey == key })
}

func (d *draft) addValidator(validator protocol.Validator) (isValid bool) {
	isValid = d.findValidatorIndex(validator.PublicKey) < 0 && validator.Validate() == nil
	d.validators, d.regionNames = append(d.validators, validator), append(d.regionNames, "")
	return isValid
}

func (d *draft) removeValidator(key protocol.PublicKey) (isValid bool) {
	index := d.findValidatorIndex(key)
	if index < 0 {
		return false
	}
	d.validators, d.regionNames = slices.Delete(d.validators, index, index+1), slices.Delete(d.regionNames, index, index+1)
	return true
}

func (d *draft) updateValidator(key protocol.PublicKey, update func(*protocol.Validator)) (isValid bool) {
	index := d.findValidatorIndex(key)
	if index < 0 {
		return false
	}
	update(&d.validators[index])
	return d.validators[index].Validate() == nil
}

func (d *draft) setRegion(action protocol.SetRegion) (isValid bool) {
	index := d.findValidatorIndex(action.PublicKey)
	if index < 0 {
		return false
	}
	d.regionNames[index] = action.Region
	return protocol.ValidateRegionName(action.Region) == nil
}

func (d *draft) addAsset(asset protocol.Asset) (isValid bool) {
	isDuplicate := slices.ContainsFunc(d.assets, func(existing protocol.Asset) bool { return existing.Code == asset.Code })
	d.assets = append(d.assets, asset)
	return !isDuplicate && len(d.assets) <= d.config.MaxAssets && asset.Validate() == nil
}

func (d *draft) setIssuer(action protocol.SetIssuer) (isValid bool) {
	if uint64(action.Asset) >= uint64(len(d.assets)) {
		return false
	}
	// The system state shares the array.
	d.assets = slices.Clone(d.assets)
	d.assets[action.Asset].Issuer = action.Issuer
	return true
}

func (d *draft) setParameters(parameters protocol.Parameters) (isValid bool) {
	d.parameters = parameters
	return d.config.ParameterRanges.CheckParameters(parameters) == nil
}

// enactActions applies all actions to the system state, or none.
func enactActions(context *rules.Context, actions []protocol.Action) protocol.ResultCode {
	d, code := evaluateActions(context.GetConfig(), context.GetSystem(), actions)
	if code != protocol.ResultSucceeded {
		return code
	}
	system := context.EditSystem()
	if d.config.ClosesOutdatedProposals && d.parameters != system.Parameters {
		context.CloseProposals(protocol.ProposalOutdated, (*protocol.Proposal).ReplacesAllParameters)
	}
	if d.config.KeepsGovernanceAccounts {
		updateGovernanceAccounts(context, actions)
	}
	system.Assets, system.Parameters, system.Regions.Next = d.assets, d.parameters, d.buildRegions()
	system.NotBeforeMs = d.notBeforeMs
	if policy := &system.PaymentPolicy; d.retentionMs != 0 {
		policy.MinCreatedMs = policy.ComputeWatermarkMs(context.ReadTimeMs())
		policy.RetentionMs = d.retentionMs
	}
	if !slices.Equal(d.validators, system.NextValidators.Validators()) {
		validators, err := protocol.NewValidatorSet(d.validators)
		if err != nil {
			panic(fmt.Sprintf("v1: evaluateActions accepted an invalid validator set: %v", err))
		}
		replaceValidators(context, validators)
	}
	return protocol.ResultSucceeded
}

// replaceValidators installs the latest set, discards the signals, proposals
// and approvals of departed keys, and recounts the remaining approvals.
func replaceValidators(context *rules.Context, validators *protocol.ValidatorSet) {
	system := context.EditSystem()
	previous := system.NextValidators
	system.NextValidators = validators
	hasDeparted := func(key protocol.PublicKey) bool { return getPower(system, key) == 0 }
	for _, validator := range previous.Validators() {
		if hasDeparted(validator.PublicKey) {
			delete(system.Signals, validator.PublicKey)
		}
	}
	context.CloseProposals(protocol.ProposalProposerLeft, func(proposal *protocol.Proposal) bool { return hasDeparted(proposal.Proposer) })
	for index, proposal := range system.Proposals {
		updated := *proposal
		updated.Approvals, updated.ApprovedPower = slices.DeleteFunc(slices.Clone(proposal.Approvals), hasDeparted), 0
		for _, key := range updated.Approvals {
			updated.ApprovedPower += getPower(system, key)
		}
		system.Proposals[index] = &updated
	}
}
