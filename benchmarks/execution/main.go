// Command execution measures the execution and the commit of blocks of transfers on
// cached state, without signatures or a network. Equal flags give the same last block.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/platform/offheap"
	"nerova.example/ledger/internal/storage/chain"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol"
)

// heapSize is the heap that a node reserves.
const heapSize = 896 << 20

var (
	directory     = flag.String("directory", "", "scratch `directory`, which keeps the genesis state between runs (required)")
	accountCount  = flag.Int("accounts", 10_000_000, "number of balances")
	transferCount = flag.Int("transfers", 10_000, "transfers per block")
	segmentCount  = flag.Int("segments", 4, "segments per block")
	blockCount    = flag.Int("blocks", 40, "number of measured blocks")
	warmUpCount   = flag.Int("warm-up", 300_000, "number of transfers before the measured blocks")
	isUniform     = flag.Bool("uniform", false, "draw accounts uniformly instead of by Zipf's law")
	hasIDs        = flag.Bool("ids", false, "give each transfer a payment ID and a reference; needs -version 6")
	hasHolds      = flag.Bool("holds", false, "replace the transfers by as many reservations and settlements in all; needs -version 6")
	lateCount     = flag.Int("late", 0, "number of last segments that are executed one at a time, after all others together")
	profilePath   = flag.String("cpuprofile", "", "`file` for a CPU profile")
	// The default is frozen, so a kept genesis stays valid and builds can be compared by their last block.
	version = flag.Int("version", 4, "protocol version")
)

func main() {
	if flag.Parse(); *directory == "" || min(*accountCount, *blockCount, *segmentCount, *lateCount+1) < 1 || *transferCount < *segmentCount {
		log.Fatal("-directory is required, counts must be positive, and -transfers must be at least -segments")
	}
	if latestVersion := len(release.NewRegistry().Supported()); *version < 1 || *version > latestVersion {
		log.Fatalf("-version is %d, expected 1 to %d", *version, latestVersion)
	}
	if err := runBenchmark(); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark() (err error) {
	network, err := openNetwork(*directory, *accountCount)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.close()) }()
	reserveHeap()
	for range *warmUpCount / *transferCount {
		if err := new(measurement).commitBlock(network); err != nil {
			return err
		}
	}
	if *profilePath != "" {
		profile, err := os.Create(*profilePath)
		if err := errors.Join(err, pprof.StartCPUProfile(profile)); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	var m measurement
	before := network.store.GetStatistics()
	m.total.measure(func() {
		for index := 0; index < *blockCount && err == nil; index++ {
			err = m.commitBlock(network)
		}
	})
	if err == nil {
		printDiskUsage(before, network.store.GetStatistics())
		m.printReport(network.Head().Hash)
	}
	return err
}

func reserveHeap() {
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(heapSize + heapSize/2)
	buffer := make([]byte, heapSize)
	offheap.AdviseHugePages(buffer)
	offheap.PopulatePages(buffer)
	runtime.GC()
}

// phase accumulates the cost of one step of every block.
type phase struct {
	cpuTime       time.Duration
	allocatedSize uint64
	wallTimes     []time.Duration
}

func readUsage() (cpuTime time.Duration, allocatedSize uint64) {
	var memory runtime.MemStats
	var counters syscall.Rusage
	runtime.ReadMemStats(&memory)
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &counters) // It fails only on invalid arguments.
	return time.Duration(counters.Utime.Nano() + counters.Stime.Nano()), memory.TotalAlloc
}

func (p *phase) measure(work func()) {
	startCPUTime, startSize := readUsage()
	startedAt := time.Now()
	work()
	p.wallTimes = append(p.wallTimes, time.Since(startedAt))
	endCPUTime, endSize := readUsage()
	p.cpuTime, p.allocatedSize = p.cpuTime+endCPUTime-startCPUTime, p.allocatedSize+endSize-startSize
}

type measurement struct{ total, generation, prefetch, early, execution, commit phase }

func (m *measurement) commitBlock(network *network) (err error) {
	var segments []protocol.Transactions
	m.generation.measure(func() {
		for range *segmentCount {
			segments = append(segments, network.generateSegment(*transferCount / *segmentCount))
		}
	})
	m.prefetch.measure(func() {
		for _, segment := range segments {
			network.Prefetch(segment)
		}
	})
	parent := network.Head()
	input := rules.Input{TimeMs: parent.Header.TimeMs + 1000, NextVersion: parent.System.Version, Transactions: slices.Concat(segments...)}
	m.early.measure(func() {
		for start, end := 0, max(1, len(segments)-*lateCount); end < len(segments); start, end = end, end+1 {
			network.ExecuteAhead(parent, input.TimeMs, slices.Concat(segments[start:end]...), start == 0)
		}
	})
	var executed *chain.Executed
	if m.execution.measure(func() { executed, err = network.Execute(parent, input) }); err != nil {
		return err
	} else if executed.Violation != nil {
		return executed.Violation.Cause
	}
	m.commit.measure(func() { err = network.commitBlock(executed) })
	return err
}

func (m *measurement) printReport(lastHash protocol.Hash) {
	count := float64(*blockCount * *transferCount)
	for index, p := range []phase{m.prefetch, m.early, m.execution, m.commit} {
		slices.Sort(p.wallTimes)
		fmt.Printf("%s %.1f ms, %.2f µs, %.0f B; ", []string{"prefetch", "early", "execution", "commit"}[index],
			p.wallTimes[len(p.wallTimes)/2].Seconds()*1e3, p.cpuTime.Seconds()*1e6/count, float64(p.allocatedSize)/count)
	}
	fmt.Printf("total %.2f µs of CPU per transfer; last block %.8s\n", (m.total.cpuTime-m.generation.cpuTime).Seconds()*1e6/count, lastHash)
}

func printDiskUsage(before, after state.Statistics) {
	count := float64(*blockCount * *transferCount)
	fmt.Printf("state per transfer: %.2f pages read, %.2f written in %.2f calls, %.0f B of growth; %d stalled commits\n",
		float64(after.ReadPageCount-before.ReadPageCount)/count, float64(after.WrittenPageCount-before.WrittenPageCount)/count,
		float64(after.WriteCallCount-before.WriteCallCount)/count, float64(after.LiveSize-before.LiveSize)/count, after.StallCount-before.StallCount)
}
