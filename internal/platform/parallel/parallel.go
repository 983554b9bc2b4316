// Package parallel splits a loop over independent items among the usable cores.
package parallel

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
)

// chunksPerWorker exceeds one so that a descheduled worker delays only a part of its share.
const chunksPerWorker = 4

// workerCount is read at initialization, when GOMAXPROCS still reflects the CPU affinity and the
// container quota. The node raises GOMAXPROCS afterwards so that votes preempt bulk work.
var workerCount = min(runtime.GOMAXPROCS(0), runtime.NumCPU())

// WorkerCount returns the number of usable cores.
func WorkerCount() int { return workerCount }

// ForEachRange calls work on disjoint ranges that cover [0, count), on at most WorkerCount
// goroutines including the caller's. Each range has at least minChunkSize items, unless count is
// smaller. After an error no new range starts. The returned error is that of the lowest failed
// range, so it does not depend on scheduling.
func ForEachRange(count, minChunkSize int, work func(start, end int) error) error {
	if count <= 0 {
		return nil
	}
	chunkCount := min(count/max(minChunkSize, 1), workerCount*chunksPerWorker)
	if chunkCount <= 1 || workerCount == 1 {
		return work(0, count)
	}

	var nextChunk atomic.Int64
	chunkErrors := make([]error, chunkCount)
	runChunks := func() {
		for {
			chunk := int(nextChunk.Add(1)) - 1
			if chunk >= chunkCount {
				return
			}
			if err := work(chunk*count/chunkCount, (chunk+1)*count/chunkCount); err != nil {
				chunkErrors[chunk] = err
				nextChunk.Store(int64(chunkCount))
			}
		}
	}
	var workers sync.WaitGroup
	for range min(workerCount, chunkCount) - 1 {
		workers.Go(runChunks)
	}
	runChunks()
	workers.Wait()
	return cmp.Or(chunkErrors...)
}

// RunTasks calls tasks, concurrently if isConcurrent, with the error handling of ForEachRange.
func RunTasks(isConcurrent bool, tasks ...func() error) error {
	tasksPerRange := len(tasks)
	if isConcurrent {
		tasksPerRange = 1
	}
	return ForEachRange(len(tasks), tasksPerRange, func(start, end int) error {
		for _, runTask := range tasks[start:end] {
			if err := runTask(); err != nil {
				return err
			}
		}
		return nil
	})
}
