package rules

import (
	"slices"

	"nerova.example/ledger/protocol"
)

// CloseProposals removes the open proposals that match, and records outcome for each.
func (c *Context) CloseProposals(outcome protocol.ProposalOutcome, isMatch func(*protocol.Proposal) bool) {
	if !slices.ContainsFunc(c.system.Proposals, isMatch) {
		return
	}
	system := c.EditSystem()
	system.Proposals = slices.DeleteFunc(system.Proposals, func(proposal *protocol.Proposal) bool {
		if !isMatch(proposal) {
			return false
		}
		c.RecordClosure(proposal, outcome, protocol.ResultSucceeded)
		return true
	})
}

// RecordClosure notes the end of a proposal that is not open, if the version keeps such records.
func (c *Context) RecordClosure(proposal *protocol.Proposal, outcome protocol.ProposalOutcome, code protocol.ResultCode) {
	if c.definition.Config.ClosedProposals.MaxCount == 0 {
		return
	}
	system := c.EditSystem()
	system.ClosedProposals = append(system.ClosedProposals,
		protocol.ClosedProposal{ID: proposal.ID, Proposer: proposal.Proposer, Height: c.Height, Outcome: outcome, Code: code})
}

// trimClosedProposals runs once after a block's transactions, so that a closure takes constant time.
func (c *Context) trimClosedProposals() {
	if len(c.system.ClosedProposals) == len(c.parent.ClosedProposals) {
		return
	}
	limits, counts := c.definition.Config.ClosedProposals, map[protocol.PublicKey]int{}
	var kept protocol.ClosedProposals
	for _, closed := range slices.Backward(c.system.ClosedProposals) {
		if counts[closed.Proposer] < limits.MaxCountPerProposer && len(kept) < limits.MaxCount {
			counts[closed.Proposer]++
			kept = append(kept, closed)
		}
	}
	slices.Reverse(kept)
	c.EditSystem().ClosedProposals = kept
}
