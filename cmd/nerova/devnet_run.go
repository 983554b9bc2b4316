package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/testnet/devnet"
	"nerova.example/ledger/internal/testnet/devnet/scenario"
	"nerova.example/ledger/internal/testnet/loadgen"
)

type devnetRunFlags struct {
	options  devnet.RunOptions
	scenario scenarioFlags
	workload workloadFlags
	fleet    fleetFlags
}

func newDevnetRunCommand() *cobra.Command {
	var f devnetRunFlags
	command := &cobra.Command{
		Use:   "run",
		Short: "Run a trace and a scenario on a new network, and check the history",
		Long: "Run a trace and a scenario on a new network, stop it, and write history.jsonl and report.json.\n" +
			"Without --trace or --scenario, flags describe them. The exit code is 0 only if no promise was violated.",
		Example: "  nerova devnet run --trace trace.jsonl --scenario scenario.json --release-directory bin --directory run\n" +
			"  nerova devnet run --validators 7 --rolling-upgrade --duration 2m --rate 3000 --directory run",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runCommand(command) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&f.workload.path, "trace", "", "trace file")
	flags.StringVar(&f.scenario.path, "scenario", "", "scenario file")
	flags.StringVar(&f.options.ReleaseDirectory, "release-directory", "", "directory of nerova-1 to nerova-6 (default: that of this program)")
	addDevnetOptionFlags(flags, &f.options.Options)
	flags.Uint64Var(&f.options.Seed, "seed", 0, "seed of the keys and of a generated trace or scenario (default: random)")
	flags.Uint64Var(&f.options.FillerCount, "filler-balances", 0, "number of unused balances, of 49 bytes each, that enlarge the state")
	flags.StringVar(&f.options.StateDirectory, "state-directory", "", "directory for each validator's state, as on another volume; {index} is replaced")
	flags.BoolVar(&f.options.AgesState, "age-state", false, "first give each state the deltas, overlays and free pages that long traffic leaves")
	flags.BoolVar(&f.options.ContinuesNetwork, "continue", false, "run on the network that --directory holds, with its state and blocks")
	flags.StringVar(&f.options.ExternalIDPrefix, "external-id-prefix", "", "prefix of the payment IDs of another program, whose transactions the check accepts without a history")
	flags.BoolVar(&f.options.SkipsStateScan, "skip-state-scan", false, "do not compare whole states with the ledger model; a later run with --continue can")
	flags.Uint32Var(&f.options.SignAheadCount, "sign-ahead", loadgen.DefaultSignAheadCount, "number of lines that each client machine signs before they are due")
	flags.IntVar(&f.options.MaxOverloadRetries, "overload-retries", client.DefaultMaxOverloadRetries,
		"retries of an overloaded line; -1 also ignores the retry delay, so that every line reaches a node")
	flags.BoolVar(&f.options.HasLightClient, "light-client", false, "send 0.1% of the lines as a second client, and report its latency")
	flags.Uint16Var(&f.options.StormPollerCount, "storm-pollers", 0, "add a client that keeps this many status calls open and sends the resubmissions")
	flags.DurationVar(&f.options.DrainTimeout, "drain-timeout", devnet.DefaultDrainTimeout, "longest wait for answers after the last line")
	flags.DurationVar(&f.options.ConvergenceTimeout, "convergence-timeout", devnet.DefaultConvergenceTimeout, "longest wait for validators to catch up at the end")
	f.scenario.addEventFlags(flags)
	f.workload.addFlags(flags)
	f.fleet.addFlags(flags)
	command.MarkFlagsMutuallyExclusive("continue", "hosts")
	return command
}

func (f *devnetRunFlags) runCommand(command *cobra.Command) error {
	if err := f.completeOptions(command); err != nil {
		return err
	}
	if f.options.Fleet != nil {
		return f.fleet.runMachine(command, f.options)
	}
	report, err := devnet.Run(command.Context(), f.options)
	if err != nil {
		return err
	}
	return printDevnetReport(command, report, filepath.Join(f.options.Directory, devnet.ReportFileName))
}

func (f *devnetRunFlags) completeOptions(command *cobra.Command) error {
	options := &f.options
	if err := completeDevnetOptions(command, &options.Options); err != nil {
		return err
	}
	if options.DrainTimeout <= 0 || options.ConvergenceTimeout <= 0 {
		return newUsageError("--drain-timeout is %v and --convergence-timeout is %v, expected positive values", options.DrainTimeout, options.ConvergenceTimeout)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	options.Seed = selectSeed(command.Flags(), options.Seed)
	if options.Fleet, err = f.fleet.buildFleet(command.Flags()); err != nil {
		return err
	}
	if options.Trace, options.Scenario, err = buildRunInputs(&f.workload, &f.scenario, options.Seed); err != nil {
		return err
	}
	if options.ReleaseDirectory == "" {
		options.ReleaseDirectory = filepath.Dir(executable)
		substituteMissingRelease(options.Scenario, executable)
	}
	return nil
}

// substituteMissingRelease runs executable as the latest release if its directory lacks that binary, as an extracted archive does.
func substituteMissingRelease(plan *scenario.Scenario, executable string) {
	_, err := os.Stat(filepath.Join(filepath.Dir(executable), plan.GetBinary(scenario.LatestRelease)))
	if plan.Binaries[scenario.LatestRelease] != "" || !errors.Is(err, fs.ErrNotExist) {
		return
	}
	if plan.Binaries == nil {
		plan.Binaries = map[int]string{}
	}
	plan.Binaries[scenario.LatestRelease] = filepath.Base(executable)
}
