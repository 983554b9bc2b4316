// The files named keyed_* pay IDs as idempotency keys, as networks do before protocol version 6.

package main

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/keyed"
	"nerova.example/ledger/protocol/payment"
	"nerova.example/ledger/protocol/record"
)

// submitPayment is signAndSubmit for a build that pays or cancels contents. Once a keyed transaction
// has closed --payment-id, it stops the clients of release 4 from paying those contents.
func submitPayment(command *cobra.Command, ledger *client.Client, keyFiles []string, contents *paymentFlags, build buildOperationFunc) error {
	if !command.Flags().Changed(paymentIDFlag) {
		return signAndSubmit(command, ledger, keyFiles, build)
	}
	sender, signers, operation, err := loadOperation(command, ledger, keyFiles, build)
	if err != nil {
		return err
	}
	if operation.Format().Version >= record.Version {
		return submitOperation(command, ledger, sender, operation, signers)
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

// checkKeyedID refuses the IDs that release 5 refuses, which could not finish or cancel their payments.
func checkKeyedID(id string) error {
	if _, err := payment.ParseID(id); err != nil {
		return newUsageError("--%s: %w", paymentIDFlag, err)
	}
	return nil
}

// prepareKeyedPayment continues attachDetails. Such a payment has no creation time, and closes its key forever.
func prepareKeyedPayment(
	command *cobra.Command, ledger *client.Client, operation protocol.Operation, sender protocol.Address, details record.Details,
) (detailed protocol.Operation, err error) {
	keys := []protocol.IdempotencyKey{details.SelectKey()}
	if details.ID == "" {
		detailed, err = payment.AttachDetails(operation, details.Key, details.Reference)
	} else {
		keys = append(keys, payment.DeriveRelease4Key(details.ID, operation, details.Reference))
		detailed, _, err = ledger.PreparePayment(command.Context(), client.Payment{ID: details.ID, From: sender, Operation: operation, Reference: details.Reference})
	}
	if errors.Is(err, client.ErrOutcomeUnknown) {
		err = &pendingTransactionError{key: keys[0], cause: err}
	} else if transfer, isTransfer := operation.(protocol.Transfer); isTransfer && err == nil {
		err = checkRecipientStatements(command, ledger, sender, map[protocol.Address][]protocol.IdempotencyKey{transfer.To: keys})
	}
	return detailed, err
}

// buildKeyedCancel continues buildCancel.
func (f *paymentFlags) buildKeyedCancel(command *cobra.Command, ledger *client.Client, sender protocol.Address, details record.Details) (_ protocol.Operation, err error) {
	cancel := keyed.Cancel{Key: details.Key}
	if details.ID != "" {
		cancel.Key, err = selectPaymentKey(command, ledger, sender, f)
	}
	if err == nil {
		cancel.Asset, err = parseCancelAsset(command, ledger, sender)
	}
	return cancel, err
}

// selectPaymentKey returns the key of --payment-id, or the key under which a client of release 4 has paid it.
func selectPaymentKey(command *cobra.Command, ledger *client.Client, sender protocol.Address, contents *paymentFlags) (protocol.IdempotencyKey, error) {
	id := command.Flag(paymentIDFlag).Value.String()
	key, err := parsePaymentID(id)
	if err != nil {
		return key, err
	}
	if contents.recipient == "" || contents.amount == "" {
		return key, newUsageError("--%s requires the payment's --to, --amount and any --reference, to find it if a client of release 4 has paid it", paymentIDFlag)
	}
	operations, err := contents.listOperations(command, ledger, sender)
	for _, operation := range operations {
		cancel, err := ledger.PrepareCancel(command.Context(), client.Payment{ID: id, From: sender, Operation: operation, Reference: contents.details.reference})
		if errors.Is(err, client.ErrOutcomeUnknown) {
			return key, &pendingTransactionError{key: key, cause: err}
		} else if err != nil || cancel.Key != key {
			return cancel.Key, err
		}
	}
	return key, err
}
