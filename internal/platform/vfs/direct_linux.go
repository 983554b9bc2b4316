package vfs

import (
	"fmt"
	"runtime"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nerova.example/ledger/internal/platform/parallel"
)

// This file uses the kernel's native AIO, because container runtimes refuse io_uring by default.
const (
	aioQueueDepth = 256
	// maxAIOQueueCount bounds the concurrent batches of a process. Further ones wait.
	maxAIOQueueCount = 176
	aioReadVector    = 7
	aioWriteVector   = 8
	// A polling batch sleeps for minPollInterval, plus 1/pollDivisor of the time that it has waited.
	minPollInterval = 500 * time.Microsecond
	pollDivisor     = 8
)

// aioControlBlock is struct iocb of linux/aio_abi.h.
type aioControlBlock struct {
	userData, _                 uint64
	operation, _                uint16
	descriptor                  uint32
	vectorsAddress, vectorCount uint64
	offset                      int64
	_                           [2]uint64
}

// aioEvent is struct io_event of linux/aio_abi.h.
type aioEvent struct {
	userData, _ uint64
	result, _   int64
}

type aioQueue struct {
	context  uintptr
	blocks   [aioQueueDepth]aioControlBlock
	vectors  [aioQueueDepth]unix.Iovec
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
	defer func() {
		clear(queue.vectors[:])
		idleAIOQueues <- queue
	}()
	_ = f.callWithDescriptor(func(descriptor int) error {
		template := aioControlBlock{operation: aioReadVector, descriptor: uint32(descriptor)}
		if isWrite {
			template.operation = aioWriteVector
		}
		for batch := range slices.Chunk(requests, aioQueueDepth) {
			blockCount := queue.fillBlocks(batch, template)
			if isComplete = queue.waitForEvents(queue.submitBlocks(blockCount)) == blockCount; !isComplete {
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

// fillBlocks uses one control block for each run of consecutive requests. Their buffers
// have passed through an interface, so they are on the heap and do not move.
//
//nolint:gosec // System call arguments.
func (q *aioQueue) fillBlocks(requests []Request, template aioControlBlock) (blockCount int) {
	var block *aioControlBlock
	for index, request := range requests {
		q.vectors[index].Base = unsafe.SliceData(request.Buffer)
		q.vectors[index].SetLen(len(request.Buffer))
		if block == nil || block.offset+int64(block.userData) != request.Offset {
			block = &q.blocks[blockCount]
			*block, q.pointers[blockCount] = template, block
			block.offset, block.vectorsAddress = request.Offset, uint64(uintptr(unsafe.Pointer(&q.vectors[index])))
			blockCount++
		}
		block.vectorCount++
		block.userData += uint64(len(request.Buffer))
	}
	return blockCount
}

// submitBlocks returns how many control blocks the kernel accepted.
//
//nolint:gosec // System call arguments.
func (q *aioQueue) submitBlocks(blockCount int) int {
	count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(blockCount), uintptr(unsafe.Pointer(&q.pointers)))
	if errno != 0 {
		return 0
	}
	return int(count)
}

// waitForEvents returns how many of the pending requests transferred all their bytes.
//
// A goroutine in a blocking system call keeps its processor for up to 20 ms, until the runtime
// notices. With more batches than cores, they would occupy every processor, so they poll instead.
//
//nolint:gosec // System call arguments.
func (q *aioQueue) waitForEvents(pendingCount int) (completeCount int) {
	pendingRequestCount.Add(int64(pendingCount))
	for startedAt := time.Now(); pendingCount > 0; {
		minCount := pendingCount
		if len(runningBatches) > parallel.WorkerCount() {
			minCount = 0
		}
		count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context,
			uintptr(minCount), uintptr(pendingCount), uintptr(unsafe.Pointer(&q.events)), 0, 0)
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
		pendingRequestCount.Add(-int64(count))
		if pendingCount -= int(count); pendingCount > 0 && minCount == 0 {
			time.Sleep(minPollInterval + time.Since(startedAt)/pollDivisor)
		}
	}
	return completeCount
}
