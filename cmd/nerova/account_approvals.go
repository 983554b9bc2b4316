package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

// approvalLookupTimeout bounds the delay of a command whose transaction has already committed.
const approvalLookupTimeout = 30 * time.Second

// reportOpenApprovals names the approvals of the validators whose governance account is address.
// The rules keep them when the account's signers change.
func reportOpenApprovals(command *cobra.Command, ledger *client.Client, address protocol.Address) {
	ctx, cancel := context.WithTimeout(command.Context(), approvalLookupTimeout)
	defer cancel()
	validators, err := ledger.GetValidators(ctx)
	if err != nil {
		return
	}
	accounts, err := ledger.GetGovernanceAccounts(ctx) // A token that is limited to accounts may not read these.
	if err != nil || !slices.ContainsFunc(validators.Validators(), func(validator protocol.Validator) bool { return accounts.FindAccount(validator.PublicKey) == address }) {
		return
	}
	proposals, err := ledger.ListProposals(ctx)
	if err != nil {
		printWarning(command, fmt.Sprintf("account %s governs a validator, whose approvals still count; see 'nerova governance list': %v", address, err))
	}
	for _, proposal := range proposals {
		for _, validator := range proposal.Approvals {
			if accounts.FindAccount(validator) == address {
				printWarning(command, fmt.Sprintf("an approval by the former keys still counts. Unless you intended it, run 'nerova governance withdraw %s --validator %s' with the new keys",
					proposal.ID, validator))
			}
		}
	}
}
