package trie

import (
	"fmt"
	"iter"

	"nerova.example/ledger/protocol"
)

// Builder folds a sorted stream of entries into a value per subtree, bottom-up
// and in key order, in constant memory.
type Builder[T any] struct {
	// BuildLeaf receives each leaf, including empty ones. It must not retain leaf.
	BuildLeaf func(prefix Prefix, leaf List) (T, error)
	// BuildNode receives the results for the children of each inner node.
	BuildNode func(prefix Prefix, left, right T) (T, error)
}

// Build consumes entries and returns the result for the root.
func (b Builder[T]) Build(entries iter.Seq2[Entry, error]) (T, error) {
	next, stop := iter.Pull2(encodeBatches(entries))
	defer stop()
	return b.buildSubtree(&lookahead{next: next}, Prefix{})
}

func (b Builder[T]) buildSubtree(input *lookahead, prefix Prefix) (result T, err error) {
	leaf, isLeaf, err := input.takeLeaf(prefix)
	if err != nil {
		return result, err
	}
	if isLeaf {
		return b.BuildLeaf(prefix, leaf)
	}
	var children [2]T
	for bit := range children {
		if children[bit], err = b.buildSubtree(input, prefix.AppendBit(bit)); err != nil {
			return result, err
		}
	}
	return b.BuildNode(prefix, children[0], children[1])
}

// ComputeRoot returns the root of entries, which must be sorted by key.
func ComputeRoot(entries iter.Seq2[Entry, error]) (protocol.Hash, error) {
	return Builder[protocol.Hash]{
		BuildLeaf: func(_ Prefix, leaf List) (protocol.Hash, error) { return ComputeLeafHash(leaf), nil },
		BuildNode: func(_ Prefix, left, right protocol.Hash) (protocol.Hash, error) {
			return ComputeNodeHash(left, right), nil
		},
	}.Build(entries)
}

// encodeBatches validates entries and yields them in lists that share a buffer.
func encodeBatches(entries iter.Seq2[Entry, error]) iter.Seq2[List, error] {
	const batchSize = 64 << 10
	return func(yield func(List, error) bool) {
		var batch List
		var previous Entry
		for entry, err := range entries {
			if err == nil {
				err = entry.Validate()
			}
			if err == nil && previous.Value != nil && CompareEntries(previous, entry) >= 0 {
				err = fmt.Errorf("key %s follows key %s, expected unique keys in increasing order", entry.Key, previous.Key)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if batch, previous = batch.Append(entry), entry; len(batch) >= batchSize {
				if !yield(batch, nil) {
					return
				}
				batch = batch[:0]
			}
		}
		yield(batch, nil)
	}
}

// lookahead buffers enough of a stream to decide whether a subtree is a leaf.
type lookahead struct {
	next    func() (List, error, bool)
	buffer  List
	pending List // the unconsumed suffix of buffer
}

// takeLeaf consumes the entries under prefix if they form a leaf.
func (l *lookahead) takeLeaf(prefix Prefix) (leaf List, isLeaf bool, err error) {
	size := 0
	for {
		if size == len(l.pending) {
			batch, err, hasBatch := l.next()
			if err != nil {
				return nil, false, err
			}
			if !hasBatch {
				break
			}
			l.buffer = append(append(l.buffer[:0], l.pending...), batch...)
			l.pending = l.buffer
			continue
		}
		key, _, nextOffset := l.pending.ReadAt(size)
		if !prefix.Contains(key) {
			break
		}
		if size = nextOffset; !l.pending[:size].FitsLeaf() {
			return nil, false, nil
		}
	}
	leaf, l.pending = l.pending[:size:size], l.pending[size:]
	return leaf, true, nil
}
