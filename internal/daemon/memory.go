package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// By default Go lets the heap double between collections. A node's heap is mostly
// the state store's caches, so doubling would waste 8 GB at 400 GB of state.
const (
	heapGrowthSize       = 640 << 20
	minHeapGrowthPercent = 15
	maxHeapGrowthPercent = 100
	heapSampleInterval   = 500 * time.Millisecond
)

// LimitHeapGrowth adjusts the process's garbage collector until ctx ends, so that
// the heap grows by about heapGrowthSize between collections. Unlike a fixed memory
// limit, this cannot cause continuous collection when the state grows. Setting the
// GOGC environment variable disables it.
func LimitHeapGrowth(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for ticks, appliedPercent := time.Tick(heapSampleInterval), maxHeapGrowthPercent; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		metrics.Read(samples)
		if percent := computeHeapGrowthPercent(samples[0].Value.Uint64()); percent != appliedPercent {
			debug.SetGCPercent(percent)
			appliedPercent = percent
		}
	}
}

func computeHeapGrowthPercent(liveSize uint64) int {
	return int(min(max(100*heapGrowthSize/max(liveSize, 1), minHeapGrowthPercent), maxHeapGrowthPercent))
}
