package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

func init() { registerCommand(newReceiptCommand) }

func newReceiptCommand() *cobra.Command {
	wait := &cobra.Command{
		Use:   "wait TRANSACTION_ID",
		Short: "Wait until a transaction commits or expires, and verify its receipt",
		Args:  cobra.ExactArgs(1),
	}
	setClientAction(wait, func(ledger *client.Client, arguments []string) error {
		var id protocol.TransactionID
		if err := id.UnmarshalText([]byte(arguments[0])); err != nil {
			return newUsageError("%w", err)
		}
		receipt, err := ledger.WaitForReceipt(wait.Context(), id)
		return reportReceipt(wait, id, receipt, err)
	})
	command := &cobra.Command{Use: "receipt", Short: "Look up the outcome of a transaction"}
	command.AddCommand(wait)
	return command
}

// reportReceipt prints receipt, or explains err. Only a successful transaction exits with 0.
func reportReceipt(command *cobra.Command, id protocol.TransactionID, receipt *protocol.Receipt, err error) error {
	if _, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal {
		return err
	} else if err != nil {
		return &pendingTransactionError{id: id, cause: err}
	}
	header := receipt.Block.Header
	result := struct {
		ID         protocol.TransactionID `json:"transaction_id"`
		ResultCode string                 `json:"result_code"`
		Height     uint64                 `json:"height"`
		Index      uint32                 `json:"index"`
		BlockHash  protocol.Hash          `json:"block_hash"`
		TimeMs     uint64                 `json:"block_time_ms"`
		Receipt    []byte                 `json:"receipt"`
	}{id, receipt.Result.Code.String(), header.Height, receipt.Index, header.ComputeHash(), header.TimeMs, codec.Encode(receipt)}
	err = printResult(command, result, func(w io.Writer) {
		fmt.Fprintf(w, "Result:\t%s\nTransaction:\t%s\n", result.ResultCode, id)
		fmt.Fprintf(w, "Block:\theight %d, index %d, %s\n", result.Height, result.Index, formatUnixMs(result.TimeMs))
		fmt.Fprintf(w, "Certificate:\t%d validator signatures verified\n", len(receipt.Block.Certificate.Signatures))
	})
	if err == nil && receipt.Result.Code != protocol.ResultSucceeded {
		return &exitError{code: exitTransactionFailed, cause: fmt.Errorf("transaction failed: %s", result.ResultCode)}
	}
	return err
}

// pendingTransactionError reports a transaction without a verified outcome.
type pendingTransactionError struct {
	id    protocol.TransactionID
	cause error
}

func (e *pendingTransactionError) Unwrap() error { return e.cause }

func (e *pendingTransactionError) Error() string {
	return fmt.Sprintf("%v; the transaction may be committed or may still commit: run 'nerova receipt wait %s'", e.cause, e.id)
}

func formatUnixMs(timeMs uint64) string {
	return time.UnixMilli(int64(timeMs)).UTC().Format(time.RFC3339)
}
