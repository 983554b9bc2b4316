package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/operations/datadir"
)

func newVerifyDataCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check every block and state page of a stopped node or a backup against the certificates",
		Args:  cobra.NoArgs,
	}
	home := addHomeFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		summary, err := datadir.VerifyWithProgress(command.Context(), *home, newProgressReporter(command))
		if err != nil {
			return err
		}
		return printDataSummary(command, summary, summary)
	}
	return command
}

// printDataSummary prints jsonValue with --json, and otherwise summary as text.
func printDataSummary(command *cobra.Command, jsonValue any, summary datadir.Summary) error {
	return printResult(command, jsonValue, func(w io.Writer) {
		fmt.Fprintf(w, "Height:\t%d\nBlock hash:\t%s\nValidators hash:\t%s\n", summary.Height, summary.BlockHash, summary.ValidatorsHash)
		fmt.Fprintf(w, "Verified blocks:\t%d, complete from height %d\n", summary.RecordCount, summary.EarliestHeight)
		fmt.Fprintf(w, "Verified state:\t%d entries at height %d\n", summary.EntryCount, summary.StateHeight)
	})
}
