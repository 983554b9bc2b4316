package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
)

const proposalFlag = "proposal"

// findApprovedBurn returns the burn of a balance that a quorum has approved.
func findApprovedBurn(command *cobra.Command, ledger *client.Client, holder protocol.Address, asset protocol.AssetID) (protocol.Operation, error) {
	proposals, proposalsErr := ledger.ListProposals(command.Context())
	validators, validatorsErr := ledger.GetValidators(command.Context())
	if err := cmp.Or(proposalsErr, validatorsErr); err != nil {
		return nil, err
	}
	proposals = slices.DeleteFunc(proposals, func(proposal *protocol.Proposal) bool { return !validators.IsQuorum(proposal.ApprovedPower) })
	var burns []account.BurnFrozen
	for _, proposal := range proposals {
		for _, action := range proposal.Actions {
			if burn, isBurn := action.(protocol.AuthorizeBurn); isBurn && burn.Holder == holder && burn.Asset == asset {
				burns = append(burns, account.BurnFrozen{ProposalID: proposal.ID, AuthorizeBurn: burn})
			}
		}
	}
	if len(burns) > 0 {
		return selectBurn(burns, command.Flag(proposalFlag).Value.String())
	}
	return nil, fmt.Errorf("no open proposal with more than two thirds of the power authorizes a burn of asset %d from %s: see 'nerova governance list'", asset, holder)
}

// selectBurn never chooses between amounts, because a later proposal may correct an earlier one.
func selectBurn(burns []account.BurnFrozen, proposalText string) (protocol.Operation, error) {
	var ids []protocol.Hash
	for _, burn := range burns {
		if ids = append(ids, burn.ProposalID); strings.EqualFold(burn.ProposalID.String(), proposalText) {
			return burn, nil
		}
	}
	if proposalText != "" {
		return nil, newUsageError("--%s is %q, expected one of the approved burns of this balance: %s", proposalFlag, proposalText, ids)
	} else if slices.ContainsFunc(burns, func(burn account.BurnFrozen) bool { return burn.AuthorizeBurn != burns[0].AuthorizeBurn }) {
		return nil, newUsageError("the proposals %s authorize different amounts: name one in --%s", ids, proposalFlag)
	}
	return burns[0], nil
}
