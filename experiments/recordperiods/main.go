//go:build ignore

// Command main compares two places for dated payment records in the state store: beside the key
// of their ID, and under the 16-byte prefixes of two periods. It measures only the keys of the records.
//
//	go run experiments/recordperiods/main.go DIRECTORY
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/internal/storage/state/entryfile"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/record"
	"nerova.example/ledger/protocol/trie"
)

// The records are a third of the balances' bytes, as 134 GB are of 400.
const balanceCount, recordCount, paymentsPerBlock, blockCount = 8_000_000, 1_600_000, 3000, 60

var random = rand.NewChaCha8([32]byte{})

func drawKey() (key protocol.Hash) {
	random.Read(key[:])
	return key
}

func getPeriodKey(key protocol.Hash, period int) protocol.Hash {
	copy(key[16:], key[:16])
	copy(key[:16], fmt.Sprint("dated records ", period, " "))
	return key
}

func check[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func main() {
	for _, hasPeriods := range []bool{false, true, false, true, false, true} {
		measureLayout(filepath.Join(os.Args[1], "state"), hasPeriods)
	}
}

func measureLayout(directory string, hasPeriods bool) {
	defer os.RemoveAll(directory)
	// listKeys returns the keys that a payment reads, of which it writes the last.
	listKeys := func(period int) []protocol.Hash {
		key := drawKey()
		if hasPeriods {
			return []protocol.Hash{key, record.FindStateKey(key), getPeriodKey(key, 1-period), getPeriodKey(key, period)}
		}
		return []protocol.Hash{key, record.FindStateKey(key)}
	}
	var entries []trie.Entry
	balance, stored := make([]byte, 16), slices.Repeat([]byte{1}, 50)
	for range balanceCount {
		entries = append(entries, trie.Entry{Key: drawKey(), Value: balance})
	}
	for index := range recordCount {
		keys := listKeys(index % 2)
		entries = append(entries, trie.Entry{Key: keys[len(keys)-1], Value: stored})
	}
	slices.SortFunc(entries, trie.CompareEntries)
	check(state.Import(vfs.OS, directory, 0, entryfile.IterateSlice(entries)))
	// The cache holds a twentieth of the leaves.
	store := check(state.Open(vfs.OS, directory, state.Options{CacheSize: 32 << 20}))
	defer store.Close()
	store.UpgradeFormat()

	measureBlocks := func(name string, buildBlock func(*state.View, int) ([]protocol.Hash, []trie.Entry)) {
		before, startCPUTime, writeCount := store.GetStatistics(), readCPUTime(), 0
		for block := range blockCount {
			view := store.AcquireView()
			keys, writes := buildBlock(view, block)
			batch := view.NewBatch()
			check(batch.GetMany(keys))
			check(0, store.Commit(check(batch.Stage(writes))))
			view.Release()
			writeCount += len(writes)
		}
		check(0, store.WriteSavepoint())
		after, count := store.GetStatistics(), float64(writeCount)
		fmt.Printf("periods %-5t %s: %.1f µs of CPU, %.2f pages read, %.2f written\n", hasPeriods, name, (readCPUTime()-startCPUTime).Seconds()*1e6/count,
			float64(after.ReadPageCount-before.ReadPageCount)/count, float64(after.WrittenPageCount-before.WrittenPageCount)/count)
	}
	measureBlocks("payment", func(*state.View, int) (keys []protocol.Hash, writes []trie.Entry) {
		for range paymentsPerBlock {
			keys = append(keys, listKeys(0)...)
			writes = append(writes, trie.Entry{Key: keys[len(keys)-1], Value: stored})
		}
		return keys, writes
	})
	view, proofSize := store.AcquireView(), 0
	for _, key := range listKeys(0)[1:] {
		proofSize += len(codec.Encode(check(view.Prove(key))))
	}
	view.Release()
	fmt.Printf("periods %-5t proofs of a status: %d bytes\n", hasPeriods, proofSize)
	if hasPeriods {
		return
	}
	// A sweep finds two fifths of the records expired.
	measureBlocks("deletion, with its scan", func(view *state.View, block int) (keys []protocol.Hash, writes []trie.Entry) {
		for entry, err := range view.Entries(trie.NewPrefix(protocol.Hash{byte(block)}, 8)) {
			if _, isRecord := record.FindLocator(&check(&entry, err).Key); isRecord && entry.Key[8]%5 < 2 {
				keys, writes = append(keys, entry.Key), append(writes, trie.Entry{Key: entry.Key})
			}
		}
		return keys, writes
	})
}
