// Command cometbft-bench settles the ledger's signed transfers on CometBFT, with
// the load and the latency definition of "nerova devnet run".
package main

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/testnet/devnet"
)

// localStartDelay covers CometBFT's random dial delay of up to 3 s and its switch to consensus.
const localStartDelay = 8 * time.Second

func main() {
	root := &cobra.Command{Use: "cometbft-bench", Short: "Measure CometBFT under the ledger's load", SilenceUsage: true}
	root.AddCommand(newRunCommand(), &cobra.Command{
		Use:   "merge DIRECTORY",
		Short: "Report on the runs whose summaries are in or below DIRECTORY",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, arguments []string) error { return printReport(os.Stdout, arguments[0]) },
	})
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newRunCommand() *cobra.Command {
	var run benchmark
	command := &cobra.Command{Use: "run", Short: "Run one machine of a fleet, or without --hosts a whole network", Args: cobra.NoArgs}
	flags := command.Flags()
	flags.SortFlags = false
	hostsPath := flags.String("hosts", "", `host list with lines "HOST validator|client REGION"`)
	flags.IntVar(&run.fleet.MachineIndex, "machine-index", 0, "index of this machine in the host list")
	startSeconds := flags.Int64("start-time", 0, "shared start of the load in Unix seconds; allow 25 s after the last launch")
	flags.Uint64Var(&run.Seed, "seed", 1, "seed of the load and the keys")
	flags.IntVar(&run.fleet.BasePort, "base-port", 9000, "validator i listens on this port plus 2i and plus 2i+1")
	validatorCount := flags.Int("validators", 4, "number of validators without --hosts")
	flags.StringVar(&run.directory, "directory", "", "directory for write-ahead logs and histories (required)")
	flags.StringVar(&run.outputDirectory, "output-directory", "", "directory for summaries (default: --directory)")
	flags.Float64SliceVar(&run.Rates, "rate", []float64{1000}, "transactions per second of each step, separated by commas")
	flags.DurationVar(&run.StepDuration, "duration", 30*time.Second, "length of each step")
	flags.DurationVar(&run.DrainTimeout, "drain-timeout", 8*time.Second, "time from the end of the last step to the end of the run")
	flags.Uint64Var(&run.AccountCount, "accounts", 10_000_000, "number of accounts")
	flags.Float64Var(&run.AccountSkew, "account-skew", 1, "Zipf exponent over senders and receivers")
	flags.Float64Var(&run.NodeSkew, "node-skew", 0.5, "Zipf exponent over the nodes that clients submit to")
	run.Settings.addFlags(flags)
	command.MarkFlagsRequiredTogether("hosts", "machine-index", "start-time")
	command.MarkFlagsMutuallyExclusive("hosts", "validators")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if run.directory == "" {
			return errors.New("--directory is required")
		}
		if run.outputDirectory == "" {
			run.outputDirectory = run.directory
		}
		debug.SetGCPercent(run.Settings.GCPercent)
		debug.SetMemoryLimit(run.Settings.MemoryLimitBytes)
		if *hostsPath == "" {
			run.fleet.Machines, run.fleet.StartTime = listLocalMachines(*validatorCount), time.Now().Add(localStartDelay)
			if err := run.runAllMachines(command.Context()); err != nil {
				return fmt.Errorf("run local network: %w", err)
			}
			return printReport(os.Stdout, run.outputDirectory)
		}
		run.fleet.StartTime = time.Unix(*startSeconds, 0)
		if run.fleet.Machines, err = devnet.LoadHosts(*hostsPath); err != nil {
			return err
		}
		return run.runMachine(command.Context())
	}
	return command
}
