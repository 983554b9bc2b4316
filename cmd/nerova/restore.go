package main

import (
	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/operations/datadir"
)

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore DIRECTORY",
		Short: "Verify a backup and copy it into the home directory of a stopped node",
		Long: "Restore a backup of any node of the same network. The previous state and blocks are moved aside, not deleted.\n" +
			"The signing record is kept; if it is missing or older than the backup, the validator fences itself at its next start.",
		Args: cobra.ExactArgs(1),
	}
	home := addHomeFlag(command)
	options := datadir.RestoreOptions{Progress: newProgressReporter(command)}
	command.Flags().BoolVar(&options.DeletesState, "delete-state", false, "delete the previous state once the backup is verified, so that the volume need not hold both")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		result, err := datadir.Restore(command.Context(), arguments[0], *home, options)
		if err != nil {
			return err
		}
		for _, directory := range result.PreviousDirectories {
			printNotice(command, "The previous files are in "+directory+". Delete them once the node runs.")
		}
		return printDataSummary(command, result.Summary)
	}
	return command
}
