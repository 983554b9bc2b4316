// Command soak runs a range of simulator seeds and prints a JSON summary. Given
// the paths of such summaries, it merges them instead. It exits with 1 if a
// property was violated, and with 2 for any other error.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"nerova.example/ledger/internal/testnet/sim"
	"nerova.example/ledger/protocol"
)

var (
	firstSeed        = flag.Uint64("first-seed", rand.Uint64N(1<<48), "first seed; random by default")
	seedCount        = flag.Uint64("count", 1000, "number of consecutive seeds")
	validatorCount   = flag.Int("validators", 0, "validator count; 0 lets each seed choose 4 to 31")
	workerCount      = flag.Int("workers", runtime.GOMAXPROCS(0), "number of concurrent schedules")
	timeLimit        = flag.Duration("time-limit", 0, "time after which unfinished schedules are discarded; 0 is unlimited")
	hasRemoteKeys    = flag.Bool("remote-keys", false, "sign statements off the event loop, as with a remote signer")
	relaysFirstRound = flag.Bool("relays", false, "send the votes of round 0 through collectors, as sets with short blocks do")
	forcesCollectors = flag.Bool("collectors", false, "vote through collectors, as sets of more than 200 validators do")
	hasShortBlocks   = flag.Bool("short-blocks", false, "add preferred regions, block intervals from 100 ms and changes of the interval")
	hasOverlap       = flag.Bool("overlap", false, "like --short-blocks, with the load and the distances at which most heights overlap")
	failsFast        = flag.Bool("fail-fast", false, "stop at the first violation")
	isTraced         = flag.Bool("trace", false, "print faults, commits and node logs to standard error")
	tracesMessages   = flag.Bool("trace-messages", false, "like --trace, with every sent message")
)

func main() {
	flag.Parse()
	buildSummary := runSeeds
	if flag.NArg() > 0 {
		buildSummary = mergeSummaries
	}
	summary, err := buildSummary()
	if err == nil {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", " ")
		err = encoder.Encode(summary)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "soak:", err)
		os.Exit(2)
	}
	if summary.ViolationCount > 0 {
		os.Exit(1)
	}
}

func validateFlags() error {
	if count := *validatorCount; count != 0 && (count < sim.MinValidatorCount || count >= protocol.MaxValidators) {
		return fmt.Errorf("--validators is %d, expected 0 or %d to %d", count, sim.MinValidatorCount, protocol.MaxValidators-1)
	}
	if *workerCount < 1 {
		return fmt.Errorf("--workers is %d, expected at least 1", *workerCount)
	}
	return nil
}

func runSeeds() (summary sim.Summary, err error) {
	if err := validateFlags(); err != nil {
		return summary, err
	}
	if *validatorCount == 0 {
		// A small schedule has a heap of a few MB, which the default would collect constantly.
		debug.SetGCPercent(400)
	}
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	if *timeLimit > 0 {
		time.AfterFunc(*timeLimit, cancel)
	}
	for result := range startWorkers(ctx) {
		summary.AddResult(result)
		if result.Violation != nil {
			fmt.Fprintln(os.Stderr, result.Violation)
			if *failsFast {
				cancel()
			}
		}
	}
	return summary, nil
}

// startWorkers returns a channel that closes once all seeds have run or ctx has ended.
func startWorkers(ctx context.Context) <-chan sim.Result {
	results := make(chan sim.Result)
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	for range *workerCount {
		workers.Go(func() {
			options := sim.Options{ValidatorCount: *validatorCount, ForcesCollectors: *forcesCollectors, RelaysFirstRound: *relaysFirstRound, HasRemoteKeys: *hasRemoteKeys, TracesMessages: *tracesMessages}
			options.HasShortBlocks, options.HasOverlap = *hasShortBlocks, *hasOverlap
			if *isTraced || *tracesMessages {
				options.Trace = os.Stderr
			}
			for number := startedCount.Add(1); number <= *seedCount; number = startedCount.Add(1) {
				options.Seed = *firstSeed + number - 1
				result, err := sim.Run(ctx, options)
				if err != nil {
					return
				}
				results <- result
			}
		})
	}
	go func() {
		workers.Wait()
		close(results)
	}()
	return results
}
