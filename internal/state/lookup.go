package state

import (
	"slices"

	"nerova.example/ledger/internal/parallel"
	"nerova.example/ledger/protocol"
)

const (
	// minKeysPerWorker is the batch size below which a goroutine costs more than it gains.
	minKeysPerWorker = 64
	// readQueueDepth bounds the disk reads that one worker has in flight.
	readQueueDepth = 256
	valueArenaSize = 1024
)

// GetMany is Get for each key. It reads and verifies pages in parallel.
func (v *View) GetMany(keys []protocol.Hash) ([][]byte, error) {
	v.store.pacer.beginBatch()
	defer v.store.pacer.endBatch()
	values := make([][]byte, len(keys))
	if err := v.lookUpKeys(keys, values); err != nil {
		return nil, err
	}
	return values, nil
}

// Prefetch caches the leaves of keys, so that GetMany and Stage find them in
// memory. It ignores errors, which those calls report.
func (v *View) Prefetch(keys []protocol.Hash) { _ = v.lookUpKeys(keys, nil) }

func (v *View) lookUpKeys(keys []protocol.Hash, values [][]byte) error {
	indexes := sortIndexes(len(keys), func(index int32) *protocol.Hash { return &keys[index] })
	return parallel.ForEachRange(len(keys), minKeysPerWorker, func(start, end int) error {
		worker := lookupWorker{pages: &v.store.pages, keys: keys, values: values}
		for batch := range slices.Chunk(indexes[start:end], readQueueDepth) {
			worker.enqueueChildren(v.root, batch)
			if err := worker.drainQueue(); err != nil {
				return err
			}
		}
		return nil
	})
}

// lookupWorker descends breadth-first, so that it has started all the reads of
// one level before it waits for the first.
type lookupWorker struct {
	pages *pageFile
	keys  []protocol.Hash
	// values is nil in a prefetch.
	values [][]byte
	// queue collects the children of level, and missing the nodes of level to read.
	level, queue []lookupTask
	missing      []*pendingNode
	// valueArena holds copies of the values, so that they do not retain whole leaves.
	valueArena []byte
}

// lookupTask is a node and the keys below it.
type lookupTask struct {
	pendingNode
	keyIndexes []int32
}

func (w *lookupWorker) enqueueChildren(s subtree, keyIndexes []int32) {
	switch {
	case len(keyIndexes) == 0:
	case s.isSingleChild():
		w.queue = append(w.queue, lookupTask{w.pages.findPendingNode(s.getFirstChild(), s.position), keyIndexes})
	default:
		halves := s.split()
		left, right := splitByBit(keyIndexes, s.depth, func(index *int32) *protocol.Hash { return &w.keys[*index] })
		w.enqueueChildren(halves[0], left)
		w.enqueueChildren(halves[1], right)
	}
}

func (w *lookupWorker) drainQueue() error {
	for len(w.queue) > 0 {
		w.level, w.queue = w.queue, w.level[:0]
		if err := w.loadLevel(); err != nil {
			return err
		}
		for index := range w.level {
			if task := &w.level[index]; !task.child.isLeaf() {
				w.enqueueChildren(newSubtree(task.contents, task.position), task.keyIndexes)
			} else if w.values != nil {
				w.copyValues(task.contents, task.keyIndexes)
			}
		}
	}
	return nil
}

func (w *lookupWorker) loadLevel() error {
	w.missing = w.missing[:0]
	for index := range w.level {
		if task := &w.level[index]; task.contents == nil {
			w.missing = append(w.missing, &task.pendingNode)
		}
	}
	w.pages.readNodes(w.missing)
	for _, read := range w.missing {
		if read.err != nil {
			return read.err
		}
		w.pages.cacheNode(&read.child.reference, read.position, read.contents)
	}
	return nil
}

func (w *lookupWorker) copyValues(leaf *node, keyIndexes []int32) {
	entries, offset := leaf.getEntries(), 0
	for _, index := range keyIndexes {
		var isFound bool
		if offset, isFound = entries.Search(offset, &w.keys[index]); !isFound {
			continue
		}
		_, value, _ := entries.ReadAt(offset)
		if len(value) > len(w.valueArena) {
			w.valueArena = make([]byte, max(len(value), valueArenaSize))
		}
		size := copy(w.valueArena, value)
		w.values[index], w.valueArena = w.valueArena[:size:size], w.valueArena[size:]
	}
}
