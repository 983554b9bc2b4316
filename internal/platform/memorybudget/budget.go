// Package memorybudget derives the size of the Go heap from the memory limit of the process, and
// tells work that can be refused or skipped when the heap has outgrown it.
package memorybudget

import (
	"io/fs"
	"os"
	"sync"
	"sync/atomic"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"nerova.example/ledger/internal/platform/offheap"
)

const (
	// systemSize is left for the program's text, socket buffers and the page cache of the block log.
	// Without it the kernel evicts the text, and the process all but stops.
	systemSize = 224 << 20
	// minHeapSize holds a node's usual load, which full caches must not make it refuse.
	minHeapSize = 512 << 20
)

var readLimit = sync.OnceValue(func() int64 { return readLowestLimit(os.DirFS("/")) })

func readLowestLimit(root fs.FS) int64 {
	limit := readThrottleLimit(root)
	for _, readSize := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		if size, err := readSize(); err == nil {
			limit = min(limit, size)
		}
	}
	return int64(limit)
}

// ComputeHeapSize returns what the caches outside the heap leave of the cgroup's or the machine's memory.
// The result is at least minHeapSize, unless the limit leaves less even without caches.
func ComputeHeapSize() int64 {
	usableSize := computeUsableSize()
	return max(usableSize-offheap.GetMappedSize(), min(usableSize, minHeapSize))
}

// ComputeCacheSize returns the bytes that caches outside the heap may take without exceeding the memory limit.
func ComputeCacheSize() int64 { return max(computeUsableSize()-minHeapSize, 0) }

func computeUsableSize() int64 { return max(readLimit()-systemSize, readLimit()/2) }

var isExceeded atomic.Bool

// SetExceeded sets the result of IsExceeded.
func SetExceeded(value bool) { isExceeded.Store(value) }

// IsExceeded reports whether the live heap leaves the garbage collector too little of ComputeHeapSize.
func IsExceeded() bool { return isExceeded.Load() }
