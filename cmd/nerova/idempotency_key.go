package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
)

func newIdempotencyKeyCommand() *cobra.Command {
	command := &cobra.Command{Use: "idempotency-key", Short: "Create idempotency keys and prove their statuses"}
	command.AddCommand(newKeyStatusCommand(), &cobra.Command{
		Use:   "create",
		Short: "Print the first key of a new random series",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key := protocol.IdempotencyKey{Series: client.GenerateSeries()}
			return printResult(command, map[string]any{"idempotency_key": key}, func(w io.Writer) { fmt.Fprintln(w, key) })
		},
	})
	return command
}

type keyStatusReport struct {
	Key    protocol.IdempotencyKey `json:"idempotency_key"`
	Status string                  `json:"status"`
	Height uint64                  `json:"height"`
	TimeMs uint64                  `json:"block_time_ms"`
}

func newKeyStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status ADDRESS SERIES:INDEX...",
		Short: "Print the verified statuses of idempotency keys of the paying account",
		Long: "Print the verified statuses of idempotency keys of the paying account.\n\n" +
			"  consumed  a payment with the key succeeded\n" +
			"  canceled  no payment with the key has succeeded or ever will\n" +
			"  open      none has succeeded, but a signed one that has not expired still can",
		Example: "  nerova idempotency-key status nrv5c1e... 9f2c41d0...:0",
		Args:    cobra.MinimumNArgs(2),
	}
	setClientAction(command, func(ledger *client.Client, arguments []string) error {
		account, err := protocol.ParseAddress(arguments[0])
		if err != nil {
			return newUsageError("%w", err)
		}
		keys := make([]protocol.IdempotencyKey, len(arguments)-1)
		for index := range keys {
			if keys[index], err = parseIdempotencyKey(arguments[index+1]); err != nil {
				return err
			}
		}
		statuses, err := ledger.GetKeyStatuses(command.Context(), account, keys)
		if err != nil {
			return err
		}
		reports := make([]keyStatusReport, len(keys))
		for index, status := range statuses {
			reports[index] = keyStatusReport{keys[index], status.Status.String(), status.Block.Header.Height, status.Block.Header.TimeMs}
		}
		return printResult(command, map[string]any{"address": account, "statuses": reports}, func(w io.Writer) {
			fmt.Fprintln(w, "IDEMPOTENCY KEY\tSTATUS\tAS OF HEIGHT\tBLOCK TIME")
			for _, report := range reports {
				fmt.Fprintf(w, "%s\t%s\t%d\t%s\n", report.Key, report.Status, report.Height, formatUnixMs(report.TimeMs))
			}
		})
	})
	return command
}
