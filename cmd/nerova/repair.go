package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/node/daemon"
)

func newRepairCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "repair",
		Short: "Replace a node's state with a verified snapshot from its peers",
		Long: "End the stop after a divergence and load the certified state from peers, keeping the parts that match.\n" +
			"If no peer offers a state, the node continues with its own.\n" +
			"Install a correct release first, or the node will diverge again. Corruption is repaired without this command.",
		Args: cobra.NoArgs,
	}
	home := addHomeFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		isRunning, err := daemon.RequestRepair(command.Context(), *home)
		if err != nil {
			return err
		}
		return printResult(command, map[string]bool{"is_running": isRunning}, func(w io.Writer) {
			if isRunning {
				fmt.Fprintln(w, "The repair has started. Follow it with `nerova status`.")
			} else {
				fmt.Fprintln(w, "The repair begins when the node is started.")
			}
		})
	}
	return command
}
