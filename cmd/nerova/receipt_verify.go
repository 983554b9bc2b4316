package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/payment"
)

func newReceiptVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE [TRANSACTION_ID]",
		Short: "Verify a receipt file offline and show what was paid",
		Long: "Verify a receipt file and show what was paid. It needs no node and trusts only\n" +
			"--genesis. With --json it prints one line per receipt. The exit code is 0 only if\n" +
			"the whole file verifies and every transaction shown succeeded. After a fork,\n" +
			"--checkpoint rejects the abandoned chain; a receipt of the disputed heights then needs\n" +
			"--node or --home for the headers that link it to the checkpoint. With either flag, a later\nreceipt is compared with the node's block.\n\n" +
			"Each leg always has asset_id and units. It has asset and amount only if the file, a genesis\n" +
			"file or --node proves the asset's code and decimals; otherwise a warning says so.",
		Example: "  nerova receipt verify --genesis genesis.json rent.receipts",
		Args:    cobra.RangeArgs(1, 2),
	}
	network := addGenesisFlags(command)
	network.addNodeFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var selectedID protocol.TransactionID
		if len(arguments) > 1 {
			if err := selectedID.UnmarshalText([]byte(arguments[1])); err != nil {
				return newUsageError("%w", err)
			}
		}
		genesisHash, err := network.loadGenesisHash()
		if err != nil {
			return err
		}
		ancestry, err := network.newAncestryChecker()
		if err != nil {
			return err
		}
		defer ancestry.close()
		input, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		defer input.Close()
		file, err := client.OpenReceiptFile(input, genesisHash)
		if err == nil {
			output := bufio.NewWriter(command.OutOrStdout())
			err = errors.Join(printReceipts(command, output, file, selectedID, ancestry, newReceiptAssets(command, network, file.Assets)), output.Flush())
		}
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		return nil
	}
	return command
}

// printReceipts verifies every receipt, and prints all unless selectedID is set.
func printReceipts(
	command *cobra.Command, output io.Writer, file *client.ReceiptFile, selectedID protocol.TransactionID, ancestry *ancestryChecker, assets *receiptAssets,
) error {
	receiptCount, failedCount, consumedCount := 0, 0, 0
	for committed, err := range file.VerifyReceipts() {
		if err == nil {
			err = ancestry.checkHeader(command, committed.Receipt.Block.Header)
		}
		if err := errors.Join(err, command.Context().Err()); err != nil {
			return err
		} else if selectedID != (protocol.TransactionID{}) && committed.Receipt.Result.ID != selectedID {
			continue
		}
		if err := printCommitted(command, output, committed, assets); err != nil {
			return err
		}
		if receiptCount++; committed.Receipt.Result.Code == protocol.ResultKeyConsumed || committed.Receipt.Result.Code == protocol.ResultAlreadyPaid {
			consumedCount++
		} else if committed.Receipt.Result.Code != protocol.ResultSucceeded {
			failedCount++
		}
	}
	switch {
	case receiptCount == 0:
		return errors.New("the file holds no matching receipt")
	case failedCount > 0:
		return &exitError{code: exitTransactionFailed, cause: fmt.Errorf("%d of %d verified transactions failed and moved nothing", failedCount, receiptCount)}
	case consumedCount > 0:
		return convertResultCode(protocol.ResultKeyConsumed, protocol.IdempotencyKey{})
	case !isJSONOutput(command):
		fmt.Fprintf(output, "Verified receipts: %d\n", receiptCount)
	}
	return nil
}

func printCommitted(command *cobra.Command, output io.Writer, committed client.CommittedTransaction, assets *receiptAssets) error {
	decoded, err := payment.Decode(committed.Body)
	if err != nil {
		return err
	}
	assets.resolveAssets(decoded.ListAssets())
	report := committedReport{outcomeReport: describeOutcome(committed.Receipt), paymentReport: describePayment(decoded, assets.proven)}
	if isJSONOutput(command) {
		return json.NewEncoder(output).Encode(report)
	}
	return writeTable(output, func(w io.Writer) {
		report.writeText(w)
		fmt.Fprintln(w)
	})
}
