package main

import (
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// assignCompletions derives each flag's shell completion from the name of its
// value in the help text. By default, a shell offers file names for any value.
func assignCompletions(command *cobra.Command) {
	for _, subcommand := range command.Commands() {
		assignCompletions(subcommand)
	}
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		valueName, _ := pflag.UnquoteUsage(flag)
		_, isAssigned := command.GetFlagCompletionFunc(flag.Name)
		switch {
		case valueName == "directory":
			cobra.CheckErr(command.MarkFlagDirname(flag.Name))
		case !isAssigned && !strings.Contains(valueName, "file") && !strings.HasPrefix(valueName, "string"):
			cobra.CheckErr(command.RegisterFlagCompletionFunc(flag.Name, cobra.NoFileCompletions))
		}
	})
}
