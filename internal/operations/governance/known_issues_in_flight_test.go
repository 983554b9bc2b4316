package governance

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

// Each proposal adds an offline validator. Validators 2 and 3 approve the second while their approvals of the first are in flight.
func TestApprovalsInFlightDuringAnotherProposalKeepAQuorum(t *testing.T) {
	state := newEqualPowerState(t, 4)
	checkQuorum := func(validators []protocol.Validator) error {
		if 3*state.Validators.Len() <= 2*len(validators) {
			return errors.New("the online validators are no quorum")
		}
		return nil
	}
	var proposals []*protocol.Proposal
	for index := range 2 {
		addition := protocol.AddValidator{Validator: protocol.Validator{PublicKey: protocol.GenerateKey().PublicKey(), Operator: "beta", Power: 10}}
		proposals = append(proposals, &protocol.Proposal{
			ID: protocol.Hash{byte(index)}, Actions: []protocol.Action{addition},
			Approvals: []protocol.PublicKey{state.Validators.At(index).PublicKey}, ApprovedPower: 10,
		})
	}
	// earlierProposals are open when the approvals of the first are checked.
	checkEnactedSet := func(earlierProposals []*protocol.Proposal) error {
		first, second := *proposals[0], proposals[1]
		for _, approver := range state.Validators.Validators()[2:] {
			require.NoError(t, state.CheckSetChanges(first.Actions, state.SelectConcurrentProposals(&first, earlierProposals, approver.PublicKey), checkQuorum))
			if state.NeedsAnnouncement(&first, earlierProposals, approver.PublicKey) {
				first.Approvals = append(first.Approvals, approver.PublicKey)
			}
			concurrent := state.SelectConcurrentProposals(second, []*protocol.Proposal{&first, second}, approver.PublicKey)
			if state.CheckSetChanges(second.Actions, concurrent, checkQuorum) != nil {
				return checkQuorum(state.FindNewValidators(first.Actions).Validators())
			}
		}
		return checkQuorum(state.FindNewValidators(slices.Concat(first.Actions, second.Actions)).Validators())
	}

	require.NoError(t, checkEnactedSet(proposals), "announced approvals must exclude the second proposal")
	err := checkEnactedSet(proposals[:1])
	knownissue.ExpectFailure(t, "the online validators are no quorum", func(t require.TestingT) { require.NoError(t, err) })
}
