package v1

import (
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// member is the validator for which a governance transaction acts.
type member struct{ key protocol.PublicKey }

// DecodeGovernance is the decoder of a proposal, an approval or a withdrawal by its signer.
func DecodeGovernance(r *codec.Reader, transaction *protocol.Transaction, _ protocol.Address) rules.Instruction {
	CheckSingleSigner(r, transaction)
	return DecodeGovernanceFor(r, transaction, transaction.Format(), transaction.Signer(0))
}

// DecodeGovernanceFor decodes a governance payload of format as an operation of validator.
func DecodeGovernanceFor(r *codec.Reader, transaction *protocol.Transaction, format protocol.Format, validator protocol.PublicKey) rules.Instruction {
	switch m := (member{key: validator}); format.Kind {
	case protocol.KindApprove:
		return &systemInstruction[protocol.Approve]{transaction, validator, protocol.ReadApprove(r), m.applyApprove}
	case protocol.KindWithdraw:
		return &systemInstruction[protocol.Withdraw]{transaction, validator, protocol.ReadWithdraw(r), m.applyWithdraw}
	default:
		return &systemInstruction[protocol.Propose]{transaction, validator, readPropose(r, format), m.applyPropose}
	}
}

// readPropose requires the format of the newest action, so no version accepts a later version's action.
func readPropose(r *codec.Reader, format protocol.Format) protocol.Propose {
	propose := protocol.ReadPropose(r)
	if r.Err() == nil && propose.Format() != format {
		r.Failf("format version is %d, the actions need %d", format.Version, propose.Format().Version)
	}
	return propose
}

func (m member) applyPropose(context *rules.Context, transaction *protocol.Transaction, operation protocol.Propose) protocol.ResultCode {
	config, system, proposer := context.GetConfig(), context.GetSystem(), m.key
	if context.ChargeQuota(proposer, len(operation.Actions)) > config.MaxActionsPerBlock || countProposals(system, proposer) >= config.MaxOpenProposals {
		return protocol.ResultTooManyProposals
	}
	power := getPower(system, proposer)
	if system.NextValidators.IsQuorum(power) && !protocol.HasBurn(operation.Actions) {
		return enactProposal(context, &protocol.Proposal{ID: protocol.ComputeProposalID(transaction.ID()), Proposer: proposer, Actions: operation.Actions})
	}
	// Reject now what would fail after days of collecting approvals.
	if _, code := evaluateActions(config, system, operation.Actions); code != protocol.ResultSucceeded {
		return code
	}
	system = context.EditSystem()
	system.Proposals = append(system.Proposals, &protocol.Proposal{
		ID: protocol.ComputeProposalID(transaction.ID()), Proposer: proposer,
		ExpiryMs: context.ReadTimeMs() + system.Parameters.ProposalLifetimeMs, Actions: operation.Actions,
		Approvals: []protocol.PublicKey{proposer}, ApprovedPower: power,
	})
	return protocol.ResultSucceeded
}

func countProposals(system *rules.System, proposer protocol.PublicKey) (count int) {
	for _, proposal := range system.Proposals {
		if proposal.Proposer == proposer {
			count++
		}
	}
	return count
}

// applyApprove accepts a repeated approval, which enacts a proposal that a
// change of the validator set has brought to a quorum.
func (m member) applyApprove(context *rules.Context, _ *protocol.Transaction, operation protocol.Approve) protocol.ResultCode {
	system, validator := context.GetSystem(), m.key
	index, isOpen := system.FindProposalIndex(operation.ProposalID)
	if !isOpen {
		return protocol.ResultUnknownProposal
	}
	proposal := *system.Proposals[index]
	isNew := !slices.Contains(proposal.Approvals, validator)
	if isNew {
		proposal.Approvals = slices.Concat(proposal.Approvals, []protocol.PublicKey{validator})
		proposal.ApprovedPower += getPower(system, validator)
	}
	if system.NextValidators.IsQuorum(proposal.ApprovedPower) && !protocol.HasBurn(proposal.Actions) {
		// Actions that have become invalid close the proposal too. Otherwise any
		// one approver could enact them by surprise once they are valid again.
		edited := context.EditSystem()
		edited.Proposals = slices.Delete(edited.Proposals, index, index+1)
		return enactProposal(context, &proposal)
	}
	if isNew {
		context.EditSystem().Proposals[index] = &proposal
	}
	return protocol.ResultSucceeded
}

func (m member) applyWithdraw(context *rules.Context, _ *protocol.Transaction, operation protocol.Withdraw) protocol.ResultCode {
	system, validator := context.GetSystem(), m.key
	index, isOpen := system.FindProposalIndex(operation.ProposalID)
	if !isOpen {
		return protocol.ResultUnknownProposal
	}
	if proposal := system.Proposals[index]; proposal.Proposer == validator {
		context.CloseProposals(protocol.ProposalWithdrawn, func(open *protocol.Proposal) bool { return open == proposal })
	} else if approvalIndex := slices.Index(proposal.Approvals, validator); approvalIndex >= 0 {
		updated := *proposal
		updated.Approvals = slices.Concat(proposal.Approvals[:approvalIndex], proposal.Approvals[approvalIndex+1:])
		updated.ApprovedPower -= getPower(system, validator)
		context.EditSystem().Proposals[index] = &updated
	}
	return protocol.ResultSucceeded
}

// enactProposal applies the actions of a proposal that is not open, and records the outcome.
func enactProposal(context *rules.Context, proposal *protocol.Proposal) protocol.ResultCode {
	code, outcome := enactActions(context, proposal.Actions), protocol.ProposalEnacted
	if code != protocol.ResultSucceeded {
		outcome = protocol.ProposalFailed
	}
	context.RecordClosure(proposal, outcome, code)
	return code
}
