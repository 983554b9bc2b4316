package state

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"nerova.example/ledger/internal/parallel"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// Update is a staged state that is not committed. It stays valid after its view
// is released, and may simply be dropped.
type Update struct {
	base *View
	root subtree
	// pageCount and writeCount are what committing adds to the backlog.
	pageCount, writeCount int
	// replacedLeaves leave the cache at the commit.
	replacedLeaves []cacheKey
}

// Root returns the state root after the update.
func (u *Update) Root() protocol.Hash { return u.root.computeHash() }

// Stage computes the state after writes, which have unique keys in any order. An
// empty value deletes its key. Stage neither modifies nor retains writes.
func (v *View) Stage(writes []trie.Entry) (*Update, error) {
	v.store.pacer.beginBatch()
	defer v.store.pacer.endBatch()
	sorted := make([]trie.Entry, 0, len(writes))
	for _, index := range sortIndexes(len(writes), func(index int32) *protocol.Hash { return &writes[index].Key }) {
		write := &writes[index]
		if len(sorted) > 0 && write.Key == sorted[len(sorted)-1].Key {
			return nil, fmt.Errorf("key %s is written twice", write.Key)
		}
		if len(write.Value) > trie.MaxValueSize {
			return nil, write.Validate()
		}
		sorted = append(sorted, *write)
	}
	return v.stageEdit(edit{writes: sorted})
}

func (v *View) stageEdit(e edit) (*Update, error) {
	if e.isEmpty() {
		return &Update{base: v, root: v.root}, nil
	}
	s := newStager(v, parallel.WorkerCount())
	result, err := s.stageSubtree(v.root, e)
	if err != nil {
		return nil, err
	}
	root := newRootSubtree(s.buildBranch(result, len(s.stack)))
	return &Update{base: v, root: root, pageCount: s.pageCount, writeCount: len(e.writes), replacedLeaves: s.replacedLeaves}, nil
}

// stager applies an edit to the trie, copying the paths that change.
type stager struct {
	packer
	view              *View
	backlogBaseHeight uint64
	// workerCount is the number of goroutines that the current subtree may use.
	workerCount    int
	scratch        trie.List
	replacedLeaves []cacheKey
}

func newStager(view *View, workerCount int) *stager {
	return &stager{
		packer:            packer{height: view.height + 1, maxChildCount: view.store.options.maxChildCount},
		view:              view,
		backlogBaseHeight: view.store.backlogBaseHeight.Load(),
		workerCount:       workerCount,
	}
}

func (s *stager) stageSubtree(previous subtree, e edit) (span, error) {
	switch depth := previous.depth; {
	case e.isEmpty():
		return s.pushSubtree(previous), nil
	case len(e.replacements) > 0 && e.replacements[0].prefix.Depth == depth:
		result := s.pushEntries(e.replacements[0].entries, depth, emptyLeaf)
		result.hasShrunk = true
		return result, nil
	case !previous.isSingleChild():
		return s.stageHalves(previous, e.split(depth))
	}
	contents, err := s.view.store.pages.loadOnlyChild(previous)
	if err != nil {
		return span{}, err
	}
	s.recordReplacedNode(previous.getFirstChild(), previous.position)
	if previous.getFirstChild().level == 1 {
		if result, isPatched := s.patchBranch(contents, previous.position, e); isPatched {
			return result, nil
		}
	}
	if !previous.isLeaf() {
		result, err := s.stageSubtree(newSubtree(contents, previous.position), e)
		result.previousBranch = contents
		return result, err
	}
	s.scratch = e.appendResult(s.scratch[:0], contents.getEntries())
	result := s.pushEntries(s.scratch, previous.depth, contents)
	result.hasShrunk = len(s.scratch) < len(contents.leaf)
	return result, nil
}

func (s *stager) recordReplacedNode(replaced child, at position) {
	if replaced.dirty != nil && replaced.dirty.height > s.backlogBaseHeight {
		s.pageCount -= int(replaced.pageCount)
	} else if replaced.isLeaf() && replaced.resolve() == nil {
		s.replacedLeaves = append(s.replacedLeaves, cacheKey{at.keyHead, replaced.page})
	}
}

func (s *stager) stageHalves(previous subtree, edits [2]edit) (_ span, err error) {
	var left, right span
	if halves := previous.split(); s.workerCount > 1 && min(len(edits[0].writes), len(edits[1].writes)) >= minKeysPerWorker {
		left, right, err = s.stageHalvesInParallel(halves, edits)
	} else if left, err = s.stageSubtree(halves[0], edits[0]); err == nil {
		right, err = s.stageSubtree(halves[1], edits[1])
	}
	if err != nil {
		return span{}, err
	}
	return s.mergeOrJoin(left, right, previous.position)
}

// stageHalvesInParallel gives each half an equal share of the workers, which
// balances them because keys are hashes.
func (s *stager) stageHalvesInParallel(halves [2]subtree, edits [2]edit) (left, right span, err error) {
	workerCount := s.workerCount
	s.workerCount = (workerCount + 1) / 2
	var (
		rightStager = newStager(s.view, s.workerCount)
		rightErr    error
		worker      sync.WaitGroup
	)
	worker.Go(func() { right, rightErr = rightStager.stageSubtree(halves[1], edits[1]) })
	left, err = s.stageSubtree(halves[0], edits[0])
	worker.Wait()
	right.start = len(s.stack)
	s.stack = append(s.stack, rightStager.stack...)
	s.replacedLeaves = append(s.replacedLeaves, rightStager.replacedLeaves...)
	s.pageCount += rightStager.pageCount
	s.workerCount = workerCount
	return left, right, cmp.Or(err, rightErr)
}

// mergeOrJoin combines the top two spans. Sibling leaves did not fit one leaf
// before the edit, so they are read only if one of them has shrunk.
func (s *stager) mergeOrJoin(left, right span, at position) (span, error) {
	children := s.stack[left.start:]
	if hasShrunk := left.hasShrunk || right.hasShrunk; !hasShrunk || len(children) > 2 || max(left.level, right.level) > 0 {
		return s.joinSpans(left, right, at.depth), nil
	}
	leftLeaf, leftErr := s.view.store.pages.loadNode(children[0], at.appendBit(0))
	rightLeaf, rightErr := s.view.store.pages.loadNode(children[1], at.appendBit(1))
	if err := cmp.Or(leftErr, rightErr); err != nil {
		return span{}, err
	}
	entries := slices.Concat(leftLeaf.getEntries(), rightLeaf.getEntries())
	if !entries.FitsLeaf() {
		return s.joinSpans(left, right, at.depth), nil
	}
	s.stack = s.stack[:left.start]
	merged := s.pushEntries(entries, at.depth, leftLeaf)
	merged.hasShrunk = true
	return merged, nil
}
