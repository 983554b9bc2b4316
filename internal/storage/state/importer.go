package state

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// maxCorruptSubtreeCount bounds the memory of a repair. Above it, no local
// subtree is kept.
const maxCorruptSubtreeCount = 100_000

// Importer changes a directory into the state with a given root, chunk by chunk.
// It requests only the subtrees whose local hash differs, so the same procedure
// loads a snapshot, resumes after a crash, moves on to a newer root and repairs a
// diverged or corrupt store. It is not safe for concurrent use.
type Importer struct {
	store     *Store
	hasTarget bool
	height    uint64
	root      protocol.Hash
	// missing holds the disjoint subtrees that differ from the target, in key order.
	missing []trie.Prefix
}

// OpenImporter locks the directory, which may be missing, reads every local page
// and discards the corrupt subtrees. From then until Finish, Open returns
// ErrImportIncomplete.
func OpenImporter(fs vfs.FS, directory string, options Options) (*Importer, error) {
	return OpenImporterWithProgress(fs, directory, options, func(float64) error { return nil })
}

// OpenImporterWithProgress is OpenImporter that reports its scan as VerifyWithProgress does.
func OpenImporterWithProgress(fs vfs.FS, directory string, options Options, reportProgress func(fraction float64) error) (*Importer, error) {
	if options.ReadOnly {
		return nil, errReadOnly
	}
	store, err := openForImport(fs, directory, options, func() (*manifest, error) {
		local, err := readManifest(fs, directory)
		if errors.Is(err, ErrNotInitialized) || errors.Is(err, ErrCorrupt) {
			local = &manifest{format: initialFormat, root: emptyChild.reference}
		} else if err != nil {
			return nil, err
		}
		_ = local.loadUsage(fs, directory) // It only selects the I/O mode of the scan that replaces it.
		local.status = statusImportingChunks
		return local, nil
	})
	if err != nil {
		return nil, err
	}
	if err := store.discardCorruptSubtrees(reportProgress); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return &Importer{store: store}, nil
}

func (s *Store) discardCorruptSubtrees(reportProgress func(fraction float64) error) error {
	var corrupt []replacement
	scanned := *s.durable.Load()
	// The next savepoint writes a new image of the usage.
	scanned.pageUsage, scanned.usageFile.imageSize, scanned.discardedBranches = pageUsage{}, 0, map[reference]bool{}
	err := s.pages.scanNodes(s.latest.root, trie.Prefix{}, func(prefix trie.Prefix, r reference, contents *node, err error) error {
		if err == nil || r.isLeaf() {
			visitPages(&r, contents, func(page uint32) { scanned.changeCount(page, 1) })
		} else {
			scanned.discardedBranches[r] = true
		}
		if errors.Is(err, ErrCorrupt) && len(corrupt) < maxCorruptSubtreeCount {
			corrupt = append(corrupt, replacement{prefix: prefix})
			return nil
		} else if err == nil && !r.isLeaf() {
			return reportProgress(computeFractionBefore(prefix))
		}
		return err
	})
	if errors.Is(err, ErrCorrupt) {
		corrupt, scanned.pageUsage, scanned.discardedBranches[scanned.root] = []replacement{{}}, pageUsage{}, true
	} else if err != nil {
		return err
	}
	// This frees the pages below corrupt branches, which nothing can reach.
	s.setDurable(&scanned)
	return s.commitEdit(edit{replacements: corrupt})
}

// SetTarget selects the state to import. The caller must have verified root. A
// later call replaces the target and keeps the subtrees that both states share.
func (i *Importer) SetTarget(height uint64, root protocol.Hash) {
	i.hasTarget, i.height, i.root, i.missing = true, height, root, nil
	if i.store.latest.Root() != root {
		i.missing = []trie.Prefix{{}}
	}
}

// ListMissing returns the first maxCount prefixes to request with View.ReadChunk.
func (i *Importer) ListMissing(maxCount int) []trie.Prefix {
	return slices.Clone(i.missing[:min(maxCount, len(i.missing))])
}

// ListLeaves returns the first maxCount non-empty local leaves under prefix. It reads only branches.
func (i *Importer) ListLeaves(prefix trie.Prefix, maxCount int) ([]trie.KnownLeaf, error) {
	reader := nodeReader{pages: &i.store.pages}
	defer reader.releaseNodes()
	var siblings []protocol.Hash
	found, err := reader.findSubtree(i.store.latest.root, prefix, &siblings)
	if err != nil || len(siblings) < prefix.Depth {
		return nil, err
	}
	var leaves []trie.KnownLeaf
	_, err = reader.visitLeaves(found, prefix, func(leaf subtree, prefix trie.Prefix) bool {
		if hash := leaf.computeHash(); hash != emptyChild.hash {
			leaves = append(leaves, trie.KnownLeaf{Prefix: prefix, Hash: hash})
		}
		return len(leaves) < maxCount
	})
	return leaves, err
}

// IsComplete reports whether the contents equal the target.
func (i *Importer) IsComplete() bool { return i.hasTarget && len(i.missing) == 0 }

// GetProgress returns the fraction of the key space that is known to equal the target.
func (i *Importer) GetProgress() float64 {
	if !i.hasTarget {
		return 0
	}
	progress := 1.0
	for _, prefix := range i.missing {
		progress -= math.Ldexp(1, -prefix.Depth)
	}
	return max(progress, 0)
}

// AddChunk verifies and stores chunk. It ignores a valid chunk that is not missing.
// After an error that matches trie.ErrInvalidProof, the importer is unchanged.
func (i *Importer) AddChunk(chunk *trie.Chunk) error {
	subtrees, err := chunk.VerifyPartial(i.root, nil)
	if err != nil {
		return err
	}
	return i.AddVerifiedChunk(chunk, subtrees)
}

// AddVerifiedChunk is AddChunk for a chunk that the caller has verified against the
// target's root, which it can do on other goroutines. subtrees is the result of
// VerifyPartial, with omitted leaves from ListLeaves.
func (i *Importer) AddVerifiedChunk(chunk *trie.Chunk, subtrees []trie.Subtree) error {
	index := slices.IndexFunc(i.missing, func(prefix trie.Prefix) bool {
		return prefix.Depth <= chunk.Prefix.Depth && prefix.Contains(&chunk.Prefix.Bits)
	})
	if index < 0 {
		return nil
	}
	remaining, err := i.findDifferingSiblings(chunk, i.missing[index].Depth)
	if err != nil {
		return err
	}
	replacements := make([]replacement, len(subtrees))
	for position, changed := range subtrees {
		replacements[position] = replacement{changed.Prefix, changed.Entries}
	}
	if err := i.store.commitEdit(edit{replacements: replacements}); err != nil {
		return err
	}
	i.missing = slices.Replace(i.missing, index, index+1, remaining...)
	return nil
}

func (i *Importer) findDifferingSiblings(chunk *trie.Chunk, minDepth int) ([]trie.Prefix, error) {
	var differing []trie.Prefix
	for depth := minDepth; depth < chunk.Prefix.Depth; depth++ {
		sibling := trie.NewPrefix(chunk.Prefix.Bits, depth).AppendBit(1 - trie.GetBit(&chunk.Prefix.Bits, depth))
		localHash, err := i.store.latest.computePrefixHash(sibling)
		if err != nil {
			return nil, err
		}
		if localHash != chunk.Siblings[depth] {
			differing = append(differing, sibling)
		}
	}
	slices.SortFunc(differing, func(a, b trie.Prefix) int { return bytes.Compare(a.Bits[:], b.Bits[:]) })
	return differing, nil
}

// computePrefixHash returns the hash of a subtree of the entries under prefix,
// also if they are only part of a leaf.
func (v *View) computePrefixHash(prefix trie.Prefix) (protocol.Hash, error) {
	reader := nodeReader{pages: &v.store.pages}
	defer reader.releaseNodes()
	found, err := reader.findSubtree(v.root, prefix, nil)
	if err != nil {
		return protocol.Hash{}, err
	}
	if !found.isLeaf() {
		return found.computeHash(), nil
	}
	leaf, err := reader.loadOnlyChild(found)
	if err != nil {
		return protocol.Hash{}, err
	}
	_, entries, _ := leaf.getEntries().Partition(prefix)
	return trie.ComputeLeafHash(entries), nil
}

// Finish makes the complete state durable and closes the importer.
func (i *Importer) Finish() error {
	if root := i.store.latest.Root(); !i.hasTarget || root != i.root {
		return fmt.Errorf("%w: root is %s, expected %s", ErrImportIncomplete, root, i.root)
	}
	return errors.Join(i.store.finishImport(i.height), i.Close())
}

// Close saves the chunks so far for a later OpenImporter. It does nothing after Finish.
func (i *Importer) Close() error { return i.store.Close() }
