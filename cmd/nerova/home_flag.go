package main

import (
	"cmp"
	"os"

	"github.com/spf13/cobra"
)

// addHomeFlag adds --home to a command that works on a node's files.
func addHomeFlag(command *cobra.Command) *string {
	return command.Flags().String("home", cmp.Or(os.Getenv("NEROVA_HOME"), "."), "node home `directory` ($NEROVA_HOME)")
}
