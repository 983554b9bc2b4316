package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/vfs"
)

// addHomeFlag adds --home to a command that works on a node's files.
func addHomeFlag(command *cobra.Command) *string {
	return command.Flags().String("home", cmp.Or(os.Getenv("NEROVA_HOME"), "."), "node home `directory` ($NEROVA_HOME)")
}

// editHome calls edit under a lock, so that concurrent commands cannot undo each other's changes.
func editHome(home string, edit func() error) error {
	lock, err := vfs.OS.LockDirectory(home)
	if err != nil {
		return fmt.Errorf("lock the home directory: %w", err)
	}
	return errors.Join(edit(), lock.Close())
}
