package state

import (
	"context"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/internal/platform/background"
	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

const (
	// warmUpPrefixDepth divides a warm-up into steps that each read the latest view.
	warmUpPrefixDepth = 8
	// A step has only the children of one branch in flight, so a large state runs several, on up to half of the cores.
	warmUpSizePerWorker = 32 << 30
	// coldLeafCount leaves suffice for a block from its prefetch to its commit. Reading a leaf from
	// the page cache again costs less than touching a new frame; see journal/memory-first-touch.md.
	coldLeafCount = 32_768
)

// WarmUpCaches does ahead of the first burst what would slow it down. It backs the leaf
// cache with physical memory, reads the branches that fit, and the leaves if all of them fit, and
// loads the filter of signer sets. The store is usable meanwhile. It ends early after Close or a
// failed read, and must be called at most once.
func (s *Store) WarmUpCaches() {
	liveSize := s.liveSize.Load()
	pageCount, runStep := liveSize/pageSize, background.RunStep
	frameCount := pageCount * 5 / 4 // Leaves split as the state grows.
	if liveSize <= s.options.maxBufferedSize {
		defer s.loadSignersFilter()
		s.pages.leaves.populateFrames(frameCount, coldLeafCount)
	} else { // Every miss reads the disk, so nothing waits for the population.
		runStep = func(step func()) { step() }
		var populator sync.WaitGroup
		defer populator.Wait()
		populator.Go(func() { s.pages.leaves.populateFrames(frameCount, math.MaxInt) })
		s.loadSignersFilter() // The branches take minutes.
	}
	shouldLoadLeaves := pageCount <= s.pages.leaves.getMaxCount()
	steps, ctx := errgroup.WithContext(context.Background())
	steps.SetLimit(max(1, min(int(liveSize/warmUpSizePerWorker), parallel.WorkerCount()/2)))
	for step := 0; step < 1<<warmUpPrefixDepth && ctx.Err() == nil && !s.pages.branches.hasFilledFrames(s.pages.branches.getMaxCount()); step++ {
		steps.Go(func() (err error) {
			runStep(func() {
				err = s.loadPrefix(trie.Prefix{Bits: protocol.Hash{byte(step)}, Depth: warmUpPrefixDepth}, shouldLoadLeaves)
			})
			return err
		})
	}
	_ = steps.Wait() // The read that needs the node reports the error.
}

func (s *Store) loadPrefix(prefix trie.Prefix, shouldLoadLeaves bool) error {
	view, reader := s.AcquireView(), nodeReader{pages: &s.pages}
	defer view.Release()
	defer reader.releaseNodes()
	found, err := reader.findSubtree(view.root, prefix, nil)
	if err != nil {
		return err
	}
	return s.loadSubtree(found, shouldLoadLeaves)
}

func (s *Store) loadSubtree(root subtree, shouldLoadLeaves bool) error {
	var children []pendingNode
	for index := root.start; index < root.end; index++ {
		if shouldLoadLeaves || root.branch.getReference(index).getLevel() > 0 {
			children = append(children, pendingNode{child: root.branch.getChild(index), depth: root.getChildDepth(index)})
		}
	}
	s.pacer.waitForBatches()
	reader := nodeReader{pages: &s.pages}
	defer reader.releaseNodes()
	err := reader.loadNodes(children)
	for index := 0; index < len(children) && err == nil; index++ {
		if loaded := &children[index]; !loaded.child.isLeaf() {
			err = s.loadSubtree(newSubtree(&loaded.node, loaded.depth), shouldLoadLeaves)
		}
	}
	return err
}
