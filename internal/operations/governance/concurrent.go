package governance

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"nerova.example/ledger/protocol"
)

// maxConcurrentChangeCount bounds the search of CheckSetChanges, which doubles with each proposal.
const maxConcurrentChangeCount = 7

// QuorumCheck returns an error if validators lack a connected quorum.
type QuorumCheck func(validators []protocol.Validator) error

// SelectConcurrentProposals returns the other changes of the validator set that approver must expect to be
// enacted together with proposal: those that it has approved, and those that over a third of the power has.
// Any two quorums share a correct validator, and faulty validators alone cannot block a proposal this way.
func (s State) SelectConcurrentProposals(proposal *protocol.Proposal, openProposals []*protocol.Proposal, approver protocol.PublicKey) []*protocol.Proposal {
	return slices.DeleteFunc(slices.Clone(openProposals), func(other *protocol.Proposal) bool {
		isSupported := slices.Contains(other.Approvals, approver) || s.Validators.ExceedsOneThird(other.ApprovedPower)
		return other.ID == proposal.ID || !isSupported || !HasValidatorAction(other.Actions)
	})
}

// HasValidatorAction ignores the state, because an action that fails or changes nothing now can change the set after another proposal.
func HasValidatorAction(actions []protocol.Action) bool {
	return slices.ContainsFunc(actions, func(action protocol.Action) bool {
		switch action.(type) {
		case protocol.AddValidator, protocol.RemoveValidator, protocol.SetPower, protocol.RotateKey:
			return true
		}
		return false
	})
}

// CheckSetChanges applies check to the set that actions would install, alone and in every order with every subset of concurrent.
func (s State) CheckSetChanges(actions []protocol.Action, concurrent []*protocol.Proposal, check QuorumCheck) error {
	if len(concurrent) > maxConcurrentChangeCount {
		return fmt.Errorf("%d other open proposals may change the validators at the same time, and at most %d can be checked: wait until some are enacted or withdrawn",
			len(concurrent), maxConcurrentChangeCount)
	}
	proposals := append([]*protocol.Proposal{{Actions: actions}}, concurrent...)
	// enacted has a bit for each of proposals. The search is breadth-first, so an error names the fewest proposals.
	type outcome struct {
		enacted uint
		members string
	}
	type step struct {
		enacted uint
		actions []protocol.Action
	}
	isVisited := map[outcome]bool{}
	for queue := []step{{}}; len(queue) > 0; queue = queue[1:] {
		for index, proposal := range proposals {
			enacted := queue[0].enacted | 1<<index
			if enacted == queue[0].enacted {
				continue
			}
			combined := slices.Concat(queue[0].actions, proposal.Actions)
			members, _, err := s.previewActions(combined)
			slices.SortFunc(members, func(a, b protocol.Validator) int { return bytes.Compare(a.PublicKey[:], b.PublicKey[:]) })
			reached := outcome{enacted, fmt.Sprint(members)}
			if err != nil || isVisited[reached] {
				continue
			}
			isVisited[reached], queue = true, append(queue, step{enacted, combined})
			if enacted&1 == 0 {
				continue
			} else if err := check(members); err != nil {
				return describeCombination(concurrent, enacted>>1, err)
			}
		}
	}
	return nil
}

// describeCombination adds to err those of concurrent that have a bit in enacted.
func describeCombination(concurrent []*protocol.Proposal, enacted uint, err error) error {
	var ids []string
	for index, proposal := range concurrent {
		if enacted&(1<<index) != 0 {
			ids = append(ids, proposal.ID.String())
		}
	}
	if len(ids) == 0 {
		return err
	}
	return fmt.Errorf("open proposal %s also changes the validators. Unless one is withdrawn, they may be enacted at once, and then %w", strings.Join(ids, " and proposal "), err)
}
