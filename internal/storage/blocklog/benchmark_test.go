package blocklog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

const (
	peakRate         = 40_000
	windowBlockCount = protocol.MaxValidityMs / 1000
)

func openTemporaryLog(b *testing.B, directory string) *Log {
	b.Helper()
	log, err := Open(vfs.OS, directory, Options{})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, log.Close()) })
	return log
}

// BenchmarkAppend compares Append with its lower bound: a write and fsync of as many bytes.
func BenchmarkAppend(b *testing.B) {
	for _, transactionCount := range []int{3000, peakRate} {
		var recordSize int
		b.Run(fmt.Sprintf("%d/log", transactionCount), func(b *testing.B) {
			log, chain := openTemporaryLog(b, b.TempDir()), newTestChain(b, 0)
			for b.Loop() {
				b.StopTimer()
				record := chain.addBlock(1000, transactionCount, 999)
				record.Header.NextValidatorsHash = record.Header.ValidatorsHash
				clear(chain.records)
				b.StartTimer()
				require.NoError(b, log.Append(record))
			}
			recordSize = len(log.buffer)
			b.SetBytes(int64(recordSize))
		})
		b.Run(fmt.Sprintf("%d/raw", transactionCount), func(b *testing.B) {
			file, err := vfs.OS.Open(filepath.Join(b.TempDir(), "raw"), vfs.OpenOrCreate)
			require.NoError(b, err)
			data := make([]byte, recordSize)
			b.SetBytes(int64(recordSize))
			for offset := 0; b.Loop(); offset += recordSize {
				require.NoError(b, vfs.WriteDurably(file, data, int64(offset)))
			}
			require.NoError(b, file.Close())
		})
	}
}

// streamFullWindow yields five minutes of results at peakRate, each with the maximum validity.
func streamFullWindow(chain *testChain) func(func(*Record, error) bool) {
	return func(yield func(*Record, error) bool) {
		results := make([]protocol.Result, peakRate)
		for range windowBlockCount {
			record := chain.addBlock(1000, 0, 0)
			record.Header.TransactionCount, record.Results = peakRate, results
			for index := range results {
				binary.BigEndian.PutUint64(results[index].ID[:], chain.timeMs+protocol.MaxValidityMs)
				binary.BigEndian.PutUint64(results[index].ID[8:], rand.Uint64())
			}
			if !yield(record, nil) {
				return
			}
		}
	}
}

func measureHeapSize() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// reportCPUTime starts a measurement that depends less on other processes than elapsed time does.
func reportCPUTime(b *testing.B, idsPerIteration int) (finish func()) {
	b.Helper()
	readCPUTime := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	start := readCPUTime()
	return func() { b.ReportMetric(float64(readCPUTime()-start)/float64(b.N*idsPerIteration), "cpu-ns/ID") }
}

// BenchmarkBucket compares the table of one bucket with built-in maps, from the first insertion
// to the sorted run. See journal/transaction-index.md.
func BenchmarkBucket(b *testing.B) {
	results := newTestChain(b, 0).addBlock(1000, peakRate, 0).Results
	measure := func(name string, build func() (retained any)) {
		b.Run(name, func(b *testing.B) {
			initialSize := measureHeapSize()
			retained := build()
			retainedSize := measureHeapSize() - initialSize
			runtime.KeepAlive(retained)
			defer reportCPUTime(b, peakRate)()
			for b.Loop() {
				build()
			}
			b.ReportMetric(retainedSize/peakRate, "heap-B/ID")
		})
	}
	measure("map-of-ids", func() any {
		locations := map[protocol.TransactionID]uint64{}
		for index := range results {
			locations[results[index].ID] = uint64(index)
		}
		sorted := slices.SortedFunc(maps.Keys(locations), func(a, b protocol.TransactionID) int { return bytes.Compare(a[:], b[:]) })
		require.Len(b, sorted, peakRate)
		return locations
	})
	measure("map-of-hashes", func() any {
		locations := map[uint64]uint64{}
		for index := range results {
			locations[hashID(1, &results[index].ID)] = uint64(index)
		}
		require.Len(b, slices.Sorted(maps.Keys(locations)), peakRate)
		return locations
	})
	measure("table", func() any {
		root := newTable(minTableCapacity, 0)
		for index := range results {
			root.insertEntry(newEntry(hashID(1, &results[index].ID), Location{1, uint32(index)}), defaultRunSize)
		}
		require.Len(b, root.collectEntries(), peakRate)
		return root
	})
}

// BenchmarkIndex measures a log with 12 million unexpired IDs.
func BenchmarkIndex(b *testing.B) {
	directory, chain := b.TempDir(), newTestChain(b, 0)
	log := openTemporaryLog(b, directory)
	require.NoError(b, log.InstallSnapshot(nil, streamFullWindow(chain)))
	heapSize := measureHeapSize()
	b.Run("open", func(b *testing.B) {
		defer reportCPUTime(b, peakRate*windowBlockCount)()
		for b.Loop() {
			_, err := Open(vfs.OS, directory, Options{ReadOnly: true})
			require.NoError(b, err)
		}
		b.ReportMetric(heapSize/(peakRate*windowBlockCount), "heap-B/ID")
	})
	measureQueries := func(name string, queries protocol.Transactions, expectedCount int) {
		b.Run(name, func(b *testing.B) {
			defer reportCPUTime(b, len(queries))()
			for b.Loop() {
				executed, err := log.FindExecuted(queries, log.Height()+1)
				require.NoError(b, err)
				require.Len(b, executed, expectedCount)
			}
		})
	}
	var sameExpiry, anyExpiry protocol.Transactions
	for range peakRate {
		sameExpiry = append(sameExpiry, chain.newTransaction(chain.timeMs+protocol.MaxValidityMs))
	}
	// This many queries touch more slots than the processor's caches hold.
	for range 25 * peakRate {
		anyExpiry = append(anyExpiry, chain.newTransaction(chain.timeMs+rand.Uint64N(protocol.MaxValidityMs)))
	}
	measureQueries("absent/same-expiry", sameExpiry, 0)
	measureQueries("absent/any-expiry", anyExpiry, 0)
	record := chain.addBlock(1000, peakRate, 0)
	require.NoError(b, log.Append(record))
	measureQueries("present/block", record.Transactions, peakRate)
	measureQueries("present/single", record.Transactions[:1], 1)
	require.NoError(b, log.Append(chain.addBlock(1000, peakRate, 0)))
	measureQueries("present/expired", record.Transactions[:1], 1)
}
