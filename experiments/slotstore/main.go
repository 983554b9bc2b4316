// Command slotstore measures a lower bound for the cost of a state store with fixed slots.
// journal/slot-store.md compares it with benchmarks/statestore.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"nerova.example/ledger/internal/platform/vfs"
)

func main() {
	directory := flag.String("directory", "", "existing directory for the two files")
	prefixBitCount := flag.Uint("prefix-bits", 22, "binary logarithm of the number of slots, each with about 58 balances")
	transferCount := flag.Int("transfers", 20_000, "transfers per block")
	warmUpCount := flag.Int("warm-up-blocks", 100, "blocks before the measurement")
	blockCount := flag.Int("blocks", 40, "measured blocks")
	flag.Parse()
	store := &slotStore{pages: createFile(*directory, "pages"), journal: createFile(*directory, "journal")}
	err := cmp.Or(store.importSlots(1<<*prefixBitCount), commitBlocks(store, *warmUpCount, *transferCount))
	startTime, start := time.Now(), readUsage()
	if err := cmp.Or(err, commitBlocks(store, *blockCount, *transferCount)); err != nil {
		log.Fatal(err)
	}
	end, totalCount := readUsage(), float64(*blockCount**transferCount)
	fmt.Printf("%.0f transfers/s; per transfer: %.1f µs of CPU, %.1f KiB read, %.1f KiB written\n", totalCount/time.Since(startTime).Seconds(),
		float64(end.Utime.Nano()+end.Stime.Nano()-start.Utime.Nano()-start.Stime.Nano())/1e3/totalCount,
		float64(end.Inblock-start.Inblock)/2/totalCount, float64(end.Oublock-start.Oublock)/2/totalCount)
}

func createFile(directory, name string) vfs.File {
	file, err := vfs.OS.Open(filepath.Join(directory, name), vfs.CreateOrTruncate)
	if err != nil {
		log.Fatal(err)
	}
	vfs.EnableDirectIO(file)
	return file
}

func commitBlocks(store *slotStore, blockCount, transferCount int) (err error) {
	slotIndexes := make([]int, 2*transferCount)
	for ; blockCount > 0 && err == nil; blockCount-- {
		for position := range slotIndexes {
			slotIndexes[position] = rand.IntN(len(store.slots))
		}
		slices.Sort(slotIndexes)
		err = store.commitBlock(slices.Compact(slotIndexes))
	}
	return err
}

func readUsage() (usage syscall.Rusage) {
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on invalid arguments.
	return usage
}
