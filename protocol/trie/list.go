// Package trie defines the state commitment: a binary Merkle trie over 32-byte
// keys whose root depends only on the entries.
//
// A leaf is a maximal subtree that has at most one entry or at most MaxLeafSize
// encoded bytes. Every other subtree is an inner node with two children, which
// the next key bit selects. The package performs no I/O.
package trie

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// KeyBitCount is the length of a key in bits, and so the maximum depth.
	KeyBitCount = 8 * protocol.HashSize
	// MaxLeafSize bounds a leaf of several entries, so that it fits a 4 KiB page.
	MaxLeafSize = 4000
	// MaxValueSize bounds the length of a value.
	MaxValueSize = 512 << 10
	// MaxEntrySize bounds the encoding of one entry, and so of any leaf.
	MaxEntrySize = protocol.HashSize + binary.MaxVarintLen32 + MaxValueSize
)

// Entry is a key and its value. A stored value is never empty; in a write, an
// empty value deletes the key.
type Entry struct {
	Key   protocol.Hash
	Value []byte
}

// CompareEntries orders entries by key.
func CompareEntries(a, b Entry) int { return bytes.Compare(a.Key[:], b.Key[:]) }

// Validate returns an error if the entry cannot be stored.
func (e Entry) Validate() error {
	if len(e.Value) == 0 || len(e.Value) > MaxValueSize {
		return fmt.Errorf("value of key %s has %d bytes, expected 1 to %d", e.Key, len(e.Value), MaxValueSize)
	}
	return nil
}

// ComputeSize returns the length of the entry in a List, or 0 for a deletion.
func (e Entry) ComputeSize() int {
	if len(e.Value) == 0 {
		return 0
	}
	return protocol.HashSize + (bits.Len(uint(len(e.Value)))+6)/7 + len(e.Value)
}

// List is the canonical encoding of entries in increasing key order: for each,
// the key, the length of the value as a minimal unsigned LEB128 integer, and
// the value. Untrusted bytes must pass Validate or a hash comparison before any
// other method is called.
type List []byte

// Append appends entry, whose key must exceed every key in the list.
func (l List) Append(entry Entry) List {
	l = append(l, entry.Key[:]...)
	l = binary.AppendUvarint(l, uint64(len(entry.Value)))
	return append(l, entry.Value...)
}

// ReadAt decodes the entry at offset and returns the offset of the next one.
// The key and the value alias the list.
func (l List) ReadAt(offset int) (key *protocol.Hash, value []byte, nextOffset int) {
	start, end := l.locateValue(offset)
	return (*protocol.Hash)(l[offset:]), l[start:end:end], end
}

func (l List) locateValue(offset int) (start, end int) {
	length, lengthSize := binary.Uvarint(l[offset+protocol.HashSize:])
	start = offset + protocol.HashSize + lengthSize
	return start, start + int(length)
}

// Search returns the offset of the first entry at or after offset whose key is
// not below key, and whether the two keys are equal.
func (l List) Search(offset int, key *protocol.Hash) (entryOffset int, isFound bool) {
	keyHead := binary.BigEndian.Uint64(key[:])
	for offset < len(l) {
		if binary.BigEndian.Uint64(l[offset:]) >= keyHead {
			if order := bytes.Compare(l[offset:offset+protocol.HashSize], key[:]); order >= 0 {
				return offset, order == 0
			}
		}
		// With constant steps for the sizes of balances, the processor predicts the
		// next offset and overlaps the cache misses of successive entries.
		switch l[offset+protocol.HashSize] {
		case 16:
			offset += protocol.HashSize + 1 + 16
		case 32:
			offset += protocol.HashSize + 1 + 32
		default:
			_, offset = l.locateValue(offset)
		}
	}
	return offset, false
}

// FindValue returns the value of key, which aliases the list, or nil.
func (l List) FindValue(key *protocol.Hash) []byte {
	offset, isFound := l.Search(0, key)
	if !isFound {
		return nil
	}
	_, value, _ := l.ReadAt(offset)
	return value
}

// All iterates over the entries, whose values alias the list.
func (l List) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for offset := 0; offset < len(l); {
			key, value, nextOffset := l.ReadAt(offset)
			if !yield(Entry{Key: *key, Value: value}) {
				return
			}
			offset = nextOffset
		}
	}
}

// AppendMerged appends the entries of base with writes applied. The writes must
// be sorted and have unique keys.
func (l List) AppendMerged(base List, writes []Entry) List {
	offset := 0
	for index := range writes {
		write := &writes[index]
		end, isFound := base.Search(offset, &write.Key)
		l, offset = append(l, base[offset:end]...), end
		if isFound {
			_, offset = base.locateValue(offset)
		}
		if len(write.Value) > 0 {
			l = l.Append(*write)
		}
	}
	return append(l, base[offset:]...)
}

// FitsLeaf reports whether a subtree of exactly these entries has no inner node.
func (l List) FitsLeaf() bool {
	if len(l) <= MaxLeafSize {
		return true
	}
	_, end := l.locateValue(0)
	return end == len(l)
}

// Split partitions entries that share their first depth bits by the next bit.
func (l List) Split(depth int) (left, right List) {
	offset := 0
	for offset < len(l) && GetBit((*protocol.Hash)(l[offset:]), depth) == 0 {
		_, offset = l.locateValue(offset)
	}
	return l[:offset:offset], l[offset:]
}

// Partition returns the entries before, under and after prefix.
func (l List) Partition(prefix Prefix) (before, inside, after List) {
	start, _ := l.Search(0, &prefix.Bits)
	end := start
	for end < len(l) && prefix.Contains((*protocol.Hash)(l[end:])) {
		_, end = l.locateValue(end)
	}
	return l[:start:start], l[start:end:end], l[end:]
}

// Validate returns an error unless the list is a canonical encoding.
func (l List) Validate() error {
	reader := codec.NewReader(l)
	var previousKey []byte
	for reader.Len() > 0 {
		key := reader.Fixed(protocol.HashSize)
		if bytes.Compare(previousKey, key) >= 0 {
			reader.Failf("key %x does not exceed the previous key %x", key, previousKey)
		}
		previousKey = key
		remainder := l[len(l)-reader.Len():]
		length, lengthSize := binary.Uvarint(remainder)
		if lengthSize <= 0 || remainder[lengthSize-1] == 0 || length > MaxValueSize {
			reader.Failf("value length of key %x is not a minimal integer from 1 to %d", key, MaxValueSize)
			break
		}
		reader.Fixed(lengthSize + int(length))
	}
	return reader.Finish()
}
