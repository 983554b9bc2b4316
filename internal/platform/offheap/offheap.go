// Package offheap obtains memory that the garbage collector neither scans nor counts.
package offheap

import (
	"fmt"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// HugePageSize is the size of a transparent huge page on amd64.
const HugePageSize = 2 << 20

var mappedSize atomic.Int64

// GetMappedSize returns the bytes between Map and Unmap.
func GetMappedSize() int64 { return mappedSize.Load() }

// Map returns size zero bytes at a page boundary, which are valid until Unmap.
func Map(size int) ([]byte, error) {
	buffer, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	mappedSize.Add(int64(len(buffer)))
	return buffer, err
}

// Unmap frees a result of Map.
func Unmap(buffer []byte) {
	mappedSize.Add(-int64(len(buffer)))
	if err := unix.Munmap(buffer); err != nil {
		panic(fmt.Sprintf("offheap: unmap %d bytes: %v", len(buffer), err))
	}
}
