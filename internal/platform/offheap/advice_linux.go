package offheap

import (
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const lowestPriority = 19

// AdviseHugePages asks the kernel to back a page-aligned buffer with huge pages.
func AdviseHugePages(buffer []byte) { _ = unix.Madvise(buffer, unix.MADV_HUGEPAGE) }

// PopulatePages asks the kernel to back a page-aligned buffer with physical memory,
// using only idle CPU time. It changes no byte, so the buffer may be in use.
func PopulatePages(buffer []byte) {
	var worker sync.WaitGroup
	worker.Go(func() {
		runtime.LockOSThread() // The thread and its priority end with the goroutine.
		if thread := unix.Gettid(); thread != unix.Getpid() {
			_ = unix.Setpriority(unix.PRIO_PROCESS, thread, lowestPriority)
		}
		// Each call blocks the mmap calls of other threads, so it must be short.
		for part := range slices.Chunk(buffer, HugePageSize) {
			_ = unix.Madvise(part, unix.MADV_POPULATE_WRITE)
		}
	})
	worker.Wait()
}
