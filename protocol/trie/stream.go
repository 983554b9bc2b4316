package trie

import (
	"fmt"
	"iter"

	"nerova.example/ledger/protocol"
)

// ComputeRoot returns the root of entries, which must be sorted by key, in
// constant memory.
func ComputeRoot(entries iter.Seq2[Entry, error]) (protocol.Hash, error) {
	const batchSize = 64 << 10
	next, stop := iter.Pull2(EncodeBatches(entries, batchSize))
	defer stop()
	return (&lookahead{next: next}).hashSubtree(Prefix{})
}

// EncodeBatches checks that entries are valid and sorted, and yields them in lists
// of about batchSize bytes. Each list overwrites the previous one.
func EncodeBatches(entries iter.Seq2[Entry, error], batchSize int) iter.Seq2[List, error] {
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

// hashSubtree consumes the entries under prefix and returns their hash.
func (l *lookahead) hashSubtree(prefix Prefix) (protocol.Hash, error) {
	leaf, isLeaf, err := l.takeLeaf(prefix)
	if err != nil {
		return protocol.Hash{}, err
	}
	if isLeaf {
		return ComputeLeafHash(leaf), nil
	}
	var children [2]protocol.Hash
	for bit := range children {
		if children[bit], err = l.hashSubtree(prefix.AppendBit(bit)); err != nil {
			return protocol.Hash{}, err
		}
	}
	return ComputeNodeHash(children[0], children[1]), nil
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
