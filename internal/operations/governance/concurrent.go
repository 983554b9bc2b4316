package governance

import (
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
)

// QuorumCheck returns the connected power of validators beyond their quorum, or an error if they lack one.
type QuorumCheck func(validators *protocol.ValidatorSet) (sparePower uint64, err error)

// SelectConcurrentProposals returns the other changes of the validator set that approver must expect to be
// enacted together with proposal: those that it has approved, and those that over a third of the power has.
// Any two quorums share a correct validator, and faulty validators alone cannot block a proposal this way.
func (s State) SelectConcurrentProposals(proposal *protocol.Proposal, openProposals []*protocol.Proposal, approver protocol.PublicKey) []*protocol.Proposal {
	return slices.DeleteFunc(slices.Clone(openProposals), func(other *protocol.Proposal) bool {
		isSupported := slices.Contains(other.Approvals, approver) || s.Validators.ExceedsOneThird(other.ApprovedPower)
		return other.ID == proposal.ID || !isSupported || s.FindNewValidators(other.Actions) == nil
	})
}

// CheckSetChanges applies check to the set that actions would install, alone and in either order with each of concurrent.
// Larger combinations are too many to enumerate, so it extends only the one with the least spare power.
func (s State) CheckSetChanges(actions []protocol.Action, concurrent []*protocol.Proposal, check QuorumCheck) error {
	validators := s.FindNewValidators(actions)
	if validators == nil {
		return nil
	}
	minSparePower, err := check(validators)
	if err != nil {
		return err
	}
	worst := actions
	for _, other := range concurrent {
		for _, combined := range [][]protocol.Action{
			slices.Concat(actions, other.Actions), slices.Concat(other.Actions, actions), slices.Concat(worst, other.Actions), slices.Concat(other.Actions, worst),
		} {
			if validators = s.FindNewValidators(combined); validators == nil {
				continue
			}
			sparePower, err := check(validators)
			if err != nil {
				return fmt.Errorf("open proposal %s also changes the validators. Unless it is withdrawn, both may be enacted at once, and then %w", other.ID, err)
			} else if sparePower <= minSparePower {
				worst, minSparePower = combined, sparePower
			}
		}
	}
	return nil
}
