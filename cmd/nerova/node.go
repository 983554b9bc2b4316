package main

import (
	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/node"
	"nerova.example/ledger/internal/node/daemon"
	"nerova.example/ledger/internal/platform/logqueue"
	"nerova.example/ledger/internal/platform/privilege"
)

func newNodeCommand() *cobra.Command {
	var home *string
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a validator or follower",
		Long: "Run the node of a home directory. It recovers from a crash and catches up unattended.\n" +
			"SIGTERM hands over its pending transactions and its turn to propose before it exits.\n" +
			"SIGHUP reads the API certificate and the tokens file again, as the node also does every second.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			stderr := command.ErrOrStderr()
			command.SetErr(logqueue.TimeoutWriter{Output: stderr})
			if err := privilege.DropCaller(); err != nil {
				return err
			}
			settings, err := config.Load(*home)
			if err != nil {
				return err
			}
			document, err := genesis.Load(config.GenesisPath(*home))
			if err != nil {
				return err
			}
			logger, stopLogger := logqueue.NewLogger(stderr, settings.Log.Level)
			defer stopLogger()
			return daemon.Run(command.Context(), node.Options{
				Home: *home, Config: settings, Registry: release.SelectRegistry(document.IsDevnet()), Release: release.Number, Logger: logger,
			})
		},
	}
	command.PersistentPreRun = func(*cobra.Command, []string) {} // It replaces cancelOnHangup.
	home = addHomeFlag(command)
	return command
}
