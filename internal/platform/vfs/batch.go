package vfs

import (
	"sync/atomic"
	"unsafe"
)

// DirectAlignment divides every offset, size and buffer address of direct I/O.
const DirectAlignment = 4096

// Request is one read or write of a batch.
type Request struct {
	Buffer []byte
	Offset int64
	// Err is set by ReadBatch unless it filled Buffer.
	Err error
}

// DirectFile is implemented where the operating system has asynchronous direct I/O.
type DirectFile interface {
	EnableDirectIO()
	// TransferAsynchronously reports whether it completed every request. None is
	// in flight when it returns.
	TransferAsynchronously(requests []Request, isWrite bool) bool
}

var pendingRequestCount atomic.Int64

// CountPendingRequests returns the asynchronous reads and writes of this process that have not been seen to complete.
func CountPendingRequests() int { return int(pendingRequestCount.Load()) }

// cachedFile is implemented where a read can refuse to wait for the disk.
type cachedFile interface {
	// readCached completes the leading requests that the page cache holds, which need no read-ahead hint.
	readCached(requests []Request) (completedCount int)
}

// EnableDirectIO makes file bypass the page cache, if its file system supports
// that. All reads and writes must then follow DirectAlignment. Durability still
// requires Sync.
func EnableDirectIO(file File) {
	if direct, isSupported := file.(DirectFile); isSupported {
		direct.EnableDirectIO()
	}
}

// NewAlignedBuffer returns size zero bytes at a multiple of DirectAlignment.
func NewAlignedBuffer(size int) []byte {
	buffer := make([]byte, size+DirectAlignment)
	padding := -uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % DirectAlignment //nolint:gosec // The address is only inspected.
	return buffer[padding:][:size:size]
}

// ReadBatch has all requests in flight at once, without a thread for each.
func ReadBatch(file File, requests []Request) {
	if direct, isSupported := file.(DirectFile); isSupported && direct.TransferAsynchronously(requests, false) {
		return
	}
	if cached, isSupported := file.(cachedFile); isSupported && len(requests) > 1 {
		requests = requests[cached.readCached(requests):]
	}
	startReadAhead(file, requests)
	for index, request := range requests {
		if size, err := file.ReadAt(request.Buffer, request.Offset); size < len(request.Buffer) {
			requests[index].Err = err
		}
	}
}

// startReadAhead gives one hint for each run of consecutive requests.
func startReadAhead(file File, requests []Request) {
	for index := 0; index < len(requests) && len(requests) > 1; {
		start := requests[index].Offset
		end := start
		for ; index < len(requests) && requests[index].Offset == end; index++ {
			end += int64(len(requests[index].Buffer))
		}
		file.Advise(start, end-start, AdviseWillNeed)
	}
}

// WriteBatch writes requests, which must not overlap, in any order.
func WriteBatch(file File, requests []Request) error {
	if direct, isSupported := file.(DirectFile); isSupported && direct.TransferAsynchronously(requests, true) {
		return nil
	}
	for _, request := range requests {
		if _, err := file.WriteAt(request.Buffer, request.Offset); err != nil {
			return err
		}
	}
	return nil
}
