package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func init() { registerCommand(newReceiptCommand) }

func newReceiptCommand() *cobra.Command {
	wait := &cobra.Command{
		Use:     "wait TRANSACTION_ID",
		Short:   "Wait until a transaction commits or expires, and verify its receipt",
		Example: "  nerova receipt wait 000001a2c4... --receipt rent.receipts",
		Args:    cobra.ExactArgs(1),
	}
	addReceiptFlag(wait)
	setClientAction(wait, func(ledger *client.Client, arguments []string) error {
		var id protocol.TransactionID
		if err := id.UnmarshalText([]byte(arguments[0])); err != nil {
			return newUsageError("%w", err)
		}
		if err := checkReceiptFlag(wait); err != nil {
			return err
		}
		receipt, err := ledger.WaitForReceipt(wait.Context(), id)
		if err == nil && getReceiptPath(wait) != "" {
			if err := fetchAndSaveReceipt(wait, ledger, receipt); err != nil {
				return fmt.Errorf("the transaction is committed, but --receipt was not written: %w", err)
			}
		}
		return reportReceipt(wait, id, receipt, err)
	})
	command := &cobra.Command{Use: "receipt", Short: "Look up and verify the outcomes of transactions"}
	command.AddCommand(wait, newReceiptVerifyCommand())
	return command
}

// reportReceipt prints receipt, or explains err. Only a successful transaction exits with 0.
func reportReceipt(command *cobra.Command, id protocol.TransactionID, receipt *protocol.Receipt, err error) error {
	if _, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal {
		return err
	} else if err != nil {
		return &pendingTransactionError{id: id, cause: err}
	}
	result := struct {
		outcomeReport
		Receipt []byte `json:"receipt"`
	}{describeOutcome(receipt), codec.Encode(receipt)}
	err = printResult(command, result, func(w io.Writer) {
		result.writeText(w)
		fmt.Fprintf(w, "Certificate:\t%d validator signatures verified\n", len(receipt.Block.Certificate.Signatures))
	})
	if err == nil && receipt.Result.Code != protocol.ResultSucceeded {
		return &exitError{code: exitTransactionFailed, cause: fmt.Errorf("transaction failed: %s", result.ResultCode)}
	}
	return err
}
