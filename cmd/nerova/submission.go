package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/payment"
)

// buildOperationFunc returns the operation that a command's flags describe.
type buildOperationFunc func(command *cobra.Command, ledger *client.Client, sender protocol.Address) (protocol.Operation, error)

func signAndSubmit(command *cobra.Command, ledger *client.Client, keyFiles []string, build buildOperationFunc) error {
	sender, signers, err := loadSender(command, keyFiles)
	if err != nil {
		return err
	}
	operation, err := build(command, ledger, sender)
	if err != nil {
		return err
	}
	transaction, err := ledger.SignFor(sender, operation, signers...)
	if err != nil {
		return err
	}
	if !findIdempotencyKey(transaction).IsZero() {
		// An earlier run may have paid, so a node that cannot answer leaves the outcome unknown.
		return submitTransaction(command, ledger, transaction)
	}
	return submitTransaction(command, ledger, transaction, client.WithFirstSubmission())
}

func findIdempotencyKey(transaction *protocol.Transaction) protocol.IdempotencyKey {
	decoded, _ := payment.Decode(transaction.Body()) // Nodes refuse a payload that does not decode.
	return decoded.Key
}

func submitTransaction(command *cobra.Command, ledger *client.Client, transaction *protocol.Transaction, options ...client.Option) error {
	if err := checkReceiptFlag(command); err != nil {
		return err
	}
	printNotice(command, "Submitting transaction "+transaction.ID().String())
	key := findIdempotencyKey(transaction)
	receipt, err := ledger.Submit(command.Context(), transaction, options...)
	if err != nil {
		return explainMissingReceipt(transaction.ID(), key, err)
	}
	// An error exit would invite a second payment.
	if err := saveReceipt(command, ledger, client.CommittedTransaction{Body: transaction.Body(), Receipt: receipt}); err != nil {
		printWarning(command, "the transaction is committed, but --receipt was not written; use 'nerova receipt wait': "+err.Error())
	}
	return reportReceipt(command, receipt, key)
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

// reportReceipt prints receipt. key is zero if the transaction has none or is not at hand.
func reportReceipt(command *cobra.Command, receipt *protocol.Receipt, key protocol.IdempotencyKey) error {
	result := struct {
		outcomeReport
		Key protocol.IdempotencyKey `json:"idempotency_key,omitzero"`
		// Only a key that is derived from the contents shows which payment consumed it.
		WasPaidEarlier bool   `json:"was_paid_earlier,omitempty"`
		Receipt        []byte `json:"receipt"`
	}{describeOutcome(receipt), key, receipt.Result.Code == protocol.ResultKeyConsumed && command.Flags().Changed(paymentIDFlag), codec.Encode(receipt)}
	err := printResult(command, result, func(w io.Writer) {
		if result.WasPaidEarlier {
			fmt.Fprintln(w, "Payment:\tpaid by an earlier transaction; this one moved nothing")
		}
		if result.writeText(w); !key.IsZero() {
			fmt.Fprintf(w, "Idempotency key:\t%s\n", key)
		}
		fmt.Fprintf(w, "Certificate:\t%d validator signatures verified\n", len(receipt.Block.Certificate.Signatures))
	})
	if err != nil {
		// The exit code must report the transaction.
		printWarning(command, fmt.Sprintf("the result %s was not printed: %v", result.ResultCode, err))
	}
	if result.WasPaidEarlier {
		return nil
	}
	return convertResultCode(receipt.Result.Code, key)
}

// convertResultCode returns the error that reports a committed transaction, or nil for a success.
func convertResultCode(code protocol.ResultCode, key protocol.IdempotencyKey) error {
	switch {
	case code == protocol.ResultSucceeded:
		return nil
	case code == protocol.ResultKeyConsumed:
		return &exitError{code: exitKeyConsumed, cause: errors.New("an earlier payment with this idempotency key succeeded: do not pay it under another key")}
	case key.IsZero() || code == protocol.ResultKeyCanceled:
		return &exitError{code: exitTransactionFailed, cause: fmt.Errorf("transaction failed: %s", code)}
	default:
		return &exitError{code: exitTransactionFailed, cause: fmt.Errorf(
			"transaction failed: %s; it left its idempotency key open for other transactions, until 'nerova cancel' closes it", code)}
	}
}
