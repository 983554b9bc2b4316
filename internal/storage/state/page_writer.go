package state

import "nerova.example/ledger/internal/platform/vfs"

const (
	// A batch of writes ends at either limit. It is shallower than a batch of
	// reads, so a saturated disk serves mostly the reads that a vote waits for.
	maxBatchSize       = 1 << 20
	maxBatchWriteCount = 128
	// A checkpoint syncs after this many bytes or writes. That keeps the disk's
	// queue short, so the fsync of a vote never waits behind a whole checkpoint.
	maxUnsyncedSize       = 8 << 20
	maxUnsyncedWriteCount = 512
)

// pageWriter batches writes, and coalesces those of consecutive pages.
type pageWriter struct {
	pages *pageFile
	pacer *pacer
	// batch divides buffer, which is aligned for direct I/O.
	buffer []byte
	batch  []vfs.Request

	unsyncedSize       int
	unsyncedWriteCount int
}

func (w *pageWriter) writePages(r extent, contents []byte, isLeaf bool) error {
	size, offset := int(r.pageCount)*pageSize, int64(r.page)*pageSize
	if len(w.buffer)+size > cap(w.buffer) || len(w.batch) == maxBatchWriteCount {
		if err := w.flushBatch(); err != nil {
			return err
		}
		if cap(w.buffer) < maxBatchSize { // Most checkpoints of a small state need few pages.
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
	if err := vfs.WriteBatch(w.pages.file, w.batch); err != nil {
		return err
	}
	w.pages.writtenPageCount.Add(uint64(len(w.buffer) / pageSize))
	w.pages.writeCallCount.Add(uint64(len(w.batch)))
	w.unsyncedSize += len(w.buffer)
	w.unsyncedWriteCount += len(w.batch)
	w.buffer, w.batch = w.buffer[:0], w.batch[:0]
	return nil
}

func (w *pageWriter) isSyncDue() bool {
	return w.unsyncedSize >= maxUnsyncedSize || w.unsyncedWriteCount >= maxUnsyncedWriteCount
}

func (w *pageWriter) syncPages() error {
	if err := w.flushBatch(); err != nil || w.unsyncedSize == 0 {
		return err
	}
	w.unsyncedSize, w.unsyncedWriteCount = 0, 0
	return w.pages.file.Sync()
}
