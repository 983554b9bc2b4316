package daemon

import (
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

const lowestPriority = 19

// populatePages backs a page-aligned buffer with physical memory, in huge pages
// where the kernel allows, using only idle CPU time. Each call is only advice.
func populatePages(buffer []byte) {
	var worker sync.WaitGroup
	worker.Go(func() {
		runtime.LockOSThread() // The thread and its priority end with the goroutine.
		if thread := unix.Gettid(); thread != unix.Getpid() {
			_ = unix.Setpriority(unix.PRIO_PROCESS, thread, lowestPriority)
		}
		_ = unix.Madvise(buffer, unix.MADV_HUGEPAGE)
		_ = unix.Madvise(buffer, unix.MADV_POPULATE_WRITE)
	})
	worker.Wait()
}
