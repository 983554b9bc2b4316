package daemon

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"nerova.example/ledger/internal/platform/offheap"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/state"
)

// journal/memory-first-touch.md has the measurements behind these values.
const (
	// A small heap may triple between collections, and a large one grows by a percentage.
	minHeapGrowthSize    = 32 << 20
	maxHeapGrowthSize    = 512 << 20
	minHeapGrowthPercent = 15
	// maxReservedSize is the heap of a node in a burst. The state's caches are outside it.
	maxReservedSize = 896 << 20
	reservationStep = 32 << 20
	// limitDecaySize per sample keeps the memory that the next checkpoint cycle needs again.
	limitDecaySize     = 100 << 10
	heapSampleInterval = 100 * time.Millisecond
	// recoveryGCPercent applies until the node is open. Reusing a small heap shortens
	// the replay after a crash by a quarter; see journal/crash-recovery-time.md.
	recoveryGCPercent = 200
	// extraThreadCount lets the kernel run the event loop and the sockets at once
	// while workers occupy every core; Go's scheduler would make them wait 10 ms.
	extraThreadCount = 2
)

// TuneRuntime adjusts the scheduler, and the garbage collector until ctx ends.
// The environment variables GOMAXPROCS, GOGC and GOMEMLIMIT take precedence.
//
// On a virtual machine the first write to a page can cost 20 µs, several times
// the work done on it. So the heap is touched ahead of the first burst, and is
// kept instead of being returned to the system between bursts. That begins once
// opened is closed.
func TuneRuntime(ctx context.Context, stateDirectory string, opened <-chan struct{}) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(parallel.WorkerCount() + extraThreadCount)
	}
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	debug.SetGCPercent(recoveryGCPercent)
	defer debug.SetGCPercent(100)
	select {
	case <-opened:
	case <-ctx.Done():
	}
	debug.SetGCPercent(-1)
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	getSize := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	for ticks, limit, appliedLimit := time.Tick(heapSampleInterval), int64(0), int64(0); ctx.Err() == nil; <-ticks {
		metrics.Read(samples)
		liveSize, totalSize := getSize(0), getSize(1)
		overheadSize := totalSize - getSize(2) - getSize(3) - getSize(4)
		reservedSize := min(3*state.GetFileSize(vfs.OS, stateDirectory), maxReservedSize)
		// Unlike a fixed limit, this one follows the live heap and cannot cause continuous collection.
		limit = max(reservedSize, computeHeapGoal(liveSize)+overheadSize, limit-limitDecaySize)
		if max(limit, appliedLimit)-min(limit, appliedLimit) > minHeapGrowthSize/4 {
			debug.SetMemoryLimit(limit)
			appliedLimit = limit
		}
		if totalSize < reservedSize*7/8 {
			buffer := make([]byte, reservationStep)
			offheap.AdviseHugePages(buffer)
			offheap.PopulatePages(buffer)
		}
	}
}

func computeHeapGoal(liveSize int64) int64 {
	return liveSize + max(minHeapGrowthSize, min(2*liveSize, maxHeapGrowthSize), liveSize*minHeapGrowthPercent/100)
}
