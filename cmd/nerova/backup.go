package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/node/daemon"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/platform/privilege"
	"nerova.example/ledger/internal/platform/vfs"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy the state and blocks of a running node to an empty directory",
		Long: "Write a consistent copy of the running node's state and blocks. The copy holds no key and no signing record.\n" +
			"A backup that would take the space that the node needs is refused, and one that fails is deleted.",
		Args: cobra.ExactArgs(1),
	}
	home := addHomeFlag(command)
	backup, flags := datadir.Backup{Progress: newProgressReporter(command)}, command.Flags()
	flags.StringVar(&backup.BaseDirectory, "base", "", "`directory` of an earlier backup on the same file system, whose unchanged files are linked instead of copied")
	flags.BoolVar(&backup.ReusesState, "reuse-state", false, "also link the state of --base; a restored node executes the blocks since")
	flags.BoolVar(&backup.IsStateOnly, "state-only", false, "copy only the blocks that a node needs to start")
	command.MarkFlagsMutuallyExclusive("reuse-state", "state-only")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := config.ValidatePath("DIRECTORY", arguments[0]); err != nil {
			return newUsageError("%w", err)
		}
		if backup.ReusesState && backup.BaseDirectory == "" {
			return newUsageError("--reuse-state requires --base")
		}
		backup.Home, backup.Directory = *home, arguments[0]
		height, err := fetchBackup(command.Context(), backup)
		if err != nil {
			return err
		}
		return printResult(command, map[string]uint64{"height": height}, func(w io.Writer) {
			fmt.Fprintf(w, "Wrote a backup of height %d to %s.\n", height, arguments[0])
		})
	}
	return command
}

// fetchBackup writes as the home's owner, unless only the caller may write to the directory.
func fetchBackup(ctx context.Context, backup datadir.Backup) (uint64, error) {
	writeBackup := func(string) (uint64, error) { return daemon.FetchBackup(ctx, backup) }
	if vfs.CheckWritableDirectory(backup.Directory) != nil {
		return privilege.LoadAsCaller(writeBackup, backup.Directory)
	}
	return writeBackup(backup.Directory)
}
