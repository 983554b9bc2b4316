package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/node/daemon"
)

func newPromoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "promote",
		Short: "Make a standby the node that votes",
		Long: "Run it on the standby. It waits up to 30 s until the standby has caught up, holds any locked block and reaches the\n" +
			"validators, and switches between two heights. The other node becomes the standby, and keeps serving its clients.",
		Args: cobra.NoArgs,
	}
	home := addHomeFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		promotion, err := daemon.Promote(command.Context(), *home)
		if err != nil {
			return err
		}
		return printResult(command, promotion, func(w io.Writer) {
			outcome := "is now"
			if promotion.WasActive {
				outcome = "was already"
			}
			fmt.Fprintf(w, "This node %s the active node: %s at height %d, on release %d.\n", outcome, promotion.Mode, promotion.Height, promotion.Release)
		})
	}
	return command
}
