package blocklog

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/vfs"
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

// BenchmarkIndex measures a log with 12 million unexpired IDs.
func BenchmarkIndex(b *testing.B) {
	directory, chain := b.TempDir(), newTestChain(b, 0)
	log := openTemporaryLog(b, directory)
	require.NoError(b, log.InstallSnapshot(nil, streamFullWindow(chain)))
	heapSize := measureHeapSize()
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			_, err := Open(vfs.OS, directory, Options{ReadOnly: true})
			require.NoError(b, err)
		}
		b.ReportMetric(heapSize/(peakRate*windowBlockCount), "heap-B/ID")
	})
	measureQueries := func(name string, queries protocol.Transactions, expectedCount int) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				executed, err := log.FindExecuted(queries, log.Height()+1)
				require.NoError(b, err)
				require.Len(b, executed, expectedCount)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(queries)), "ns/ID")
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
