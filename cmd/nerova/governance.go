package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/operations/governance"
	"nerova.example/ledger/protocol"
)

const proposalLookupTimeout = 5 * time.Second

func newGovernanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "governance",
		Short: "Change validators, assets and parameters",
		Long: "Change validators, assets and parameters. A proposal takes effect once validators with\n" +
			"more than two thirds of power have approved it. Everything shown is verified against a certificate.",
	}
	command.AddCommand(newProposeCommand(), newApproveCommand(), newWithdrawCommand(),
		newProposalListCommand(), newProposalShowCommand(), newGovernanceStateCommand())
	return command
}

type proposalReport struct {
	governance.Tally
	governance.Review
}

func newProposalListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Print the open proposals", Args: cobra.NoArgs}
	setClientAction(command, func(ledger *client.Client, _ []string) error {
		proposals, err := ledger.ListProposals(command.Context())
		if err != nil {
			return err
		}
		state, err := governance.FetchState(command.Context(), ledger)
		if err != nil {
			return err
		}
		reports := make([]proposalReport, len(proposals))
		for index, proposal := range proposals {
			reports[index] = proposalReport{state.TallyApprovals(proposal), state.ReviewActions(proposal.Actions)}
		}
		return printResult(command, reports, func(w io.Writer) {
			fmt.Fprintln(w, "PROPOSAL\tAPPROVED POWER\tEXPIRES\tACTIONS\tFIRST ACTION")
			for _, report := range reports {
				fmt.Fprintf(w, "%s\t%d; %d required\t%s\t%d\t%s\n", report.ID, report.ApprovedPower, report.RequiredPower,
					formatUnixMs(report.ExpiryMs), len(report.Actions), report.Actions[0].Kind)
			}
		})
	})
	return command
}

func newProposalShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show PROPOSAL_ID", Short: "Print what a proposal would change and who has approved it, or how it ended", Args: cobra.ExactArgs(1)}
	setClientAction(command, func(ledger *client.Client, arguments []string) error {
		proposal, state, err := fetchOpenProposal(command.Context(), ledger, arguments[0])
		if closed, isClosed := errors.AsType[closedProposalError](err); isClosed {
			return printResult(command, closed.Outcome, func(w io.Writer) {
				fmt.Fprintf(w, "Proposal:\t%s\nProposer:\t%s\n", closed.ID, closed.Proposer)
				fmt.Fprintf(w, "Outcome:\t%s at height %d: %s\n", closed.Outcome.Outcome, closed.Height, closed.Explanation)
			})
		} else if err != nil {
			return err
		}
		report := proposalReport{state.TallyApprovals(proposal.Proposal), state.ReviewActions(proposal.Actions)}
		return printResult(command, report, func(w io.Writer) {
			fmt.Fprintf(w, "Proposal:\t%s\nProposer:\t%s\n", report.ID, report.Proposer)
			writeReview(w, report.Review)
			writeTally(w, report.Tally)
		})
	})
	return command
}

func newGovernanceStateCommand() *cobra.Command {
	command := &cobra.Command{Use: "state", Short: "Print the current validators, parameters and assets", Args: cobra.NoArgs}
	setClientAction(command, func(ledger *client.Client, _ []string) error {
		state, err := governance.FetchState(command.Context(), ledger)
		if err != nil {
			return err
		}
		return printResult(command, state, func(w io.Writer) {
			fmt.Fprintln(w, "VALIDATOR\tOPERATOR\tPOWER\tGOVERNANCE ACCOUNT\tREGION")
			for index, validator := range state.Validators.Validators() {
				fmt.Fprintf(w, "%s\t%s\t%d of %d\t%s\t%s\n", validator.PublicKey, validator.Operator, validator.Power, state.Validators.TotalPower(),
					state.GovernanceAccounts.FindAccount(validator.PublicKey), cmp.Or(state.Regions.GetName(index), emptyCell))
			}
			fmt.Fprintln(w, "\nPARAMETER\tVALUE")
			for _, parameter := range governance.ListParameters(state.Parameters) {
				fmt.Fprintf(w, "%s\t%s\n", parameter.Name, parameter.Value)
			}
			if state.PaymentRetentionMs != 0 {
				fmt.Fprintf(w, "%s\t%d\n", governance.RetentionParameter, state.PaymentRetentionMs)
			}
			if len(state.Regions.Preferred) > 0 {
				fmt.Fprintf(w, "preferred_regions\t%s\n", strings.Join(state.Regions.Preferred, ","))
			}
			fmt.Fprintln(w, "\nASSET\tSCALE\tISSUER")
			for _, asset := range state.Assets {
				fmt.Fprintf(w, "%s\t%d\t%s\n", asset.Code, asset.Scale, asset.Issuer)
			}
		})
	})
	return command
}

// closedProposalError is the proven end of a proposal that a command needs to be open.
type closedProposalError struct{ *governance.Outcome }

func (e closedProposalError) Error() string {
	return fmt.Sprintf("no open proposal has ID %s: it closed at height %d, because %s", e.ID, e.Height, e.Explanation)
}

// fetchOpenProposal accepts no prefix of an ID, which a second proposal could be made to share.
func fetchOpenProposal(ctx context.Context, ledger *client.Client, text string) (proposal governance.ProposalSnapshot, _ governance.State, _ error) {
	var id protocol.Hash
	if err := id.UnmarshalText([]byte(text)); err != nil {
		return proposal, governance.State{}, newUsageError("PROPOSAL_ID: %w", err)
	}
	// A node that is still current may be a few blocks behind the proposer's.
	state, err := governance.FetchState(ctx, ledger)
	if err != nil {
		return proposal, state, err
	}
	var outcome *governance.Outcome
	deadline := time.Now().Add(proposalLookupTimeout)
	pollUntil(ctx, func() bool {
		proposal, err = governance.FetchProposal(ctx, ledger, id)
		if err == nil && proposal.Proposal == nil && state.Version >= rules.FirstBlockTimeVersion {
			outcome, err = state.FetchOutcome(ctx, ledger, id)
		}
		return proposal.Proposal != nil || outcome != nil || err != nil || time.Now().After(deadline)
	})
	switch {
	case err != nil:
		return proposal, governance.State{}, err
	case outcome != nil:
		return proposal, state, closedProposalError{outcome}
	case proposal.Proposal == nil:
		return proposal, governance.State{}, fmt.Errorf("no open proposal has ID %s: if the ID is right, %s",
			id, governance.ExplainResultCode(protocol.ResultUnknownProposal))
	}
	state, err = governance.FetchState(ctx, ledger)
	return proposal, state, err
}

func writeReview(w io.Writer, review governance.Review) {
	for index, action := range review.Actions {
		fmt.Fprintf(w, "Action %d:\t%s\n", index+1, action.Description)
	}
	writeWarnings(w, review.Warnings)
}

func writeTally(w io.Writer, tally governance.Tally) {
	fmt.Fprintf(w, "Approved power:\t%d; %d required\n", tally.ApprovedPower, tally.RequiredPower)
	fmt.Fprintf(w, "Approved by:\t%s\nNot approved by:\t%s\n", formatOperators(tally.Approved), formatOperators(tally.NotApproved))
	fmt.Fprintf(w, "Expires:\t%s\n", formatUnixMs(tally.ExpiryMs))
}

func formatOperators(operators []nodeinfo.OperatorPower) string {
	if len(operators) == 0 {
		return "none"
	}
	entries := make([]string, len(operators))
	for index, operator := range operators {
		entries[index] = fmt.Sprintf("%s (%d)", operator.Name, operator.Power)
	}
	return strings.Join(entries, ", ")
}
