package governance

import (
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
)

// closure determines from committed transactions why a proposal is no longer open.
type closure struct {
	proposal  *protocol.Proposal
	before    State
	approvals map[protocol.PublicKey]bool
	// hasQuorum means that a successful approval completed a quorum of before.Validators.
	hasQuorum bool
	// isRejected means that the proposer withdrew the proposal, or that its actions failed.
	isRejected bool
	isExpired  bool
}

func newClosure(proposal *protocol.Proposal, before State) *closure {
	c := &closure{proposal: proposal, before: before, approvals: map[protocol.PublicKey]bool{}}
	for _, key := range proposal.Approvals {
		c.approvals[key] = true
	}
	return c
}

// readGovernancePayload returns the operation's payload, validator and format, also if it is delegated.
func readGovernancePayload(body protocol.Body) (*codec.Reader, protocol.PublicKey, protocol.Format) {
	reader, validator, format := codec.NewReader(body.Payload), body.Signers[0], body.Format
	if format.Kind == protocol.KindDelegatedGovernance {
		validator, format = account.ReadGovernancePrefix(reader)
	}
	return reader, validator, format
}

func (c *closure) recordTransaction(body protocol.Body, code protocol.ResultCode) {
	reader, validator, format := readGovernancePayload(body)
	hasSucceeded := code == protocol.ResultSucceeded
	switch {
	case format.Kind == protocol.KindPropose && protocol.ComputeProposalID(body.ComputeID()) == c.proposal.ID:
		c.proposal.Proposer, c.isRejected = validator, !hasSucceeded
		c.recordApproval(validator)
	case format.Kind == protocol.KindApprove && protocol.ReadApprove(reader).ProposalID == c.proposal.ID:
		if hasSucceeded {
			c.recordApproval(validator)
		} else if code == protocol.ResultInvalidValidatorSet || code == protocol.ResultInvalidAsset || code == protocol.ResultInvalidParameters {
			c.isRejected = true
		}
	case hasSucceeded && format.Kind == protocol.KindWithdraw && protocol.ReadWithdraw(reader).ProposalID == c.proposal.ID:
		delete(c.approvals, validator)
		c.hasQuorum, c.isRejected = false, validator == c.proposal.Proposer
	}
}

func (c *closure) recordApproval(validator protocol.PublicKey) {
	c.approvals[validator] = true
	var power uint64
	for _, member := range c.before.Validators.Validators() {
		if c.approvals[member.PublicKey] {
			power += member.Power
		}
	}
	c.hasQuorum = c.before.Validators.IsQuorum(power) && !protocol.HasBurn(c.proposal.Actions)
}

// computeStatus takes the state after the closure. Without a transaction that names it, a proposal
// closes only if it expires, its proposer departs, or another proposal outdates its parameters.
func (c *closure) computeStatus(after State) Status {
	_, hasProposer := after.Validators.FindIndex(c.proposal.Proposer)
	mayBeOutdated := c.proposal.ReplacesAllParameters() && after.Parameters != c.before.Parameters
	expected, err := c.before.ApplyActions(c.proposal.Actions)
	switch {
	case c.isRejected:
		return StatusClosed
	case hasProposer && !c.isExpired && !mayBeOutdated, c.hasQuorum && err == nil && after.Validators.Hash() == expected.Validators.Hash():
		return StatusEnacted
	case !c.hasQuorum && !protocol.HasBurn(c.proposal.Actions) && slices.Equal(after.Validators.Validators(), c.before.Validators.Validators()):
		return StatusClosed
	default:
		return StatusUnknown
	}
}
