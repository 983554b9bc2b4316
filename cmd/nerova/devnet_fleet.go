package main

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/loadgen"
)

// fleetFlags makes `devnet run` one machine's part of a fleet.
type fleetFlags struct {
	fleet                                 devnet.Fleet
	hostsPath, startTime, outputDirectory string
}

func (f *fleetFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.hostsPath, "hosts", "", `run on a fleet: file with one "HOST validator|client [REGION]" line for each machine`)
	flags.IntVar(&f.fleet.MachineIndex, "machine-index", 0, "this machine's position in --hosts, from 0")
	flags.StringVar(&f.startTime, "start-time", "", "the fleet's shared start of the trace, in Unix seconds or RFC 3339")
	flags.IntVar(&f.fleet.BasePort, "base-port", 7500, "first port on each host of the fleet")
	flags.StringVar(&f.outputDirectory, "output-directory", "", "directory of this machine's summary (default: --directory)")
}

// buildFleet returns nil without --hosts.
func (f *fleetFlags) buildFleet(flags *pflag.FlagSet) (fleet *devnet.Fleet, err error) {
	if f.hostsPath == "" {
		return nil, rejectFlags(flags, "without --hosts", "machine-index", "start-time", "base-port", "output-directory")
	}
	for _, name := range []string{"machine-index", "start-time", "seed"} {
		if !flags.Changed(name) {
			return nil, newUsageError("--hosts requires --%s", name)
		}
	}
	if seconds, err := strconv.ParseInt(f.startTime, 10, 64); err == nil {
		f.fleet.StartTime = time.Unix(seconds, 0)
	} else if f.fleet.StartTime, err = time.Parse(time.RFC3339, f.startTime); err != nil {
		return nil, newUsageError("--start-time is %q, expected Unix seconds or a time such as 2027-01-31T12:00:00Z", f.startTime)
	}
	f.fleet.Machines, err = devnet.LoadHosts(f.hostsPath)
	return &f.fleet, err
}

func (f *fleetFlags) runMachine(command *cobra.Command, options devnet.RunOptions) error {
	summary := devnet.RunFleetMachine(command.Context(), options)
	path, err := summary.Save(cmp.Or(f.outputDirectory, options.Directory))
	if len(summary.Failures) > 0 {
		return fmt.Errorf("machine %d failed: %s", summary.Index, strings.Join(summary.Failures, "; "))
	}
	if err != nil {
		return err
	}
	return printWrittenPaths(command, path)
}

func printWrittenPaths(command *cobra.Command, paths ...string) error {
	return printResult(command, map[string][]string{"paths": paths}, func(w io.Writer) { fmt.Fprintln(w, strings.Join(paths, "\n")) })
}

func newDevnetPrepareCommand() *cobra.Command {
	var cacheDirectory, tracePath string
	var accounts loadgen.TraceHeader
	command := &cobra.Command{
		Use:   "prepare",
		Short: "Cache the opening balances, so that later runs start quickly",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if tracePath != "" {
				trace, err := loadgen.OpenTrace(tracePath)
				if err != nil {
					return err
				}
				accounts = trace.Header
			}
			path, err := devnet.PrepareBalances(command.Context(), cacheDirectory, accounts)
			if err != nil {
				return err
			}
			return printWrittenPaths(command, path)
		},
	}
	command.Flags().StringVar(&cacheDirectory, "cache-directory", "", "directory in which runs share opening balances (required)")
	command.Flags().StringVar(&tracePath, "trace", "", "trace file whose first line describes the accounts")
	addOpeningBalanceFlags(command.Flags(), &accounts, defaultAccountCount)
	command.MarkFlagsOneRequired("cache-directory")
	for _, name := range []string{"accounts", "assets", "initial-balance"} {
		command.MarkFlagsMutuallyExclusive("trace", name)
	}
	return command
}

func newDevnetMergeCommand() *cobra.Command {
	var options devnet.MergeOptions
	var outputPath, partitionsPath string
	command := &cobra.Command{
		Use:   "merge DIRECTORY",
		Short: "Merge the summaries of a fleet's machines, found below DIRECTORY, into report.json",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if partitionsPath != "" {
				if err := options.LoadPartitions(partitionsPath); err != nil {
					return err
				}
			}
			summaries, err := devnet.LoadSummaries(arguments[0])
			if err != nil {
				return err
			}
			report, err := devnet.MergeSummaries(summaries, options)
			if err != nil {
				return err
			}
			path := cmp.Or(outputPath, filepath.Join(arguments[0], devnet.ReportFileName))
			if err := report.Save(path); err != nil {
				return err
			}
			return printDevnetReport(command, report, path)
		},
	}
	command.Flags().StringVar(&outputPath, "output", "", "path of the report (default: DIRECTORY/report.json)")
	command.Flags().StringVar(&partitionsPath, "partitions", "", "JSON file of the partitions that were applied from outside the scenario")
	return command
}
