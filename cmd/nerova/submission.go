package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/account"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/payment"
)

// buildOperationFunc returns the operation that a command's flags describe.
type buildOperationFunc func(command *cobra.Command, ledger *client.Client, sender protocol.Address) (protocol.Operation, error)

// loadOperation returns the operation of build, with the account and the signers that the flags name.
func loadOperation(
	command *cobra.Command, ledger *client.Client, keyFiles []string, build buildOperationFunc,
) (sender protocol.Address, signers []protocol.Signer, operation protocol.Operation, err error) {
	if sender, signers, err = loadSender(command, ledger, keyFiles); err == nil {
		operation, err = build(command, ledger, sender)
	}
	return sender, signers, operation, err
}

func signAndSubmit(command *cobra.Command, ledger *client.Client, keyFiles []string, build buildOperationFunc) error {
	sender, signers, operation, err := loadOperation(command, ledger, keyFiles, build)
	if err != nil {
		return err
	}
	return submitOperation(command, ledger, sender, operation, signers)
}

func submitOperation(command *cobra.Command, ledger *client.Client, sender protocol.Address, operation protocol.Operation, signers []protocol.Signer) error {
	transaction, err := ledger.SignFor(sender, operation, signers...)
	if err != nil {
		return err
	}
	if !decodeContents(transaction.Body()).Key.IsZero() {
		// An earlier run may have paid, so a node that cannot answer leaves the outcome unknown.
		return submitTransaction(command, ledger, transaction)
	}
	err = submitTransaction(command, ledger, transaction, client.WithFirstSubmission())
	if _, isSignerChange := operation.(account.SetSigners); isSignerChange && err == nil {
		reportOpenApprovals(command, ledger, sender)
	}
	return err
}

func decodeContents(body protocol.Body) payment.Payment {
	decoded, _ := payment.Decode(body) // Nodes refuse a payload that does not decode.
	return decoded
}

func submitTransaction(command *cobra.Command, ledger *client.Client, transaction *protocol.Transaction, options ...client.Option) error {
	if err := checkReceiptFlagFor(command, ledger, decodeContents(transaction.Body())); err != nil {
		return err
	}
	printNotice(command, "Submitting transaction "+transaction.ID().String())
	contents := decodeContents(transaction.Body())
	receipt, err := ledger.Submit(command.Context(), transaction, options...)
	if contents.Hold != nil {
		return reportHoldSubmission(command, ledger, transaction, receipt, err)
	} else if err != nil {
		return explainMissingReceipt(transaction.ID(), contents.Key, err)
	}
	committed := client.CommittedTransaction{Body: transaction.Body(), Receipt: receipt}
	if code := receipt.Result.Code; code == protocol.ResultAlreadyPaid || code == protocol.ResultPaymentConflict {
		resolution := client.Resolution{Status: client.ClassifyReceipt(code, false)}
		resolution.Consumer = findConsumer(command, ledger, contents.Account, contents.ID, resolution)
		return reportDuplicate(command, ledger, committed, contents, resolution)
	} else if code == protocol.ResultKeyConsumed && len(contents.Legs) > 0 {
		resolution, err := ledger.ResolveTransaction(command.Context(), committed.Body)
		if err != nil {
			return explainFailedComparison(contents.Key, err)
		}
		// The result code is the whole answer for a plain key only if the same contents have consumed it.
		if !command.Flags().Changed(idempotencyKeyFlag) || resolution.Status != client.PaymentPaid {
			return reportDuplicate(command, ledger, committed, contents, resolution)
		}
	}
	saveReceiptOrWarn(command, ledger, committed)
	outcome := reportReceipt(command, receipt, contents)
	if receipt.Result.Code == protocol.ResultKeyConsumed && contents.Kind == "cancel" && contents.ID != "" {
		return explainCancelOfHold(command, ledger, contents, outcome)
	}
	return outcome
}

// saveReceiptOrWarn returns no error, because an error exit would invite a second payment.
func saveReceiptOrWarn(command *cobra.Command, ledger *client.Client, committed client.CommittedTransaction) {
	if err := saveReceipt(command, ledger, committed); err != nil {
		printWarning(command, "the transaction is committed, but --receipt was not written; use 'nerova receipt wait': "+err.Error())
	}
}

// explainMissingReceipt adds the next step to an error of a submission. key may be zero.
func explainMissingReceipt(id protocol.TransactionID, key protocol.IdempotencyKey, err error) error {
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown):
		return &pendingTransactionError{id: id, key: key, cause: err}
	case key.IsZero():
		return err
	default:
		return fmt.Errorf("%w; this says nothing about other transactions with idempotency key %s: see 'nerova idempotency-key status'", err, key)
	}
}

// submissionReport is the result of a command that commits one transaction.
type submissionReport struct {
	outcomeReport
	PaymentID  string                  `json:"payment_id,omitempty"`
	Key        protocol.IdempotencyKey `json:"idempotency_key,omitzero"`
	KeyAccount protocol.Address        `json:"idempotency_key_account,omitzero"`
	controlReport
	*duplicateReport
	Receipt []byte `json:"receipt"`
}

// printReceipt returns no error, because the exit code must report the transaction.
// contents is zero if the transaction is not at hand, and duplicate may be nil.
func printReceipt(command *cobra.Command, receipt *protocol.Receipt, contents payment.Payment, duplicate *duplicateReport) {
	result := submissionReport{outcomeReport: describeOutcome(receipt), duplicateReport: duplicate, Receipt: codec.Encode(receipt)}
	if contents.EndsHold() {
		contents.Key, result.PaymentID = protocol.IdempotencyKey{}, contents.ID
	} else if !contents.Key.IsZero() {
		result.PaymentID, result.Key, result.KeyAccount = contents.ID, contents.Key, contents.Account
	}
	if contents.NewSigners != nil {
		result.controlReport = describePayment(contents, nil).controlReport
	}
	result.Account = contents.Account // Without --from, a co-signer acts for their own account.
	err := printResult(command, result, func(w io.Writer) {
		if duplicate != nil {
			duplicate.writeText(w)
		}
		result.outcomeReport.writeText(w)
		writePaymentName(w, contents.ID, contents.Key)
		result.controlReport.writeText(w)
		if contents.Kind == "cancel" {
			fmt.Fprintln(w, "Not stopped:\ta settlement whose key belongs to another of its payers; 'nerova cancel --transaction' checks that")
		}
		fmt.Fprintf(w, "Certificate:\t%d validator signatures verified\n", len(receipt.Block.Certificate.Signatures))
	})
	if err != nil {
		printWarning(command, fmt.Sprintf("the result %s was not printed: %v", result.ResultCode, err))
	}
}

func reportReceipt(command *cobra.Command, receipt *protocol.Receipt, contents payment.Payment) error {
	printReceipt(command, receipt, contents, nil)
	if receipt.Result.Code == protocol.ResultAccountRequired && !contents.Key.IsZero() {
		return newMissingSenderError(delegateReason, contents.Account)
	}
	if contents.EndsHold() {
		contents.Key = protocol.IdempotencyKey{} // It belongs to the payer.
	}
	return convertResultCode(receipt.Result.Code, contents.Key)
}

// convertResultCode returns the error that reports a committed transaction, or nil for a success.
func convertResultCode(code protocol.ResultCode, key protocol.IdempotencyKey) error {
	switch {
	case code == protocol.ResultSucceeded:
		return nil
	case code == protocol.ResultKeyConsumed:
		return &exitError{code: exitKeyConsumed, cause: errors.New("an earlier payment with this idempotency key succeeded: do not pay it under another key")}
	case code == protocol.ResultAlreadyPaid:
		return &exitError{code: exitKeyConsumed, cause: errors.New("an earlier payment with this ID and these contents succeeded: do not pay it under another ID")}
	case code == protocol.ResultPaymentConflict:
		return &exitError{code: exitConflict, cause: errors.New("conflict: this payment is not paid, because its ID was paid with other contents or another letter case, or belongs to a hold, even one that paid nothing")}
	case code == protocol.ResultTooOld:
		return &exitError{code: exitNoAnswer, cause: errors.New("too_old: nothing moved, and the ledger no longer knows whether this ID was paid: " +
			"see 'nerova statement' before you pay it without its creation time or under another ID")}
	case code == protocol.ResultTooNew:
		return &exitError{code: exitTransactionFailed, cause: errors.New("transaction failed: too_new: its creation time is more than five minutes after the block time")}
	case code == protocol.ResultNotMigrated:
		return &exitError{code: exitTransactionFailed, cause: fmt.Errorf("transaction failed: %s: %w", code, errNotMigrated)}
	case code == protocol.ResultMigrated:
		return &exitError{code: exitTransactionFailed, cause: fmt.Errorf("transaction failed: %s: its account now accepts only payment records; "+
			"repeat the command, or create and sign the transaction file again, with the same payment ID or idempotency key", code)}
	case holdFailures[code] != "":
		return &exitError{code: exitTransactionFailed, cause: fmt.Errorf("transaction failed: %s: %s", code, holdFailures[code])}
	case key.IsZero() || code == protocol.ResultKeyCanceled:
		return &exitError{code: exitTransactionFailed, cause: fmt.Errorf("transaction failed: %s", code)}
	default:
		return &exitError{code: exitTransactionFailed, cause: fmt.Errorf(
			"transaction failed: %s; it left its payment ID or idempotency key open for other transactions, until 'nerova cancel' closes it", code)}
	}
}
