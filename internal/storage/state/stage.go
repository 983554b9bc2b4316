package state

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"nerova.example/ledger/internal/platform/parallel"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// Update is a staged state that is not committed. It stays valid after its view
// is released, and may simply be dropped.
type Update struct {
	base *View
	// previous is the uncommitted view on which the update is staged, or nil.
	previous *View
	root     subtree
	// committed receives the view that Commit publishes.
	committed *atomic.Pointer[View]
	// pageCount and writeCount are what committing adds to the backlog.
	pageCount, writeCount int
	// After the commit, replacedLeaves leave the cache and changedLeaves change in it.
	replacedLeaves []cacheKey
	changedLeaves  []leafChanges
}

// Root returns the state root after the update.
func (u *Update) Root() protocol.Hash { return u.root.computeHash() }

// IsStagedOn reports whether the update can be committed while view is the latest.
func (u *Update) IsStagedOn(view *View) bool {
	return u.base.height == view.height && u.base.root == view.root
}

// View returns the state after the update, on which further writes of the same block can be
// staged. Committing their update commits this one too. The view is not released. It may be used
// only while the committed view below it is acquired.
func (u *Update) View() *View {
	var earlierChanges *changeIndex
	if u.previous != nil {
		earlierChanges = u.previous.stagedChanges
	}
	return &View{store: u.base.store, height: u.base.height, root: u.root, staged: u, stagedChanges: newChangeIndex(earlierChanges, u.changedLeaves)}
}

// NextView returns the state of the next height, as if the update were committed. An update that
// is staged on it can be committed after this one. The view is used like that of View.
func (u *Update) NextView() *View {
	changes := u.indexAllChanges()
	changes.committed = u.committed
	return &View{store: u.base.store, height: u.base.height + 1, root: u.root, stagedChanges: changes}
}

// indexAllChanges omits the changes of earlier heights.
func (u *Update) indexAllChanges() *changeIndex {
	if u.previous == nil {
		return newChangeIndex(nil, u.changedLeaves)
	}
	return newChangeIndex(u.previous.staged.indexAllChanges(), u.changedLeaves)
}

// Stage computes the state after writes, which have unique keys in any order. An
// empty value deletes its key. Stage neither modifies nor retains writes.
func (v *View) Stage(writes []trie.Entry) (*Update, error) { return v.NewBatch().Stage(writes) }

// stageEdit first patches groups, which divide the writes of e.
func (v *View) stageEdit(e edit, groups []editGroup) (*Update, error) {
	if e.isEmpty() {
		return &Update{base: v, root: v.root}, nil
	}
	s := newStager(v, v.store.newSpiller(), parallel.WorkerCount())
	defer s.reader.releaseNodes()
	if err := s.patchGroups(groups); err != nil {
		return nil, err
	}
	result, err := s.stageSubtree(v.root, e)
	if err != nil {
		return nil, err
	}
	root := newRootSubtree(s.buildBranch(result, len(s.stack)))
	if s.packErr != nil {
		return nil, s.packErr
	}
	return &Update{
		base: v, root: root, pageCount: s.pageCount, replacedLeaves: s.replacedLeaves, changedLeaves: s.changedLeaves,
	}, nil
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
	changedLeaves  []leafChanges
}

func newStager(view *View, spiller *spiller, workerCount int) *stager {
	store := view.store
	return &stager{
		packer: packer{
			reader: nodeReader{pages: &store.pages, staged: view.stagedChanges}, maxChildCount: store.options.maxChildCount,
			height: view.height + 1, savepointHeight: store.durable.Load().height, spiller: spiller,
		},
		view:              view,
		backlogBaseHeight: store.backlogBaseHeight.Load(),
		workerCount:       workerCount,
	}
}

// mergeWorker takes over the results and the pinned nodes of a finished stager.
func (s *stager) mergeWorker(worker *stager) {
	s.stack = append(s.stack, worker.stack...)
	s.replacedLeaves = append(s.replacedLeaves, worker.replacedLeaves...)
	s.changedLeaves = append(s.changedLeaves, worker.changedLeaves...)
	s.reader.batches = append(s.reader.batches, worker.reader.batches...)
	s.pageCount += worker.pageCount
	s.packErr = cmp.Or(s.packErr, worker.packErr)
}

// patchGroups fills the patched nodes of each group, and releases its walker.
func (s *stager) patchGroups(groups []editGroup) error {
	workers := make([]*stager, min(len(groups), s.workerCount))
	for index := range workers {
		workers[index] = newStager(s.view, s.spiller, 1)
	}
	err := forEachGroup(groups, func(workerIndex int, group *editGroup) error {
		defer group.releaseWalker()
		err := s.view.walkGroup(group)
		if err == nil {
			workers[workerIndex].patchWalk(group.walker, group.depth, group.patched)
			workers[workerIndex].spillExcessNodes()
		}
		return err
	})
	for _, worker := range workers {
		s.mergeWorker(worker)
	}
	return err
}

func (s *stager) stageSubtree(previous subtree, e edit) (span, error) {
	switch depth := previous.depth; {
	case e.isEmpty():
		return s.pushSubtree(previous), nil
	case len(e.replacements) > 0 && e.replacements[0].prefix.Depth == depth:
		result := s.pushEntries(e.replacements[0].entries, depth, emptyLeaf)
		// Entries are a subtree of the import's target, where they do not merge with their sibling. Testing that would read it.
		result.hasShrunk = len(e.replacements[0].entries) == 0
		return result, nil
	case !previous.isSingleChild():
		return s.stageHalves(previous, e.split(depth))
	case e.patched != nil && e.patched[0] != nil && e.patched[0].depth == depth:
		return s.pushChild(e.patched[0].child, depth), nil
	}
	replaced := previous.getFirstChild()
	loaded, err := s.reader.loadNode(replaced, previous.depth)
	if err != nil {
		return span{}, err
	}
	if s.recordReplacedNode(&replaced); !replaced.isLeaf() {
		result, err := s.stageSubtree(newSubtree(loaded, previous.depth), e)
		result.previousBranch = loaded
		return result, err
	}
	s.scratch = e.appendResult(s.scratch[:0], loaded.getEntries())
	result := s.pushEntries(s.scratch, previous.depth, loaded)
	result.hasShrunk = len(s.scratch) < len(loaded.contents)
	s.spillExcessNodes()
	return result, nil
}

// spillExcessNodes may be called whenever all staged nodes have their hashes.
func (s *stager) spillExcessNodes() {
	s.spiller.addNodes(s.unspilled)
	s.unspilled = s.unspilled[:0]
}

// isInBacklog reports whether the child is dirty and no started savepoint writes it.
func (s *stager) isInBacklog(c *child) bool {
	return c.dirty != nil && c.dirty.height > s.backlogBaseHeight
}

// recordReplacedNode accounts for a node whose page the update does not need.
func (s *stager) recordReplacedNode(replaced *child) {
	if s.isInBacklog(replaced) {
		s.pageCount -= int(replaced.pageCount)
	} else if replaced.isLeaf() {
		s.recordReplacedContents(replaced)
	}
}

// recordReplacedContents keeps a leaf that the update changes from staying cached.
func (s *stager) recordReplacedContents(leaf *child) {
	s.replacedLeaves = append(s.replacedLeaves, leaf.getCacheKey())
	if leaf.dirty != nil && leaf.dirty.node.Load() != nil {
		leaf.dirty.isReplaced.Store(true)
	}
}

func (s *stager) stageHalves(previous subtree, edits [2]edit) (_ span, err error) {
	var left, right span
	var halves [2]subtree
	if halves[0], halves[1] = previous.split(); s.workerCount > 1 && min(len(edits[0].writes), len(edits[1].writes)) >= minKeysPerWorker {
		left, right, err = s.stageHalvesInParallel(halves, edits)
	} else if left, err = s.stageSubtree(halves[0], edits[0]); err == nil {
		right, err = s.stageSubtree(halves[1], edits[1])
	}
	if err != nil {
		return span{}, err
	}
	return s.mergeOrJoin(left, right, previous.depth)
}

// stageHalvesInParallel gives each half an equal share of the workers, which
// balances them because keys are hashes.
func (s *stager) stageHalvesInParallel(halves [2]subtree, edits [2]edit) (left, right span, err error) {
	workerCount := s.workerCount
	s.workerCount = (workerCount + 1) / 2
	var (
		rightStager = newStager(s.view, s.spiller, s.workerCount)
		rightErr    error
		worker      sync.WaitGroup
	)
	worker.Go(func() { right, rightErr = rightStager.stageSubtree(halves[1], edits[1]) })
	left, err = s.stageSubtree(halves[0], edits[0])
	worker.Wait()
	right.start = len(s.stack)
	s.mergeWorker(rightStager)
	s.workerCount = workerCount
	return left, right, cmp.Or(err, rightErr)
}

// mergeOrJoin combines the top two spans. Sibling leaves did not fit one leaf
// before the edit, so they are read only if one of them has shrunk.
func (s *stager) mergeOrJoin(left, right span, depth int) (span, error) {
	children := s.stack[left.start:]
	if hasShrunk := left.hasShrunk || right.hasShrunk; !hasShrunk || len(children) > 2 || max(left.level, right.level) > 0 {
		return s.joinSpans(left, right, depth), nil
	}
	leftLeaf, leftErr := s.reader.loadNode(children[0], depth+1)
	rightLeaf, rightErr := s.reader.loadNode(children[1], depth+1)
	if err := cmp.Or(leftErr, rightErr); err != nil {
		return span{}, err
	}
	entries := slices.Concat(leftLeaf.getEntries(), rightLeaf.getEntries())
	if !entries.FitsLeaf() {
		return s.joinSpans(left, right, depth), nil
	}
	s.stack = s.stack[:left.start]
	merged := s.pushEntries(entries, depth, leftLeaf)
	merged.hasShrunk = true
	return merged, nil
}
