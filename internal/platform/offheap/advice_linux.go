package offheap

import (
	"slices"

	"golang.org/x/sys/unix"

	"nerova.example/ledger/internal/platform/background"
)

// AdviseHugePages asks the kernel to back a page-aligned buffer with huge pages.
func AdviseHugePages(buffer []byte) { _ = unix.Madvise(buffer, unix.MADV_HUGEPAGE) }

// PopulatePages asks the kernel to back a page-aligned buffer with physical memory,
// as background work. It changes no byte, so the buffer may be in use.
func PopulatePages(buffer []byte) {
	// Each call blocks the mmap calls of other threads, so it must be short.
	for part := range slices.Chunk(buffer, HugePageSize) {
		background.RunStep(func() { _ = unix.Madvise(part, unix.MADV_POPULATE_WRITE) })
	}
}
