package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

// withdrawalTimeout bounds the delay of a replacement of signers, which may be in a race with a thief.
const withdrawalTimeout = 10 * time.Second

// openApproval is a validator's support of an open proposal.
type openApproval struct {
	proposal  *protocol.Proposal
	validator protocol.PublicKey
}

// listOpenApprovals returns the approvals of the validators whose governance account is address.
func listOpenApprovals(ctx context.Context, ledger *client.Client, address protocol.Address) (approvals []openApproval, _ error) {
	validators, validatorsErr := ledger.GetValidators(ctx)
	accounts, accountsErr := ledger.GetGovernanceAccounts(ctx)
	if err := cmp.Or(validatorsErr, accountsErr); err != nil {
		return nil, err
	} else if !slices.ContainsFunc(validators.Validators(), func(validator protocol.Validator) bool { return accounts.FindAccount(validator.PublicKey) == address }) {
		return nil, nil
	}
	proposals, err := ledger.ListProposals(ctx)
	for _, proposal := range proposals {
		for _, validator := range proposal.Approvals {
			if accounts.FindAccount(validator) == address {
				approvals = append(approvals, openApproval{proposal, validator})
			}
		}
	}
	return approvals, err
}

// replaceSigners calls submit, which makes replacement the signers of address. If that removes a governance
// key, signers first withdraw the validator's approvals, which the rules would keep. No failure prevents submit.
func replaceSigners(command *cobra.Command, ledger *client.Client, address protocol.Address, signers []protocol.Signer, replacement protocol.SignerSet, submit func() error) error {
	ctx, cancel := context.WithTimeout(command.Context(), withdrawalTimeout)
	defer cancel()
	if current, err := ledger.GetSigners(ctx, address); err == nil && !removesSigner(address, current, replacement) {
		return submit()
	} else if err == nil {
		withdrawApprovals(ctx, command, ledger, address, signers)
	}
	if err := submit(); err != nil {
		return err
	}
	remaining, err := listOpenApprovals(command.Context(), ledger, address)
	if err != nil {
		printWarning(command, fmt.Sprintf("if account %s governs a validator, its approvals may remain; see 'nerova governance list': %v", address, err))
	}
	for _, approval := range remaining {
		printWarning(command, fmt.Sprintf("an approval by the former keys still counts. Unless you intended it, run 'nerova governance withdraw %s --validator %s' with the new keys",
			approval.proposal.ID, approval.validator))
	}
	return nil
}

func removesSigner(address protocol.Address, current, replacement protocol.SignerSet) bool {
	if current.IsDefault() {
		return !current.Authorizes(address, replacement.Keys)
	}
	return slices.ContainsFunc(current.Keys, func(key protocol.PublicKey) bool { return !replacement.HasMember(address, key) })
}

// withdrawApprovals omits a validator's own proposal that others have approved, because the withdrawal
// would close it. It ignores errors, because replaceSigners reports each approval that remains.
func withdrawApprovals(ctx context.Context, command *cobra.Command, ledger *client.Client, address protocol.Address, signers []protocol.Signer) {
	approvals, _ := listOpenApprovals(ctx, ledger, address)
	var submissions sync.WaitGroup
	defer submissions.Wait()
	for _, approval := range approvals {
		if ctx.Err() != nil || approval.proposal.Proposer == approval.validator && len(approval.proposal.Approvals) > 1 {
			continue
		}
		printWarning(command, fmt.Sprintf("withdrawing the approval of proposal %s, which a replaced key may have signed; repeat it with the new keys if you intended it", approval.proposal.ID))
		if withdrawal, err := ledger.SignForValidator(approval.validator, protocol.Withdraw{ProposalID: approval.proposal.ID}, signers...); err == nil {
			submissions.Go(func() { _, _ = ledger.Submit(ctx, withdrawal, client.WithFirstSubmission()) })
		}
	}
}
