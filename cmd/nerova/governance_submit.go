package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/governance"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func newApproveCommand() *cobra.Command {
	return newProposalOperationCommand("approve", "Add this validator's power to a proposal; review it first with 'show'",
		func(id protocol.Hash) protocol.Operation { return protocol.Approve{ProposalID: id} })
}

func newWithdrawCommand() *cobra.Command {
	return newProposalOperationCommand("withdraw", "Take back this validator's approval; from the proposer, close the proposal",
		func(id protocol.Hash) protocol.Operation { return protocol.Withdraw{ProposalID: id} })
}

func newProposalOperationCommand(name, summary string, newOperation func(id protocol.Hash) protocol.Operation) *cobra.Command {
	command := &cobra.Command{Use: name + " PROPOSAL_ID", Short: summary, Args: cobra.ExactArgs(1)}
	setGovernanceAction(command, func(signer *governanceSigner, arguments []string) error {
		proposal, state, err := fetchOpenProposal(command.Context(), signer.ledger, arguments[0])
		if err != nil {
			return err
		}
		operation := newOperation(proposal.ID)
		if _, isApproval := operation.(protocol.Approve); isApproval {
			if err := signer.checkProposal(state, proposal); err != nil {
				return err
			}
		}
		return signer.submitOperation(operation, state, proposal)
	})
	return command
}

// governanceSigner submits the governance transactions of one validator.
type governanceSigner struct {
	command  *cobra.Command
	ledger   *client.Client
	keyFiles []string
	// validatorSelector is empty if the only key is the voting key.
	validatorSelector string
	nodeCount         int
}

func setGovernanceAction(command *cobra.Command, run func(signer *governanceSigner, arguments []string) error) {
	signer := &governanceSigner{command: command}
	command.Flags().StringArrayVar(&signer.keyFiles, "key", nil, "key `file` or exec:PROGRAM of the validator, or of each governance key (default: node.key in --home)")
	command.Flags().StringVar(&signer.validatorSelector, "validator", "", "`VALIDATOR` whose governance keys sign; needs protocol version 4")
	var network *networkFlags
	network = setClientAction(command, func(ledger *client.Client, arguments []string) error {
		if len(signer.keyFiles) == 0 && network.home == "" {
			return newUsageError("name the validator's key with --home or --key")
		}
		if len(signer.keyFiles) > 1 && signer.validatorSelector == "" {
			return newUsageError("there are %d keys, expected 1 unless --validator names their validator", len(signer.keyFiles))
		} else if len(signer.keyFiles) == 0 {
			signer.keyFiles = []string{config.KeyPath(network.home)}
		}
		signer.ledger, signer.nodeCount = ledger, len(network.nodes)
		return run(signer, arguments)
	})
}

// livenessTimeout covers a validator that has just started, or has missed one height.
const livenessTimeout = 5 * time.Second

// checkProposal returns an error if enacting proposal could undo another or halt the network.
func (s *governanceSigner) checkProposal(state governance.State, proposal *protocol.Proposal) error {
	ctx := s.command.Context()
	openProposals, err := s.ledger.ListProposals(ctx)
	if err := cmp.Or(err, state.CheckConflicts(proposal, openProposals)); err != nil {
		return err
	}
	validators := state.FindNewValidators(proposal.Actions)
	if validators == nil {
		return nil
	}
	startHeight := s.ledger.GetVerifiedHeight()
	deadline := time.Now().Add(livenessTimeout + time.Duration(state.Parameters.BlockIntervalMs)*time.Millisecond)
	pollUntil(ctx, func() bool {
		// A node that does not answer shows nobody to be online.
		statuses := make([]*nerovav1.GetStatusResponse, s.nodeCount)
		for index := range statuses {
			statuses[index], _ = s.ledger.GetStatus(ctx, index)
		}
		err = governance.CheckLiveQuorum(validators, statuses, startHeight)
		return err == nil || time.Now().After(deadline)
	})
	return err
}

// governanceResult is a receipt with the state of its proposal afterwards.
type governanceResult struct {
	ProposalID protocol.Hash `json:"proposal_id"`
	governance.Review
	TransactionID protocol.TransactionID `json:"transaction_id"`
	ResultCode    string                 `json:"result_code"`
	Height        uint64                 `json:"height"`
	Receipt       []byte                 `json:"receipt"`
	Status        governance.Status      `json:"status"`
	Tally         *governance.Tally      `json:"tally,omitempty"`
}

// submitOperation signs and submits operation, which concerns proposal. A new proposal has no ID yet.
func (s *governanceSigner) submitOperation(operation protocol.Operation, before governance.State, proposal *protocol.Proposal) error {
	receipt, err := s.commitOperation(operation, before)
	if err != nil {
		return err
	}
	code := receipt.Result.Code
	result := &governanceResult{
		ProposalID: cmp.Or(proposal.ID, protocol.ComputeProposalID(receipt.Result.ID)), Review: before.ReviewActions(proposal.Actions),
		TransactionID: receipt.Result.ID, ResultCode: code.String(), Height: receipt.Block.Header.Height, Receipt: codec.Encode(receipt),
	}
	result.Status, result.Tally = governance.FetchProposalStatus(s.command.Context(), s.ledger, result.ProposalID, before, proposal.Actions)
	if err := printResult(s.command, result, result.writeText); err != nil {
		return err
	}
	if code != protocol.ResultSucceeded {
		return &exitError{code: exitTransactionFailed, cause: fmt.Errorf("transaction failed: %s: %s", code, governance.ExplainResultCode(code))}
	}
	if result.Status != governance.StatusOpen && before.FindNewValidators(proposal.Actions) != nil {
		return governance.WaitForNewValidators(s.command.Context(), s.ledger, result.Height)
	}
	return nil
}

func (s *governanceSigner) signOperation(operation protocol.Operation, state governance.State) (*protocol.Transaction, error) {
	signers, err := loadSigners(s.command.Context(), s.keyFiles)
	if err != nil {
		return nil, err
	}
	validator, err := state.ResolveKey(cmp.Or(s.validatorSelector, signers[0].PublicKey().String()))
	if err != nil {
		return nil, newUsageError("--validator: %w", err)
	}
	return s.ledger.SignForValidator(validator, operation, signers...)
}

func (s *governanceSigner) commitOperation(operation protocol.Operation, state governance.State) (*protocol.Receipt, error) {
	transaction, err := s.signOperation(operation, state)
	if err != nil {
		return nil, err
	}
	receipt, err := s.ledger.Submit(s.command.Context(), transaction, client.WithFirstSubmission())
	if _, isRefusal := errors.AsType[*protocol.Refusal](err); err != nil && !isRefusal {
		return nil, &pendingTransactionError{id: transaction.ID(), cause: err}
	}
	return receipt, err
}

func (r *governanceResult) writeText(w io.Writer) {
	fmt.Fprintf(w, "Proposal:\t%s\n", r.ProposalID)
	writeReview(w, r.Review)
	fmt.Fprintf(w, "Transaction:\t%s\nResult:\t%s at height %d\nStatus:\t%s\n", r.TransactionID, r.ResultCode, r.Height, r.Status)
	if r.Tally != nil {
		writeTally(w, *r.Tally)
	}
}
