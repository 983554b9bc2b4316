package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/node/daemon"
)

func init() { registerCommand(newBackupCommand) }

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy the state and blocks of a running node to an empty directory",
		Long:  "Have the running node write a consistent copy of its state and blocks. The copy holds no key and no signing record.",
		Args:  cobra.ExactArgs(1),
	}
	home := addHomeFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		height, err := daemon.RequestBackup(command.Context(), *home, arguments[0])
		if err != nil {
			return err
		}
		return printResult(command, map[string]uint64{"height": height}, func(w io.Writer) {
			fmt.Fprintf(w, "Wrote a backup of height %d to %s.\n", height, arguments[0])
		})
	}
	return command
}
