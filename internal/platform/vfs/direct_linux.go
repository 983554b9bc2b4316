package vfs

import (
	"fmt"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file uses the kernel's native AIO, because container runtimes refuse io_uring by default.
const (
	aioQueueDepth = 256
	// maxAIOQueueCount bounds the concurrent batches of a process. Further ones wait.
	maxAIOQueueCount = 48
	aioRead          = 0
	aioWrite         = 1
)

// aioControlBlock is struct iocb of linux/aio_abi.h.
type aioControlBlock struct {
	userData, _   uint64
	operation, _  uint16
	descriptor    uint32
	address, size uint64
	offset        int64
	_             [2]uint64
}

// aioEvent is struct io_event of linux/aio_abi.h.
type aioEvent struct {
	userData, _ uint64
	result, _   int64
}

type aioQueue struct {
	context  uintptr
	blocks   [aioQueueDepth]aioControlBlock
	pointers [aioQueueDepth]*aioControlBlock
	events   [aioQueueDepth]aioEvent
}

var (
	runningBatches = make(chan struct{}, maxAIOQueueCount)
	// Queues are set up when none is idle. They last until the process ends, because
	// destroying one waits for the kernel's RCU grace period.
	idleAIOQueues = make(chan *aioQueue, maxAIOQueueCount)
)

func (f *osFile) EnableDirectIO() {
	f.isDirect.Store(f.isDirect.Load() || nil == f.callWithDescriptor(func(descriptor int) error {
		_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_DIRECT)
		return err
	}))
}

// TransferAsynchronously drops errors: the caller repeats the batch with
// synchronous calls, which either succeed or report the cause.
func (f *osFile) TransferAsynchronously(requests []Request, isWrite bool) (isComplete bool) {
	if len(requests) < 2 || !f.isDirect.Load() {
		return false
	}
	runningBatches <- struct{}{}
	defer func() { <-runningBatches }()
	var queue *aioQueue
	select {
	case queue = <-idleAIOQueues:
	default:
		if queue = newAIOQueue(); queue == nil {
			return false
		}
	}
	defer func() { idleAIOQueues <- queue }()
	_ = f.callWithDescriptor(func(descriptor int) error {
		template := aioControlBlock{operation: aioRead, descriptor: uint32(descriptor)}
		if isWrite {
			template.operation = aioWrite
		}
		for batch := range slices.Chunk(requests, aioQueueDepth) {
			if isComplete = queue.waitForEvents(queue.submitRequests(batch, template)) == len(batch); !isComplete {
				break
			}
		}
		return nil
	})
	runtime.KeepAlive(requests)
	return isComplete
}

// newAIOQueue returns nil if the kernel lacks AIO or has reached fs.aio-max-nr.
//
//nolint:gosec // System call arguments.
func newAIOQueue() *aioQueue {
	queue := new(aioQueue)
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, aioQueueDepth, uintptr(unsafe.Pointer(&queue.context)), 0); errno != 0 {
		return nil
	}
	return queue
}

// submitRequests returns how many requests the kernel accepted. Their buffers have
// passed through an interface, so they are on the heap and do not move.
//
//nolint:gosec // System call arguments.
func (q *aioQueue) submitRequests(requests []Request, block aioControlBlock) int {
	for index, request := range requests {
		block.address = uint64(uintptr(unsafe.Pointer(unsafe.SliceData(request.Buffer))))
		block.offset, block.size = request.Offset, uint64(len(request.Buffer))
		block.userData = block.size
		q.blocks[index], q.pointers[index] = block, &q.blocks[index]
	}
	count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(requests)), uintptr(unsafe.Pointer(&q.pointers)))
	if errno != 0 {
		return 0
	}
	return int(count)
}

// waitForEvents returns how many of the pending requests transferred all their bytes.
//
//nolint:gosec // System call arguments.
func (q *aioQueue) waitForEvents(pendingCount int) (completeCount int) {
	for pendingCount > 0 {
		count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context,
			uintptr(pendingCount), uintptr(pendingCount), uintptr(unsafe.Pointer(&q.events)), 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			panic(fmt.Sprintf("vfs: io_getevents with %d requests in flight: %v", pendingCount, errno))
		}
		for _, event := range q.events[:count] {
			if event.result == int64(event.userData) {
				completeCount++
			}
		}
		pendingCount -= int(count)
	}
	return completeCount
}
