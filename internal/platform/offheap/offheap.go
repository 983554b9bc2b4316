// Package offheap obtains memory that the garbage collector neither scans nor counts.
package offheap

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// HugePageSize is the size of a transparent huge page on amd64.
const HugePageSize = 2 << 20

// Map returns size zero bytes at a page boundary, which are valid until Unmap.
func Map(size int) ([]byte, error) {
	return unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
}

// Unmap frees a result of Map.
func Unmap(buffer []byte) {
	if err := unix.Munmap(buffer); err != nil {
		panic(fmt.Sprintf("offheap: unmap %d bytes: %v", len(buffer), err))
	}
}
