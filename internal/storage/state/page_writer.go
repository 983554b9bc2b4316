package state

import (
	"cmp"
	"sync"

	"nerova.example/ledger/internal/platform/vfs"
)

const (
	// A batch of writes ends at either limit. It is shallower than a batch of
	// reads, so a saturated disk serves mostly the reads that a vote waits for.
	maxBatchSize       = 1 << 20
	maxBatchWriteCount = 128
	// A savepoint syncs after this many bytes or writes. That keeps the disk's
	// queue short, so the fsync of a vote never waits behind a whole savepoint.
	maxUnsyncedSize       = 8 << 20
	maxUnsyncedWriteCount = 512
	// An urgent savepoint has this many batches in flight, and syncs after that many times
	// the writes. A network volume needs the depth, or commits would wait for it.
	urgentBatchCount = 6
)

// pageWriter batches writes, and coalesces those of consecutive pages.
type pageWriter struct {
	pages *pageFile
	pacer *pacer
	// isAsynchronous lets batches be written while the next one is prepared.
	isAsynchronous bool
	// defersWrites is set if the page cache takes the writes of a background savepoint, so that the disk works only during a sync.
	defersWrites bool
	inFlight     []*startedBatch
	idleBuffers  [][]byte
	// batch divides buffer, which is aligned for direct I/O.
	buffer []byte
	batch  []vfs.Request

	unsyncedSize       int
	unsyncedWriteCount int
}

type startedBatch struct {
	buffer []byte
	result chan error
}

func (w *pageWriter) writePages(r extent, contents []byte, isLeaf bool) error {
	size, offset := int(r.pageCount)*pageSize, int64(r.page)*pageSize
	if len(w.buffer)+size > cap(w.buffer) || len(w.batch) == maxBatchWriteCount {
		if err := w.flushBatch(); err != nil {
			return err
		}
		if w.isAsynchronous && w.buffer == nil {
			w.buffer = vfs.NewAlignedBuffer(maxBatchSize)[:0]
		} else if cap(w.buffer) < maxBatchSize { // Most savepoints of a small state need few pages.
			w.buffer = vfs.NewAlignedBuffer(min(maxBatchSize, 16*max(size, cap(w.buffer))))[:0]
		}
	}
	w.buffer = appendPages(w.buffer, contents, isLeaf)
	if last := len(w.batch) - 1; last >= 0 && w.batch[last].Offset+int64(len(w.batch[last].Buffer)) == offset {
		offset, size, w.batch = w.batch[last].Offset, size+len(w.batch[last].Buffer), w.batch[:last]
	}
	w.batch = append(w.batch, vfs.Request{Buffer: w.buffer[len(w.buffer)-size:], Offset: offset})
	return nil
}

func (w *pageWriter) flushBatch() error {
	if len(w.batch) == 0 {
		return nil
	}
	w.pacer.waitForBatches()
	w.pages.writtenPageCount.Add(uint64(len(w.buffer) / pageSize))
	w.pages.writeCallCount.Add(uint64(len(w.batch)))
	w.unsyncedSize += len(w.buffer)
	w.unsyncedWriteCount += len(w.batch)
	requests := w.batch
	if w.buffer, w.batch = w.buffer[:0], nil; !w.isAsynchronous {
		return vfs.WriteBatch(w.pages.file, requests)
	}
	started := &startedBatch{buffer: w.buffer, result: make(chan error, 1)}
	w.buffer = nil
	if err := w.waitForWrites(w.getMaxBatchCount() - 1); err != nil {
		return err
	}
	w.inFlight = append(w.inFlight, started)
	go func() { started.result <- vfs.WriteBatch(w.pages.file, requests) }()
	if last := len(w.idleBuffers) - 1; last >= 0 {
		w.buffer, w.idleBuffers = w.idleBuffers[last], w.idleBuffers[:last]
	}
	return nil
}

// waitForWrites returns when at most maxCount batches are in flight.
func (w *pageWriter) waitForWrites(maxCount int) (err error) {
	for ; len(w.inFlight) > maxCount; w.inFlight = w.inFlight[1:] {
		err = cmp.Or(err, <-w.inFlight[0].result)
		w.idleBuffers = append(w.idleBuffers, w.inFlight[0].buffer)
	}
	return err
}

func (w *pageWriter) getMaxBatchCount() int {
	if w.isAsynchronous && w.pacer.isUrgent() {
		return urgentBatchCount
	}
	return 1
}

func (w *pageWriter) isSyncDue() bool {
	maxWriteCount := w.getMaxBatchCount() * maxUnsyncedWriteCount
	if w.overlapsSyncs() {
		maxWriteCount = urgentBatchCount * maxUnsyncedWriteCount
	}
	return w.unsyncedSize >= maxUnsyncedSize || w.unsyncedWriteCount >= maxWriteCount
}

// startSync returns a function that waits until the pages written so far are durable. If
// overlapsSyncs, the sync starts in the background, and otherwise in that function.
func (w *pageWriter) startSync() (waitForSync func() error) {
	err := cmp.Or(w.flushBatch(), w.waitForWrites(0))
	if err != nil || w.unsyncedSize == 0 {
		return func() error { return err }
	}
	w.unsyncedSize, w.unsyncedWriteCount = 0, 0
	waitForSync = sync.OnceValue(w.pages.file.Sync)
	if w.overlapsSyncs() {
		go waitForSync() //nolint:errcheck // The caller gets the same result.
	}
	return waitForSync
}

// overlapsSyncs reports whether the next pages are prepared during a sync. Otherwise the processor and the disk take turns.
func (w *pageWriter) overlapsSyncs() bool {
	return w.isAsynchronous && w.pacer.isCatchingUp.Load() || w.defersWrites && w.pacer.isUrgent()
}
