package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/operations/credentials"
)

// limitFlags change the limits that they name, and keep the others.
type limitFlags struct {
	command *cobra.Command
	values  credentials.ClientLimit
}

func addLimitFlags(command *cobra.Command) *limitFlags {
	f := &limitFlags{command: command}
	command.Flags().Uint32Var(&f.values.Rate, "rate", 0, "`transactions` per second of all the client's tokens; 0 is no limit")
	command.Flags().Uint32Var(&f.values.FailureRate, "failure-rate", 0,
		fmt.Sprintf("failing `transactions` per second, beyond one for each success; 0 is the default of %d", credentials.DefaultFailureRate))
	return f
}

func (f *limitFlags) isChanged() bool {
	return f.command.Flags().Changed("rate") || f.command.Flags().Changed("failure-rate")
}

func (f *limitFlags) applyChanges(limit *credentials.ClientLimit) {
	if f.command.Flags().Changed("rate") {
		limit.Rate = f.values.Rate
	}
	if f.command.Flags().Changed("failure-rate") {
		limit.FailureRate = f.values.FailureRate
	}
}

func newTokenLimitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "limit CLIENT",
		Short:   "Change the rate limits that all tokens of a client share",
		Example: "  nerova token limit --rate 500 bank",
		Args:    cobra.ExactArgs(1),
	}
	flags := addLimitFlags(command)
	setTokenAction(command, func(path string, arguments []string) error {
		if !flags.isChanged() {
			return newUsageError("pass --rate or --failure-rate; 'nerova token list' prints the present limits")
		}
		limit, err := credentials.UpdateClientLimit(path, arguments[0], flags.applyChanges)
		if err != nil {
			return err
		}
		return printResult(command, limit, func(w io.Writer) {
			fmt.Fprintf(w, "Rate:\t%s\nFailure rate:\t%s\n", formatRate(limit.Rate), formatRate(limit.FailureRate))
		})
	})
	return command
}

func formatRate(rate uint32) string {
	if rate == 0 {
		return "unlimited"
	}
	return fmt.Sprintf("%d/s", rate)
}
