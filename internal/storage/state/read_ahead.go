package state

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// The goroutines of these walks compete with the event loop, so only a node that is catching up uses them.
// journal/replay-read-ahead.md has the measurements.
const (
	// A walk waits for its slowest read, which on a network volume takes ten times the mean. So ReadAhead
	// runs many walks, and starts another whenever fewer than maxPendingCount requests are in flight. That
	// serves 160,000 reads a second at a mean of 15 ms. More would only delay the savepoint and the current range.
	readAheadWalkCount  = 24
	maxPendingCount     = 2400
	pendingPollInterval = time.Millisecond
	// After ReadAhead, most walks of a batch still wait for one or two leaves that a commit has changed or evicted.
	catchUpWalkCount = 28
)

// GetReadAheadCapacity returns how many leaves the cache holds between their read and their
// commit. It is zero without direct I/O, where a read costs no more than a second walk.
func (s *Store) GetReadAheadCapacity() int {
	if !s.pages.isDirect.Load() {
		return 0
	}
	return int(s.pages.leaves.getMaxCount())
}

// CountLeafReads estimates the leaves that a lookup of keys reads. A payment record follows a key in the same leaf.
func (s *Store) CountLeafReads(keys []protocol.Hash) (count int) {
	for index := range keys {
		sharesLeaf := index > 0 && sharePrefix(&keys[index-1], &keys[index], 64)
		if !sharesLeaf && !s.signersFilter.excludesKey(&keys[index]) {
			count++
		}
	}
	return count
}

// ReadAhead caches the leaves of keys, while commits continue and without pausing a savepoint.
// It ignores errors, which the read that needs the leaf reports.
func (s *Store) ReadAhead(keys []protocol.Hash) {
	sorted := s.sortPresentKeys(keys)
	entries := make([]trie.Entry, len(sorted))
	for rank, index := range sorted {
		entries[rank].Key = keys[index]
	}
	walks := slices.Collect(slices.Chunk(entries, maxWalkKeyCount))
	_ = runConcurrently(len(walks), readAheadWalkCount, func(walkIndex int) error {
		s.waitForDiskQueue()
		// The cache identifies a leaf by its hash, so an older view would load leaves that a commit has replaced.
		view := s.AcquireView()
		defer view.Release()
		w, err := view.walkPaths(walks[walkIndex])
		if err == nil {
			w.release()
		}
		return err
	})
}

func (s *Store) waitForDiskQueue() {
	s.readAheadMutex.Lock()
	defer s.readAheadMutex.Unlock()
	for vfs.CountPendingRequests() >= maxPendingCount {
		time.Sleep(pendingPollInterval)
	}
}

// countLoadWorkers returns the goroutines of GetMany. More than one for each core lets the cores verify pages during the reads.
func (b *Batch) countLoadWorkers() int {
	const minLargeKeyCount = 40_000
	switch {
	case !b.view.store.pages.isDirect.Load():
		return parallel.WorkerCount()
	case b.IsCatchingUp:
		return max(catchUpWalkCount, parallel.WorkerCount())
	case len(b.entries) >= minLargeKeyCount:
		return 2 * parallel.WorkerCount()
	}
	return parallel.WorkerCount()
}

// runConcurrently calls work for each index below count, on up to workerCount goroutines including
// the caller's. Unlike package parallel, it may use more goroutines than cores, because work waits for the disk.
func runConcurrently(count, workerCount int, work func(index int) error) error {
	var startedCount atomic.Int64
	runWorker := func() (err error) {
		for number := startedCount.Add(1); number <= int64(count) && err == nil; number = startedCount.Add(1) {
			err = work(int(number - 1))
		}
		return err
	}
	var workers errgroup.Group
	for range min(count, workerCount) - 1 {
		workers.Go(runWorker)
	}
	err := runWorker()
	return cmp.Or(err, workers.Wait())
}
