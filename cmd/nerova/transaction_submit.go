package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/payments/offline"
	"nerova.example/ledger/protocol"
)

func newTransactionSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "submit FILE",
		Short:   "Submit a fully signed transaction file and verify its receipt",
		Long:    "Submit a fully signed transaction file and verify its receipt. A file executes at\nmost once: submitting it again returns the same receipt.",
		Example: "  nerova transaction submit --wait payment.json --receipt payment.receipts",
		Args:    cobra.ExactArgs(1),
	}
	shouldWait := command.Flags().Bool("wait", false, "wait until the transaction's validity window opens")
	addReceiptFlag(command)
	network := setClientAction(command, func(ledger *client.Client, arguments []string) error {
		draft, err := offline.LoadDraft(arguments[0], ledger.GetGenesisHash())
		if err != nil {
			return err
		}
		transaction, err := draft.BuildTransaction()
		if err != nil {
			return err
		}
		if err := waitForValidity(command, draft.GetValidFromMs(), *shouldWait); err != nil {
			return err
		}
		return submitTransaction(command, ledger, transaction)
	})
	command.PreRun = func(*cobra.Command, []string) { network.isLongRunning = *shouldWait }
	return command
}

func waitForValidity(command *cobra.Command, validFromMs uint64, shouldWait bool) error {
	delay := time.Until(time.UnixMilli(int64(validFromMs)))
	if delay <= 0 {
		return nil
	} else if !shouldWait {
		return protocol.NewRefusal(protocol.RefusalExpiryTooFar, "the transaction is valid from %s: submit it then, or add --wait", formatUnixMs(validFromMs))
	}
	printNotice(command, "Waiting until "+formatUnixMs(validFromMs))
	select {
	case <-time.After(delay):
		return nil
	case <-command.Context().Done():
		return fmt.Errorf("nothing was submitted: %w", command.Context().Err())
	}
}
