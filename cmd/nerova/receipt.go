package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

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
		if errors.Is(err, client.ErrOutcomeUnknown) {
			return &pendingTransactionError{id: id, cause: err}
		} else if err != nil {
			return fmt.Errorf("no executed transaction has exactly this ID: %w", err)
		}
		err = reportReceipt(wait, receipt, payment.Payment{})
		if getReceiptPath(wait) != "" {
			if saveError := fetchAndSaveReceipt(wait, ledger, receipt); saveError != nil {
				// Wrapped, a refusal of the block would read as one of the transaction.
				return errors.Join(err, errors.New("the transaction is committed, but --receipt was not written: "+saveError.Error()))
			}
		}
		return err
	})
	command := &cobra.Command{Use: "receipt", Short: "Look up and verify the outcomes of transactions"}
	command.AddCommand(wait, newReceiptVerifyCommand())
	return command
}
