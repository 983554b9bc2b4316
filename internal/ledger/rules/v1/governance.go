package v1

import (
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// DecodePropose is the decoder of a proposal in any version. A proposal has one
// format, that of its newest action, so no version accepts a later version's action.
func DecodePropose(r *codec.Reader, transaction *protocol.Transaction) rules.Instruction {
	readPropose := func(r *codec.Reader) protocol.Propose {
		propose := protocol.ReadPropose(r)
		if r.Err() == nil && propose.Format() != transaction.Format() {
			r.Failf("format version is %d, the actions need %d", transaction.Format().Version, propose.Format().Version)
		}
		return propose
	}
	return newSystemDecoder(readPropose, applyPropose)(r, transaction)
}

func applyPropose(context *rules.Context, transaction *protocol.Transaction, operation protocol.Propose) protocol.ResultCode {
	config, system, proposer := context.GetConfig(), context.GetSystem(), transaction.Signer(0)
	if context.ChargeQuota(proposer, len(operation.Actions)) > config.MaxActionsPerBlock || countProposals(system, proposer) >= config.MaxOpenProposals {
		return protocol.ResultTooManyProposals
	}
	power := getPower(system, proposer)
	if system.NextValidators.IsQuorum(power) {
		return enactActions(context, operation.Actions)
	}
	// Reject now what would fail after days of collecting approvals.
	if _, code := evaluateActions(config, system, operation.Actions); code != protocol.ResultSucceeded {
		return code
	}
	system = context.EditSystem()
	system.Proposals = append(system.Proposals, &protocol.Proposal{
		ID: protocol.ComputeProposalID(transaction.ID()), Proposer: proposer,
		ExpiryMs: context.TimeMs + system.Parameters.ProposalLifetimeMs, Actions: operation.Actions,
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
func applyApprove(context *rules.Context, transaction *protocol.Transaction, operation protocol.Approve) protocol.ResultCode {
	system, signer := context.GetSystem(), transaction.Signer(0)
	index, isOpen := system.FindProposalIndex(operation.ProposalID)
	if !isOpen {
		return protocol.ResultUnknownProposal
	}
	proposal := *system.Proposals[index]
	isNew := !slices.Contains(proposal.Approvals, signer)
	if isNew {
		proposal.Approvals = slices.Concat(proposal.Approvals, []protocol.PublicKey{signer})
		proposal.ApprovedPower += getPower(system, signer)
	}
	if system.NextValidators.IsQuorum(proposal.ApprovedPower) {
		// Actions that have become invalid close the proposal too. Otherwise any
		// one approver could enact them by surprise once they are valid again.
		closeProposal(context, index)
		return enactActions(context, proposal.Actions)
	}
	if isNew {
		context.EditSystem().Proposals[index] = &proposal
	}
	return protocol.ResultSucceeded
}

func applyWithdraw(context *rules.Context, transaction *protocol.Transaction, operation protocol.Withdraw) protocol.ResultCode {
	system, signer := context.GetSystem(), transaction.Signer(0)
	index, isOpen := system.FindProposalIndex(operation.ProposalID)
	if !isOpen {
		return protocol.ResultUnknownProposal
	}
	if proposal := system.Proposals[index]; proposal.Proposer == signer {
		closeProposal(context, index)
	} else if approvalIndex := slices.Index(proposal.Approvals, signer); approvalIndex >= 0 {
		updated := *proposal
		updated.Approvals = slices.Concat(proposal.Approvals[:approvalIndex], proposal.Approvals[approvalIndex+1:])
		updated.ApprovedPower -= getPower(system, signer)
		context.EditSystem().Proposals[index] = &updated
	}
	return protocol.ResultSucceeded
}

func closeProposal(context *rules.Context, index int) {
	system := context.EditSystem()
	system.Proposals = slices.Delete(system.Proposals, index, index+1)
}
