package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/operations/datadir"
)

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore DIRECTORY",
		Short: "Verify a backup and copy it into the home directory of a stopped node",
		Long: "Restore a backup of any node of the same network. The previous state and blocks are moved aside, not deleted.\n" +
			"An archive keeps every block that the backup lacks.\n" +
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
		for _, previous := range result.Previous {
			for _, directory := range previous.Directories {
				printNotice(command, "The previous files are in "+directory+". Delete them once "+formatDeletionCondition(previous.BlockRange, result.Summary)+".")
			}
		}
		return printDataSummary(command, result, result.Summary)
	}
	return command
}

// formatDeletionCondition says when the previous blocks can no longer be the last copy. The node's
// height does not show that, because a snapshot skips blocks.
func formatDeletionCondition(previous datadir.BlockRange, restored datadir.Summary) string {
	var missingRanges []string
	if previous.LastHeight > 0 && previous.FirstHeight < restored.EarliestHeight {
		missingRanges = append(missingRanges, fmt.Sprintf("%d to %d", previous.FirstHeight, min(previous.LastHeight, restored.EarliestHeight-1)))
	}
	if previous.LastHeight > restored.Height {
		missingRanges = append(missingRanges, fmt.Sprintf("%d to %d", max(previous.FirstHeight, restored.Height+1), previous.LastHeight))
	}
	if missingRanges == nil {
		return "the node runs"
	}
	return fmt.Sprintf("the node runs and an archive or this node holds blocks %s, which the backup lacks; `nerova status` lists the heights that each holds",
		strings.Join(missingRanges, " and "))
}
