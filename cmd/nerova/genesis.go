package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/operations/governance"
	"nerova.example/ledger/internal/operations/setup"
	"nerova.example/ledger/protocol"
)

const genesisProgressInterval = 2 * time.Second

func newGenesisCommand() *cobra.Command {
	command := &cobra.Command{Use: "genesis", Short: "Assemble, inspect and install the genesis of a network"}
	command.AddCommand(newGenesisAssembleCommand(), newGenesisInstallCommand(), &cobra.Command{
		Use:   "show FILE",
		Short: "Print the hash, operators and assets of a genesis.json",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			document, err := genesis.Load(arguments[0])
			if err != nil {
				return err
			}
			return printGenesis(command, document)
		},
	})
	return command
}

func newGenesisAssembleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "assemble --network FILE --output DIRECTORY DESCRIPTOR...",
		Short: "Build the genesis from a network definition, descriptors and opening balances",
		Long: "Build genesis.json and balances.entries. Each DESCRIPTOR is a file or a directory of them.\n" +
			"The same inputs give the same files on any machine, in any order of descriptors and balances.",
		Example: "  nerova genesis assemble --network network.toml --balances balances.csv --output genesis descriptors",
		Args:    cobra.MinimumNArgs(1),
	}
	assembly := setup.Assembly{ReportProgress: newBalanceProgressReporter(command)}
	flags := command.Flags()
	definitionPath := flags.String("network", "", "TOML `file` with the parameters, operators and assets")
	balancesPath := flags.String("balances", "", "CSV `file` of opening balances, with the columns address, asset and amount")
	csvOptions := addCSVFlags(command)
	flags.StringVar(&csvOptions.DefaultAsset, "asset", "", "asset `code` of a --balances file without an asset column")
	flags.StringVar(&assembly.OutputDirectory, "output", "", "new or empty `directory` for the result")
	cobra.CheckErr(command.MarkFlagRequired("network"))
	cobra.CheckErr(command.MarkFlagRequired("output"))
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		descriptors, err := setup.LoadDescriptors(arguments)
		if err != nil {
			return err
		}
		if assembly.Document, err = setup.BuildDocument(*definitionPath, descriptors, release.NewRegistry().Supported()); err != nil {
			return err
		}
		if reason := release.ExplainUnfrozen(int(assembly.Document.Version)); reason != "" && !assembly.Document.IsDevnet() {
			return fmt.Errorf("network definition %s: %s; set protocol_version = %d", *definitionPath, reason, release.LastFrozenVersion)
		}
		assembly.Balances = setup.ReadBalancesFile(*balancesPath, assembly.Document, *csvOptions)
		if err := assembly.Run(command.Context()); err != nil {
			return err
		}
		return printGenesis(command, assembly.Document)
	}
	return command
}

func newGenesisInstallCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "install --hash HASH DIRECTORY",
		Short: "Verify an assembled genesis and copy it into a home directory",
		Args:  cobra.ExactArgs(1),
	}
	home := addHomeFlag(command)
	hash := command.Flags().String("hash", "", "genesis `hash` that the operators have confirmed to each other")
	cobra.CheckErr(command.MarkFlagRequired("hash"))
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		installation := setup.Installation{SourceDirectory: arguments[0], Home: *home, ReportProgress: newBalanceProgressReporter(command)}
		if err := installation.ExpectedHash.UnmarshalText([]byte(*hash)); err != nil {
			return newUsageError("--hash: %w", err)
		}
		document, err := installation.Run(command.Context())
		if err != nil {
			return err
		}
		return printGenesis(command, document)
	}
	return command
}

// newBalanceProgressReporter stays silent for a job shorter than genesisProgressInterval.
func newBalanceProgressReporter(command *cobra.Command) func(stage string, balanceCount uint64) {
	startedAt := time.Now()
	reportedAt, reportedStage := startedAt, ""
	return func(stage string, balanceCount uint64) {
		if time.Since(reportedAt) >= genesisProgressInterval || (reportedStage != "" && stage != reportedStage) {
			reportedAt, reportedStage = time.Now(), stage
			printNotice(command, fmt.Sprintf("%s: %d balances, %s elapsed", stage, balanceCount, time.Since(startedAt).Round(time.Second)))
		}
	}
}

func printGenesis(command *cobra.Command, document *genesis.Document) error {
	checkpoint := document.Checkpoint()
	result := struct {
		Hash protocol.Hash `json:"genesis_hash"`
		*genesis.Document
		Warnings []string `json:"warnings"`
	}{checkpoint.Header.ComputeHash(), document, governance.ListPowerWarnings(checkpoint.NextValidators)}
	if document.TimeMs > uint64(time.Now().UnixMilli()) {
		result.Warnings = append(result.Warnings, "the genesis time is in the future; start no node before it")
	}
	return printResult(command, result, func(w io.Writer) {
		fmt.Fprintf(w, "Genesis hash:\t%s\nNetwork:\t%s\n", result.Hash, document.Parameters.NetworkName)
		fmt.Fprintf(w, "Time:\t%s\nProtocol version:\t%d\n", formatUnixMs(document.TimeMs), document.Version)
		writeWarnings(w, result.Warnings)
		fmt.Fprintf(w, "Archives:\t%s\n", archiveAdvice)
		fmt.Fprintln(w, "\nOPERATOR\tVALIDATORS\tPOWER")
		for _, operator := range nodeinfo.SumOperatorPower(checkpoint.NextValidators.Validators()) {
			fmt.Fprintf(w, "%s\t%d\t%d of %d\n", operator.Name, operator.ValidatorCount, operator.Power, checkpoint.NextValidators.TotalPower())
		}
		fmt.Fprintln(w, "\nASSET\tSUPPLY\tISSUER")
		for _, asset := range document.Assets {
			fmt.Fprintf(w, "%s\t%s\t%s\n", asset.Code, asset.Supply.FormatDecimal(asset.Scale), asset.Issuer)
		}
	})
}
