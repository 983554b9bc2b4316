package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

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
		return printDataSummary(command, summary)
	}
	return command
}

// newProgressReporter prints nothing for a command that ends soon.
func newProgressReporter(command *cobra.Command) datadir.ProgressFunc {
	const interval = 10 * time.Second
	startedAt, printer := time.Now(), rate.Sometimes{Interval: interval}
	return func(stage string, fraction float64) {
		if elapsed := time.Since(startedAt); elapsed >= interval {
			printer.Do(func() {
				printNotice(command, fmt.Sprintf("%s: %.1f%%, %s elapsed", stage, 100*fraction, elapsed.Round(time.Second)))
			})
		}
	}
}

func printDataSummary(command *cobra.Command, summary datadir.Summary) error {
	return printResult(command, summary, func(w io.Writer) {
		fmt.Fprintf(w, "Height:\t%d\nBlock hash:\t%s\nValidators hash:\t%s\n", summary.Height, summary.BlockHash, summary.ValidatorsHash)
		fmt.Fprintf(w, "Verified blocks:\t%d, complete from height %d\n", summary.RecordCount, summary.EarliestHeight)
		fmt.Fprintf(w, "Verified state:\t%d entries at height %d\n", summary.EntryCount, summary.StateHeight)
	})
}
