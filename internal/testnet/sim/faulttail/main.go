// Command faulttail simulates the reference fleet through one fault, and prints the
// latency of its clients. Run it from the repository root. It first builds itself
// again with the source overlay of overlay.go, and modifies no source file.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/testnet/sim"
)

var (
	fault            = flag.String("fault", string(sim.FleetPause), fmt.Sprint("one of ", sim.FleetFaults))
	firstSeed        = flag.Uint64("first-seed", 0, "first seed; six consecutive seeds interrupt six different steps of a round")
	seedCount        = flag.Int("count", 6, "number of consecutive seeds")
	workerCount      = flag.Int("workers", 3, "number of concurrent runs")
	validatorCount   = flag.Int("validators", 150, "validator count")
	rate             = flag.Int("rate", 10_000, "transactions per second")
	blockInterval    = flag.Duration("block-interval", time.Second, "block interval")
	outageDuration   = flag.Duration("outage", 15*time.Second, "duration of the fault")
	loadDuration     = flag.Duration("load", 8*time.Second, "duration of the load from the fault on")
	failoverDelay    = flag.Duration("failover", 500*time.Millisecond, "time for which a client waits at a silent node")
	discountPercent  = flag.Int("discount", 0, "percentage by which the CPU time per transaction is below 26 µs")
	mbits            = flag.Float64("mbit", 0, "Mbit/s of each uplink and downlink under --fault narrow (default 50), or else of the --failed validators")
	costFactor       = flag.Int("cost-factor", 8, "factor on the CPU time per transaction under --fault overload")
	needsHints       = flag.Bool("hints", false, "send signature hints with each transaction, as machines without AVX-512 need")
	forcesCollectors = flag.Bool("collectors", false, "vote through collectors, as sets of more than 200 validators do")
	recordsRegions   = flag.Bool("regions", false, "record each validator's region in the ledger")
	prefersRegions   = flag.Bool("prefer", false, "also prefer the central regions")
	failedCount      = flag.Int("failed", 0, "validators that fail, whole regions first, in place of the third that holds the next proposers")
	maxSlowdown      = flag.Int("slowdown", 0, "factor on the CPU time per transaction of the slowest machine; also charges early execution and moves clients in herds")
	downloadDelay    = flag.Duration("download-delay", 0, "delay of each downloaded block, for the slow start of TCP")
	hasTimeline      = flag.Bool("timeline", false, "print outlines, commits and each second's messages")
	isTraced         = flag.Bool("trace", false, "print commits and node logs to standard error")
)

// releases holds the values of --release.
var releases []int

func main() {
	flag.Func("release", "release whose capabilities the validators have; repeat it for equal shares", func(value string) error {
		number, err := strconv.Atoi(value)
		if releases = append(releases, number); err != nil || number < sim.OldestRelease || number > release.Number {
			return fmt.Errorf("expected %d to %d", sim.OldestRelease, release.Number)
		}
		return nil
	})
	flag.Parse()
	if *mbits == 0 && sim.FleetFault(*fault) == sim.FleetNarrow {
		*mbits = 50
	}
	err := validateFlags()
	if err == nil && sim.TransactionWeight == 1 {
		err = runWithOverlay()
	} else if err == nil {
		err = runSeeds()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "faulttail:", err)
		os.Exit(1)
	}
}

func validateFlags() error {
	switch {
	case !slices.Contains(sim.FleetFaults, sim.FleetFault(*fault)):
		return fmt.Errorf("--fault is %q, expected one of %v", *fault, sim.FleetFaults)
	case *validatorCount < sim.MinValidatorCount:
		return fmt.Errorf("--validators is %d, expected at least %d", *validatorCount, sim.MinValidatorCount)
	case min(*seedCount, *workerCount, *rate) < 1:
		return errors.New("--count, --workers and --rate must be at least 1")
	case *failedCount < 0 || *failedCount > *validatorCount:
		return fmt.Errorf("--failed is %d, expected 0 to %d", *failedCount, *validatorCount)
	case *mbits != 0 && *mbits < 0.001 || *costFactor < 1:
		return errors.New("--mbit must be at least 0.001, and --cost-factor at least 1")
	case *discountPercent < 0 || *discountPercent > 100:
		return errors.New("--discount must be from 0 to 100")
	}
	return nil
}

func runWithOverlay() error {
	directory, err := os.MkdirTemp("", "faulttail")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	overlayPath, err := writeOverlay(".", directory)
	if err != nil {
		return err
	}
	command := exec.Command("go", append([]string{"run", "-overlay=" + overlayPath, "./internal/testnet/sim/faulttail"}, os.Args[1:]...)...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}

func runSeeds() error {
	results := make([]sim.FleetResult, *seedCount)
	var workers errgroup.Group
	workers.SetLimit(*workerCount)
	for index := range results {
		options := sim.FleetOptions{
			Options: sim.Options{Seed: *firstSeed + uint64(index), ValidatorCount: *validatorCount, ForcesCollectors: *forcesCollectors}, Fault: sim.FleetFault(*fault), Rate: *rate,
			BlockInterval: *blockInterval, OutageDuration: *outageDuration, LoadDuration: *loadDuration, FailoverDelay: *failoverDelay,
			Releases: releases, TaskDiscountPercent: *discountPercent, BitRate: int64(*mbits * 1e6), CostFactor: *costFactor, NeedsHints: *needsHints,
			RecordsRegions: *recordsRegions, PrefersRegions: *prefersRegions, FailedCount: *failedCount, DownloadDelay: *downloadDelay, MaxSlowdown: *maxSlowdown,
		}
		if *isTraced {
			options.Trace = os.Stderr
		}
		workers.Go(func() error {
			if results[index] = sim.RunFleet(options); results[index].Violation != nil {
				return fmt.Errorf("seed %d violates %s %s", options.Seed, results[index].Violation.Property, results[index].Violation.Detail)
			}
			return nil
		})
	}
	err := workers.Wait()
	printResults(results)
	return err
}

func printResults(results []sim.FleetResult) {
	fmt.Println("seed  before_p99  fault_p99  fault_max  rounds  return_p99  return_max  rounds  over_2s  block_gap  refused  cores  messages/s   tx/s  bytes/tx  executions/tx  rejoin_p50  rejoin_max  copies")
	for index, r := range results {
		fmt.Printf("%4d  %10.2f  %9.2f  %9.2f  %6d  %10.2f  %10.2f  %6d  %7.2f  %9.2f  %7d  %5.2f  %10.0f  %5.0f  %8.0f  %13.2f  %10.2f  %10.2f  %6d\n",
			*firstSeed+uint64(index), r.BeforeP99.Seconds(), r.FaultP99.Seconds(), r.FaultMax.Seconds(), r.FaultRoundCount,
			r.ReturnP99.Seconds(), r.ReturnMax.Seconds(), r.ReturnRoundCount, r.SlowDuration.Seconds(), r.MaxBlockGap.Seconds(), r.RefusedCount, r.Cores, r.MessageRate,
			r.Goodput, r.BytesPerTransfer, r.ExecutionsPerTransfer, r.RejoinMedian.Seconds(), r.RejoinMax.Seconds(), r.MaxCopyCount)
		if *hasTimeline {
			fmt.Println(strings.Join(r.Timeline, "\n"))
		}
	}
}
