// Command statestore measures the state store alone, on a synthetic state of any
// size. It imports the state if the directory has none, then prefetches, reads,
// stages and commits blocks up to -height. It requires Linux.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime/pprof"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/node/daemon"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/state"
)

const progressInterval = 5 * time.Second

type configuration struct {
	directory, profilePath          string
	accountCount, transferCount     uint64
	finalHeight, warmUpHeight, seed uint64
	blockInterval                   time.Duration
	cacheSizeMiB                    int64
	savepointInterval               uint64
	keepsFormat, shouldAge          bool
	shouldCrash                     bool
	drawTransfer                    transferGenerator
}

func main() {
	c, err := parseFlags()
	if err == nil {
		err = runBenchmark(c)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func parseFlags() (c *configuration, err error) {
	c = &configuration{}
	flag.StringVar(&c.directory, "directory", "", "scratch store to create or continue (required)")
	flag.Uint64Var(&c.accountCount, "accounts", 10_000_000, "initial balances, of 49 bytes each")
	traffic := flag.String("traffic", "zipf", "uniform, zipf or create")
	flag.Uint64Var(&c.transferCount, "transfers", 3000, "transfers per block")
	flag.Uint64Var(&c.finalHeight, "height", 500, "last block to commit")
	flag.Uint64Var(&c.warmUpHeight, "warm-up-height", 0, "last block to commit before the measurement")
	flag.Uint64Var(&c.seed, "seed", 1, "seed of the traffic")
	flag.DurationVar(&c.blockInterval, "interval", 0, "minimum time between blocks")
	flag.Int64Var(&c.cacheSizeMiB, "cache", 0, "cache size in MiB; 0 selects the default")
	flag.Uint64Var(&c.savepointInterval, "savepoint-interval", 0,
		"blocks per savepoint; with transfers scaled down like the state, a small state writes as much per transfer as a large one")
	flag.BoolVar(&c.keepsFormat, "keep-format", false, "keep the disk format of release 4")
	flag.BoolVar(&c.shouldAge, "age", false, "give an imported state the deltas, overlays and free pages of the steady state")
	flag.BoolVar(&c.shouldCrash, "crash", false, "exit without closing the store; the same command then measures recovery")
	flag.StringVar(&c.profilePath, "profile", "", "file for a CPU profile")
	flag.Parse()
	if c.directory == "" || c.accountCount == 0 || c.transferCount == 0 {
		return nil, errors.New("-directory is required, and -accounts and -transfers must be positive")
	}
	c.drawTransfer, err = findTransferGenerator(*traffic)
	return c, err
}

func runBenchmark(c *configuration) (err error) {
	go daemon.TuneRuntime(context.Background(), c.directory)
	store, err := openStore(c)
	if errors.Is(err, state.ErrNotInitialized) {
		if err = importState(c); err == nil {
			store, err = openStore(c)
		}
	}
	if err == nil {
		if c.warmUpHeight > 0 {
			store.WarmUpCaches()
		}
		err = commitBlocks(c, store, c.warmUpHeight, &measurement{})
	}
	if err != nil {
		return err
	}
	if c.profilePath != "" {
		profile, err := os.Create(c.profilePath)
		if err != nil {
			return err
		}
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	measured := measurement{start: readUsage(), startStatistics: store.GetStatistics()}
	if err = commitBlocks(c, store, c.finalHeight, &measured); !c.shouldCrash {
		err = errors.Join(err, store.Close())
	}
	if err != nil || len(measured.blockTimes) == 0 {
		return err
	}
	return measured.printReport(c, store.GetStatistics())
}

func openStore(c *configuration) (*state.Store, error) {
	start := time.Now()
	store, err := state.Open(vfs.OS, c.directory, state.Options{CacheSize: c.cacheSizeMiB << 20, HasManualSavepoints: c.savepointInterval > 0})
	if err == nil && !c.keepsFormat {
		store.UpgradeFormat()
	}
	if err == nil {
		fmt.Printf("open: %v\n", time.Since(start).Round(time.Microsecond))
	}
	return store, err
}

func importState(c *configuration) error {
	start, progress := readUsage(), rate.Sometimes{Interval: progressInterval}
	if _, err := state.Import(vfs.OS, c.directory, 0, generateEntries(c.accountCount, func(entryCount uint64) {
		progress.Do(func() { log.Printf("imported %d of %d entries", entryCount, c.accountCount) })
	})); err != nil {
		return err
	}
	end := readUsage()
	fmt.Printf("import: %.1f s, %.1f s of CPU, generation included\n", end.time.Sub(start.time).Seconds(), (end.cpuTime - start.cpuTime).Seconds())
	if c.shouldAge {
		return state.Age(vfs.OS, c.directory, !c.keepsFormat)
	}
	return nil
}
