package daemon

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/platform/memorybudget"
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
	// With less room than minBudgetGrowthPercent, collections take so much time that the node sheds load.
	minBudgetGrowthPercent = 20
	// coldHeapGrowthPercent applies while growth would touch new pages.
	coldHeapGrowthPercent = 50
	// maxReservedSize is the heap of a node in a burst. The state's caches are outside it.
	maxReservedSize = 896 << 20
	// The runtime clears, and so touches, all of an object if any of its pages was used before.
	reservationObjectSize = 8 << 20
	// limitDecaySize per sample keeps the memory that the next savepoint cycle needs again.
	limitDecaySize     = 100 << 10
	heapSampleInterval = 100 * time.Millisecond
	// extraThreadCount lets the kernel run the event loop and the sockets at once
	// while workers occupy every core; Go's scheduler would make them wait 10 ms.
	extraThreadCount = 2
)

// TuneRuntime adjusts the scheduler, and the garbage collector until ctx ends.
// The environment variables GOMAXPROCS, GOGC and GOMEMLIMIT take precedence, and the node still sheds load.
//
// On a virtual machine the first write to a page can cost 20 µs, several times
// the work done on it. So the heap is touched ahead of the first burst, and is
// kept instead of being returned to the system between bursts.
func TuneRuntime(ctx context.Context, stateDirectory string) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(parallel.WorkerCount() + extraThreadCount)
	}
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		watchHeapBudget(ctx)
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	policy := heapPolicy{collector: rate.Sometimes{Interval: time.Second}}
	for ticks := time.Tick(heapSampleInterval); ctx.Err() == nil; <-ticks {
		policy.updateLimit(min(3*state.GetFileSize(vfs.OS, stateDirectory), maxReservedSize), memorybudget.ComputeHeapSize())
	}
}

// watchHeapBudget sheds load like a heapPolicy until ctx ends, and leaves the collector's settings alone.
func watchHeapBudget(ctx context.Context) {
	collector := rate.Sometimes{Interval: time.Second}
	for ticks := time.Tick(heapSampleInterval); ctx.Err() == nil; <-ticks {
		if memorybudget.IsExceeded() {
			collector.Do(runtime.GC)
		}
		liveSize, _, overheadSize := readHeapSizes()
		memorybudget.SetExceeded(exceedsBudget(liveSize, overheadSize, memorybudget.ComputeHeapSize()))
	}
}

func exceedsBudget(liveSize, overheadSize, budgetSize int64) bool {
	return liveSize*(100+minBudgetGrowthPercent)/100+overheadSize > budgetSize
}

// heapPolicy sets the memory limit of the runtime.
type heapPolicy struct {
	limit, appliedLimit int64
	// reservationSize is that of the objects which keep the allocator out of untouched memory, until
	// that is populated and reservationDone is closed.
	reservationSize int64
	reservationDone chan struct{}
	// lastReservedSize prevents the repetition of a reservation that fits in free memory, and so maps none.
	lastReservedSize int64
	// isOverBudget ends the population early.
	isOverBudget atomic.Bool
	// collector keeps the live size current while refusals leave little to allocate.
	collector rate.Sometimes
}

// updateLimit exceeds budgetSize only by as much as the live heap does.
func (p *heapPolicy) updateLimit(reservedSize, budgetSize int64) {
	if reservedSize = min(reservedSize, budgetSize); memorybudget.IsExceeded() {
		p.collector.Do(runtime.GC)
	}
	select {
	case <-p.reservationDone:
		runtime.GC()
		p.reservationSize, p.reservationDone, p.limit = 0, nil, 0
	default:
	}
	liveSize, totalSize, overheadSize := readHeapSizes()
	if p.reservationSize == 0 && max(totalSize, p.lastReservedSize) < reservedSize*7/8 {
		p.lastReservedSize = reservedSize
		p.startReservation(reservedSize - totalSize)
		runtime.GC()
		liveSize, _, overheadSize = readHeapSizes()
	}
	// Unlike a fixed limit, this one follows the live heap and cannot cause continuous collection.
	if p.reservationSize > 0 {
		growthSize := max(minHeapGrowthSize, (liveSize-p.reservationSize)*coldHeapGrowthPercent/100)
		// The runtime aims a few percent below its limit.
		p.limit = max(p.limit, liveSize+growthSize+overheadSize+p.reservationSize/16)
	} else {
		p.limit = max(reservedSize, computeHeapGoal(liveSize)+overheadSize, p.limit-limitDecaySize)
	}
	p.isOverBudget.Store(p.limit > budgetSize)
	p.limit = min(p.limit, max(budgetSize, liveSize+liveSize/16+overheadSize))
	memorybudget.SetExceeded(exceedsBudget(liveSize-p.reservationSize, overheadSize, budgetSize))
	if max(p.limit, p.appliedLimit)-min(p.limit, p.appliedLimit) > minHeapGrowthSize/4 {
		debug.SetMemoryLimit(p.limit)
		p.appliedLimit = p.limit
	}
}

func (p *heapPolicy) startReservation(size int64) {
	var objects [][]byte
	for ; p.reservationSize < size; p.reservationSize += reservationObjectSize {
		objects = append(objects, make([]byte, reservationObjectSize))
		offheap.AdviseHugePages(objects[len(objects)-1])
	}
	done := make(chan struct{})
	p.reservationDone = done
	go func() {
		defer close(done)
		for _, object := range objects {
			if !p.isOverBudget.Load() {
				offheap.PopulatePages(object)
			}
		}
	}()
}

func readHeapSizes() (liveSize, totalSize, overheadSize int64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	getSize := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	return getSize(0), getSize(1), getSize(1) - getSize(2) - getSize(3) - getSize(4)
}

func computeHeapGoal(liveSize int64) int64 {
	return liveSize + max(minHeapGrowthSize, min(2*liveSize, maxHeapGrowthSize), liveSize*minHeapGrowthPercent/100)
}
