package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/operations/governance"
	"nerova.example/ledger/internal/operations/remotesigner"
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
		return signer.submitOperation(newOperation(proposal.ID), state, proposal)
	})
	return command
}

// governanceSigner submits the governance transactions of one validator.
type governanceSigner struct {
	command  *cobra.Command
	ledger   *client.Client
	keyFiles []string
	// remoteHome is the home whose remote signer signs instead of keyFiles, or empty.
	remoteHome string
	// validatorSelector is empty if the only key is the voting key.
	validatorSelector string
	nodeCount         int
}

func setGovernanceAction(command *cobra.Command, run func(signer *governanceSigner, arguments []string) error) {
	signer := &governanceSigner{command: command}
	command.Flags().StringArrayVar(&signer.keyFiles, "key", nil, "key `file` or exec:PROGRAM of the validator, or of each governance key (default: the voting key of --home)")
	command.Flags().StringVar(&signer.validatorSelector, "validator", "", "`VALIDATOR` whose governance keys sign; needs protocol version 4")
	var network *networkFlags
	network = setClientAction(command, func(ledger *client.Client, arguments []string) error {
		if len(signer.keyFiles) == 0 && network.home == "" {
			return newUsageError("name the validator's key with --home or --key")
		}
		if len(signer.keyFiles) > 1 && signer.validatorSelector == "" {
			return newUsageError("there are %d keys, expected 1 unless --validator names their validator", len(signer.keyFiles))
		}
		if len(signer.keyFiles) == 0 && remotesigner.HasCredential(network.home) {
			signer.remoteHome, signer.keyFiles = network.home, []string{remotesigner.GetCredentialPath(network.home)}
		} else if len(signer.keyFiles) == 0 {
			signer.keyFiles = []string{config.KeyPath(network.home)}
		}
		signer.ledger, signer.nodeCount = ledger, len(network.nodes)
		return run(signer, arguments)
	})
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
func (s *governanceSigner) submitOperation(operation protocol.Operation, before governance.State, proposal governance.ProposalSnapshot) error {
	receipt, err := s.commitOperation(operation, before, proposal.Proposal)
	if err != nil {
		return err
	}
	code := receipt.Result.Code
	result := &governanceResult{
		ProposalID: cmp.Or(proposal.ID, protocol.ComputeProposalID(receipt.Result.ID)), Review: before.ReviewActions(proposal.Actions),
		TransactionID: receipt.Result.ID, ResultCode: code.String(), Height: receipt.Block.Header.Height, Receipt: codec.Encode(receipt),
	}
	if proposal.ID != result.ProposalID {
		proposal.ID, proposal.Height, proposal.ExpiryMs = result.ProposalID, result.Height-1, receipt.Block.Header.TimeMs+before.Parameters.ProposalLifetimeMs
	}
	result.Status, result.Tally = governance.FetchProposalStatus(s.command.Context(), s.ledger, proposal, before)
	// The exit code must report the transaction.
	if err := printResult(s.command, result, result.writeText); err != nil {
		printWarning(s.command, fmt.Sprintf("the result %s of proposal %s was not printed: %v", code, result.ProposalID, err))
	}
	if code != protocol.ResultSucceeded {
		return newGovernanceFailure(code)
	}
	if result.Status != governance.StatusOpen && before.FindNewValidators(proposal.Actions) != nil {
		return governance.WaitForNewValidators(s.command.Context(), s.ledger, result.Height)
	}
	return nil
}

func newGovernanceFailure(code protocol.ResultCode) error {
	return &exitError{code: exitTransactionFailed, cause: fmt.Errorf("transaction failed: %s: %s", code, governance.ExplainResultCode(code))}
}

func (s *governanceSigner) loadKeys() ([]protocol.Signer, error) {
	if s.remoteHome == "" {
		return loadSigners(s.command.Context(), s.keyFiles)
	}
	key, err := datadir.LoadKey(s.remoteHome)
	return []protocol.Signer{key}, err
}

// signOperation checks proposal last, because a passphrase prompt or an external signer may take any time.
func (s *governanceSigner) signOperation(operation protocol.Operation, state governance.State, proposal *protocol.Proposal) (*protocol.Transaction, error) {
	signers, err := s.loadKeys()
	if err != nil {
		return nil, err
	}
	validator, err := state.ResolveKey(cmp.Or(s.validatorSelector, signers[0].PublicKey().String()))
	if err != nil {
		return nil, newUsageError("--validator: %w", err)
	}
	_, isApproval := operation.(protocol.Approve)
	if isApproval && governance.HasValidatorAction(proposal.Actions) {
		if needsAnnouncement, err := s.checkProposal(proposal, validator, nil); err != nil {
			return nil, err
		} else if needsAnnouncement {
			return s.signAnnouncedApproval(proposal, validator, signers)
		}
	}
	transaction, err := s.ledger.SignForValidator(validator, operation, signers...)
	if _, isWithdrawal := operation.(protocol.Withdraw); err != nil || isWithdrawal {
		return transaction, err
	}
	needsAnnouncement, err := s.checkProposal(proposal, validator, nil)
	if err == nil && isApproval && needsAnnouncement { // Another change was proposed during the signature.
		return s.signAnnouncedApproval(proposal, validator, signers)
	}
	return transaction, err
}

func (s *governanceSigner) commitOperation(operation protocol.Operation, state governance.State, proposal *protocol.Proposal) (*protocol.Receipt, error) {
	defer s.lockKey()()
	transaction, err := s.signOperation(operation, state, proposal)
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
