// Command overlap measures consensus designs in which a block is proposed or prevoted before its
// parent is decided. It uses the ledger's transport and signatures, but has no state or disk.
// Blocks are not streamed, so use intervals up to 250ms, after a first variant that warms up TCP.
// journal/consensus-overlap.md has the method and the results.
package main

import (
	"encoding/json"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
)

// experiment holds the parameters that all validators share.
type experiment struct {
	workload
	addresses []string
	variants  []variant
	startTime time.Time
}

func main() {
	root := &cobra.Command{Use: "overlap", Short: "Compare consensus designs whose heights overlap", SilenceUsage: true}
	root.AddCommand(newRunCommand(), &cobra.Command{
		Use: "merge FILE...", Short: "Check and print the results of all machines", Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error { return mergeFiles(paths) },
	})
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newRunCommand() *cobra.Command {
	var e experiment
	command := &cobra.Command{
		Use: "run " + variantSyntax + "...", Short: "Run this machine's validators, and print their results as JSON", Args: cobra.RangeArgs(1, math.MaxInt8),
	}
	flags := command.Flags()
	hosts := flags.StringSlice("hosts", []string{"127.0.0.1"}, "validator i runs on host i mod their number")
	machineIndex := flags.Int("machine-index", 0, "index of this machine in --hosts")
	startSeconds := flags.Int64("start-time", time.Now().Unix()+3, "start of the first variant in Unix seconds, equal on all machines")
	basePort := flags.Int("base-port", 8000, "validator i listens on this port plus i")
	flags.IntVar(&e.validatorCount, "validators", 15, "number of validators")
	flags.IntVar(&e.rate, "rate", 3000, "transfers per second")
	flags.DurationVar(&e.duration, "duration", 20*time.Second, "length of each variant's load")
	command.RunE = func(_ *cobra.Command, names []string) error {
		if e.startTime = time.Unix(*startSeconds, 0); time.Now().After(e.startTime) || e.rate < 1 {
			return fmt.Errorf("--start-time is %d and --rate %d, expected a future time and a positive rate", *startSeconds, e.rate)
		}
		for _, name := range names {
			parsed, err := parseVariant(name)
			if err != nil {
				return err
			}
			e.variants = append(e.variants, parsed)
		}
		listeners := map[int]net.Listener{}
		for index := range e.validatorCount {
			e.addresses = append(e.addresses, net.JoinHostPort((*hosts)[index%len(*hosts)], strconv.Itoa(*basePort+index)))
			if index%len(*hosts) == *machineIndex {
				listener, err := net.Listen("tcp", e.addresses[index])
				if err != nil {
					return err
				}
				listeners[index] = listener
			}
		}
		results, err := e.runValidators(listeners)
		if err != nil {
			return err
		}
		return json.NewEncoder(os.Stdout).Encode(results)
	}
	return command
}

// runValidators runs the validators whose indexes are the keys of listeners.
func (e *experiment) runValidators(listeners map[int]net.Listener) ([]result, error) {
	var group errgroup.Group
	results := make([][]result, e.validatorCount)
	for index, listener := range listeners {
		group.Go(func() (err error) {
			results[index], err = e.runValidator(index, listener)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(results...), err
}

func mergeFiles(paths []string) error {
	var results []result
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		var machineResults []result
		if err := json.Unmarshal(data, &machineResults); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		results = append(results, machineResults...)
	}
	merged, err := mergeResults(results)
	if err == nil {
		printReport(os.Stdout, merged)
	}
	return err
}
