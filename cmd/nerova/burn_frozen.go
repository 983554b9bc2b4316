package main

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
)

// findApprovedBurn returns the oldest burn of a balance that a quorum has approved.
func findApprovedBurn(command *cobra.Command, ledger *client.Client, holder protocol.Address, asset protocol.AssetID) (protocol.Operation, error) {
	proposals, proposalsErr := ledger.ListProposals(command.Context())
	validators, validatorsErr := ledger.GetValidators(command.Context())
	if err := cmp.Or(proposalsErr, validatorsErr); err != nil {
		return nil, err
	}
	proposals = slices.DeleteFunc(proposals, func(proposal *protocol.Proposal) bool { return !validators.IsQuorum(proposal.ApprovedPower) })
	for _, proposal := range proposals {
		for _, action := range proposal.Actions {
			if burn, isBurn := action.(protocol.AuthorizeBurn); isBurn && burn.Holder == holder && burn.Asset == asset {
				return account.BurnFrozen{ProposalID: proposal.ID, AuthorizeBurn: burn}, nil
			}
		}
	}
	return nil, fmt.Errorf("no open proposal with more than two thirds of the power authorizes a burn of asset %d from %s: see 'nerova governance list'", asset, holder)
}
