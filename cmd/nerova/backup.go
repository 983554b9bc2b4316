package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/daemon"
	"nerova.example/ledger/internal/platform/privilege"
	"nerova.example/ledger/internal/platform/vfs"
)

func init() { registerCommand(newBackupCommand) }

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy the state and blocks of a running node to an empty directory",
		Long: "Write a consistent copy of the running node's state and blocks. The copy holds no key and no signing record.\n" +
			"A backup that would take the space that the node needs is refused, and one that fails is deleted.",
		Args: cobra.ExactArgs(1),
	}
	home := addHomeFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := config.ValidatePath("DIRECTORY", arguments[0]); err != nil {
			return newUsageError("%w", err)
		}
		height, err := fetchBackup(command.Context(), *home, arguments[0])
		if err != nil {
			return err
		}
		return printResult(command, map[string]uint64{"height": height}, func(w io.Writer) {
			fmt.Fprintf(w, "Wrote a backup of height %d to %s.\n", height, arguments[0])
		})
	}
	return command
}

// fetchBackup writes as the home's owner, unless only the caller may write to directory.
func fetchBackup(ctx context.Context, home, directory string) (uint64, error) {
	fetch := func(directory string) (uint64, error) { return daemon.FetchBackup(ctx, home, directory) }
	if vfs.CheckWritableDirectory(directory) != nil {
		return privilege.LoadAsCaller(fetch, directory)
	}
	return fetch(directory)
}
