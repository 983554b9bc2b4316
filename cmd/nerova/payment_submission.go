package main

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
)

// submitPayment is signAndSubmit for a build that pays or cancels contents. Once the key of
// --payment-id is closed, it stops the clients of release 4 from paying those contents.
func submitPayment(command *cobra.Command, ledger *client.Client, keyFiles []string, contents *paymentFlags, build buildOperationFunc) error {
	if !command.Flags().Changed(paymentIDFlag) {
		return signAndSubmit(command, ledger, keyFiles, build)
	}
	sender, signers, err := loadSender(command, ledger, keyFiles)
	if err != nil {
		return err
	}
	operation, err := build(command, ledger, sender)
	if err != nil {
		return err
	}
	cancel, isCancel := operation.(keyed.Cancel)
	if isCancel {
		if err = checkReceiptFlagFor(command, ledger, payment.Payment{Kind: "cancel", Account: sender, Key: cancel.Key}); err != nil {
			return err
		} else if _, err = ledger.CancelKeyFor(command.Context(), sender, cancel, signers...); err == nil {
			err = contents.closeRelease4Keys(command, ledger, sender, signers)
		}
		if err != nil && !errors.Is(err, client.ErrPaidByRelease4Too) {
			return explainMissingReceipt(protocol.TransactionID{}, cancel.Key, err)
		}
		// The reported cancel follows both, and has the old key if a client of release 4 has paid in the meantime.
		if operation, err = build(command, ledger, sender); err != nil {
			return err
		}
	}
	transaction, err := ledger.SignFor(sender, operation, signers...)
	if err != nil {
		return err
	}
	outcome := submitTransaction(command, ledger, transaction)
	if !isCancel && isCommittedOutcome(outcome) {
		warnOfLaterStep(command, outcome, contents.closeRelease4Keys(command, ledger, sender, signers))
	}
	return outcome
}

// isCommittedOutcome reports whether outcome, a result of submitTransaction, comes from a receipt.
func isCommittedOutcome(outcome error) bool {
	return outcome == nil || slices.Contains([]int{exitTransactionFailed, exitKeyConsumed, exitConflict}, selectExitCode(outcome))
}

// warnOfLaterStep prints any stepError as a warning, because the exit code must report outcome.
func warnOfLaterStep(command *cobra.Command, outcome, stepError error) {
	if stepError != nil && outcome == nil {
		printWarning(command, "the payment is paid, but a later step failed: "+stepError.Error())
	} else if stepError != nil {
		printWarning(command, "a later step failed: "+stepError.Error())
	}
}

func (f *paymentFlags) closeRelease4Keys(command *cobra.Command, ledger *client.Client, sender protocol.Address, signers []protocol.Signer) error {
	operations, err := f.listOperations(command, ledger, sender)
	for index := 0; index < len(operations) && err == nil; index++ {
		old := client.Payment{ID: command.Flag(paymentIDFlag).Value.String(), From: sender, Operation: operations[index], Reference: f.details.reference}
		_, err = ledger.CloseRelease4Key(command.Context(), old, signers...)
	}
	return err
}
