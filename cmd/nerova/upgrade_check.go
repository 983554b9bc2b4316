package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/node/daemon"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/operations/datadir"
	"nerova.example/ledger/internal/operations/upgrade"
)

func newUpgradeCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check",
		Short: "Re-execute a running node's newest blocks with this binary, and compare the results",
		Long: "Run this with the binary that is about to replace the running one, whether newer or older.\n" +
			"It loads the node's configuration, compares rules digests, and re-executes blocks as they commit.\n" +
			"It checks the disk space and warns of missing archives. State comes as proofs over admin.sock, and the command writes nothing.",
		Example: "  bin/nerova-6 upgrade check --home alpha",
		Args:    cobra.NoArgs,
	}
	home := addHomeFlag(command)
	var options upgrade.ReplayOptions
	command.Flags().IntVar(&options.MinBlockCount, "blocks", 10, "`number` of blocks to compare; up to six times as many while all are empty. From protocol version 6, the default also covers 10 s")
	command.Flags().BoolVar(&options.AllowsEmptyBlocks, "allow-empty-blocks", false, "pass although no transaction was compared, as in a network that is not yet in use")
	timeout := command.Flags().Duration("timeout", 10*time.Minute, "longest duration of the check")
	command.RunE = func(*cobra.Command, []string) error {
		if options.MinBlockCount < 1 {
			return newUsageError("--blocks is %d, expected at least 1", options.MinBlockCount)
		}
		if !command.Flags().Changed("blocks") {
			// Short blocks would otherwise leave a tenth of the transactions to compare.
			options.MinDuration = time.Duration(options.MinBlockCount) * time.Second
		}
		_, document, identityErr := datadir.LoadIdentity(*home)
		if err := cmp.Or(checkConfiguration(*home), identityErr); err != nil {
			return fmt.Errorf("this binary would not start: %w", err)
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		summary, err := upgrade.ReplayBlocks(ctx, daemon.ReplaySource{Home: *home}, release.SelectRegistry(document.IsDevnet()), document.Hash(), options)
		if errors.Is(err, upgrade.ErrNoTransactions) {
			return fmt.Errorf("%w; send a payment while the check runs", err)
		} else if err != nil {
			return err
		}
		warnings, err := daemon.FetchStorageWarnings(ctx, *home)
		if err != nil {
			return fmt.Errorf("check the disk space: %w", err)
		}
		if err := daemon.CheckSpace(*home); err != nil {
			writeWarnings(command.ErrOrStderr(), warnings)
			return fmt.Errorf("this binary would refuse payments: %w", err)
		}
		summary.Warnings = append(summary.Warnings, warnings...)
		return printResult(command, summary, func(w io.Writer) {
			fmt.Fprintf(w, "Result:\trelease %d reproduces every block under protocol version %d\n", release.Number, summary.ActiveVersion)
			fmt.Fprintf(w, "Compared:\t%d blocks with %d transactions, from height %d to %d\n",
				summary.BlockCount, summary.TransactionCount, summary.FirstHeight, summary.LastHeight)
			writeWarnings(w, summary.Warnings)
		})
	}
	return command
}

// checkConfiguration loads the configuration of home and the files that it names.
func checkConfiguration(home string) error {
	settings, err := config.Load(home)
	if err != nil {
		return err
	}
	if api := settings.API; api.TLSCertificate != "" {
		_, err = credentials.LoadCertificate(api.TLSCertificate, api.TLSKey)
	}
	if settings.API.TokensFile != "" {
		text, readErr := os.ReadFile(settings.API.TokensFile)
		_, parseErr := credentials.ParseTokens(string(text))
		err = errors.Join(err, readErr, parseErr)
	}
	return errors.Join(err, settings.CheckDirectories(home))
}
