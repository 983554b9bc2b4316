package state

import (
	"encoding/binary"
	"errors"
	"math"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// leafDelta is a sequence of changes to the bytes of a leaf. A transfer changes
// about 8 bytes, so a branch keeps them in its free space instead of having the
// leaf's page rewritten. Deltas compose by concatenation.
//
// An operation starts with an offset of 12 bits and a length of 4 bits, and that
// many bytes to store there follow. With length 0, one byte follows: the number of
// zeros to insert there.
type leafDelta []byte

const (
	maxDeltaSize        = math.MaxUint8
	operationHeaderSize = 2
	runLengthBitCount   = 4
	maxRunLength        = 1<<runLengthBitCount - 1
)

var errInvalidDelta = errors.New("delta does not apply to the leaf")

// appendWrites appends the operations that apply sorted writes to leaf, and returns
// the size of the result. It fails if an entry shrinks or the leaf overflows, which
// may change the shape of the trie. No write precedes the entry at firstOffset.
func (d leafDelta) appendWrites(leaf trie.List, firstOffset int, writes []trie.Entry) (_ leafDelta, size int, isEncoded bool) {
	var buffer [128]byte
	start, end, growth := 0, firstOffset, 0
	for index := range writes {
		write, isFound := &writes[index], false
		if start, isFound = leaf.Search(end, &write.Key); isFound {
			_, _, end = leaf.ReadAt(start)
		} else if end = start; len(write.Value) == 0 {
			continue
		}
		previous, entry := leaf[start:end], trie.List(buffer[:0]).Append(*write)
		addedSize := len(entry) - len(previous)
		if len(write.Value) == 0 || addedSize < 0 || len(leaf)+growth+addedSize > trie.MaxLeafSize {
			return nil, 0, false
		}
		d = d.appendInsertion(end+growth, addedSize).appendDifferences(start+growth, previous, entry)
		growth += addedSize
	}
	return d, len(leaf) + growth, true
}

func (d leafDelta) appendHeader(offset, length int) leafDelta {
	return binary.BigEndian.AppendUint16(d, uint16(offset<<runLengthBitCount|length))
}

func (d leafDelta) appendInsertion(offset, size int) leafDelta {
	for ; size > 0; size -= math.MaxUint8 {
		d = append(d.appendHeader(offset, 0), uint8(min(size, math.MaxUint8)))
	}
	return d
}

// appendDifferences stores the bytes in which entry differs from previous followed
// by zeros. previous is empty or has the same key.
func (d leafDelta) appendDifferences(offset int, previous, entry []byte) leafDelta {
	start, end := 0, 0
	for index := min(len(previous), protocol.HashSize); index < len(entry); index++ {
		var previousByte byte
		if index < len(previous) {
			previousByte = previous[index]
		}
		if entry[index] == previousByte {
			continue
		}
		if end == 0 || index-end > operationHeaderSize || index-start >= maxRunLength {
			d, start = d.appendRun(offset+start, entry[start:end]), index
		}
		end = index + 1
	}
	return d.appendRun(offset+start, entry[start:end])
}

func (d leafDelta) appendRun(offset int, run []byte) leafDelta {
	if len(run) == 0 {
		return d
	}
	return append(d.appendHeader(offset, len(run)), run...)
}

// applyTo changes leaf in place, within its capacity. Either may be corrupt.
func (d leafDelta) applyTo(leaf []byte) ([]byte, error) {
	for len(d) > operationHeaderSize {
		header, operand := int(binary.BigEndian.Uint16(d)), d[operationHeaderSize:]
		offset, length := header>>runLengthBitCount, header&maxRunLength
		if offset+length > len(leaf) || length > len(operand) {
			break
		}
		if length > 0 {
			d = operand[copy(leaf[offset:], operand[:length]):]
			continue
		}
		addedSize := int(operand[0])
		if len(leaf)+addedSize > min(cap(leaf), trie.MaxLeafSize) {
			break
		}
		leaf, d = leaf[:len(leaf)+addedSize], operand[1:]
		copy(leaf[offset+addedSize:], leaf[offset:])
		clear(leaf[offset:][:addedSize])
	}
	if len(d) > 0 {
		return nil, errInvalidDelta
	}
	return leaf, nil
}
