package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/privilege"
)

const (
	homeFlag = "home"
	// homeOwnerAnnotation marks the commands that assignHomeOwner wraps.
	homeOwnerAnnotation = "runs-as-home-owner"
)

// addHomeFlag adds --home to a command that works on a node's files. Started by
// root, the command runs as the owner of that directory, so that the node can read
// what it writes. It opens the caller's other paths with privilege.RunAsCaller.
func addHomeFlag(command *cobra.Command) *string {
	flags := command.Flags()
	home := flags.String(homeFlag, cmp.Or(os.Getenv("NEROVA_HOME"), "."), "node home `directory` ($NEROVA_HOME)")
	cobra.CheckErr(flags.SetAnnotation(homeFlag, homeOwnerAnnotation, []string{"true"}))
	return home
}

// assignHomeOwner wraps RunE of command and of its subcommands, if they called addHomeFlag.
func assignHomeOwner(command *cobra.Command) {
	for _, subcommand := range command.Commands() {
		assignHomeOwner(subcommand)
	}
	if flag, run := command.Flags().Lookup(homeFlag), command.RunE; flag != nil && flag.Annotations[homeOwnerAnnotation] != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			return runAsHomeOwner(flag.Value.String(), func() error { return run(command, arguments) })
		}
	}
}

func runAsHomeOwner(home string, run func() error) error {
	if err := config.ValidatePath("--"+homeFlag, home); err != nil {
		return newUsageError("%w", err)
	}
	if os.Geteuid() != privilege.RootUserID {
		return run()
	}
	owner := findHomeOwner(home)
	err := privilege.RunAs(owner, run)
	if owner.UserID != privilege.RootUserID && errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w (the command ran as user %s, who owns %s and needs this access)", err, owner, home)
	}
	return err
}

// findHomeOwner returns the user as whom the node runs. That is root only if root owns
// both the data and the key: either alone may be a new volume or a provisioned secret.
func findHomeOwner(home string) privilege.Identity {
	paths := []string{config.DataDirectory(home), config.KeyPath(home)}
	if _, err := os.Stat(config.KeyPath(home)); err != nil {
		paths = append(paths, home)
	}
	for _, path := range paths {
		if file, err := os.Stat(path); err == nil {
			if owner := privilege.GetOwner(file); owner.UserID != privilege.RootUserID {
				return owner
			}
		}
	}
	return privilege.Identity{UserID: privilege.RootUserID}
}
