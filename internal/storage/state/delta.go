package state

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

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
//
// In overlayFormat, transferMarker may precede the header. The offset is then that of
// a balance, and the length's top bit selects a debit. Its other bits give the size,
// less one, of the amount that follows. That takes 7 bytes where the other
// operations take 12 to 18, and so halves the writes of leaves.
type leafDelta []byte

const (
	maxDeltaSize        = math.MaxUint8
	operationHeaderSize = 2
	runLengthBitCount   = 4
	maxRunLength        = 1<<runLengthBitCount - 1

	// No header starts with transferMarker, because offsets are below trie.MaxLeafSize.
	transferMarker = 0xff
	debitFlag      = 1 << (runLengthBitCount - 1)
	// A balance is an amount, which the cumulative debits follow once it has been written.
	amountSize  = 16
	balanceSize = 2 * amountSize
)

var errInvalidDelta = errors.New("delta does not apply to the leaf")

// appendWrites appends the operations that apply sorted writes to leaf, and returns
// the size of the result. It fails if an entry shrinks or the leaf overflows, which
// may change the shape of the trie. No write precedes the entry at firstOffset.
func (d leafDelta) appendWrites(leaf trie.List, firstOffset int, writes []trie.Entry, allowsTransfers bool) (_ leafDelta, size int, isEncoded bool) {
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
		if amount, isDebit, isTransfer := findTransfer(previous[min(len(previous), protocol.HashSize+1):], write.Value); isTransfer && allowsTransfers {
			d = d.appendTransfer(start+growth+protocol.HashSize+1, amount, isDebit)
		} else {
			d = d.appendInsertion(end+growth, addedSize).appendDifferences(start+growth, previous, entry)
		}
		growth += addedSize
	}
	return d, len(leaf) + growth, true
}

// findTransfer returns the arguments with which applyTransfer turns the value previous
// into next. It ignores a credit that adds no bytes, because a run of bytes is shorter.
func findTransfer(previous, next []byte) (amount uint64, isDebit, isTransfer bool) {
	if len(next) != balanceSize || len(previous) != amountSize && len(previous) != balanceSize {
		return 0, false, false
	}
	var balance [balanceSize]byte
	copy(balance[:], previous)
	before, after := binary.BigEndian.Uint64(previous[amountSize-8:]), binary.BigEndian.Uint64(next[amountSize-8:])
	amount, isDebit = max(before, after)-min(before, after), after < before
	applyTransfer(balance[:], amount, isDebit)
	return amount, isDebit, balance == [balanceSize]byte(next) && (isDebit || len(previous) == amountSize)
}

// applyTransfer changes only the low 64 bits of both integers.
func applyTransfer(balance []byte, amount uint64, isDebit bool) {
	if isDebit {
		binary.BigEndian.PutUint64(balance[balanceSize-8:], binary.BigEndian.Uint64(balance[balanceSize-8:])+amount)
		amount = -amount
	}
	binary.BigEndian.PutUint64(balance[amountSize-8:], binary.BigEndian.Uint64(balance[amountSize-8:])+amount)
}

func (d leafDelta) appendTransfer(offset int, amount uint64, isDebit bool) leafDelta {
	size := (bits.Len64(amount|1) + 7) / 8
	length := size - 1
	if isDebit {
		length |= debitFlag
	}
	d = append(d, transferMarker).appendHeader(offset, length)
	return binary.BigEndian.AppendUint64(d, amount<<(64-8*size))[:len(d)+size]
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
	for len(d) > 0 {
		var isValid bool
		if leaf, d, isValid = d.applyOperation(leaf); !isValid {
			return nil, errInvalidDelta
		}
	}
	return leaf, nil
}

func (d leafDelta) applyOperation(leaf []byte) (_ []byte, remaining leafDelta, isValid bool) {
	isTransfer := d[0] == transferMarker
	if isTransfer {
		d = d[1:]
	}
	if len(d) <= operationHeaderSize {
		return nil, nil, false
	}
	header, operand := int(binary.BigEndian.Uint16(d)), d[operationHeaderSize:]
	switch offset, length := header>>runLengthBitCount, header&maxRunLength; {
	case isTransfer:
		return operand.applyAmount(leaf, offset, length&^debitFlag+1, length&debitFlag != 0)
	case offset+length > len(leaf) || length > len(operand):
		return nil, nil, false
	case length > 0:
		return leaf, operand[copy(leaf[offset:], operand[:length]):], true
	default:
		leaf, isValid = insertZeros(leaf, offset, int(operand[0]))
		return leaf, operand[1:], isValid
	}
}

// applyAmount applies the first size bytes of d to the balance at offset.
func (d leafDelta) applyAmount(leaf []byte, offset, size int, isDebit bool) (_ []byte, remaining leafDelta, isValid bool) {
	if offset == 0 || offset+amountSize > len(leaf) || size > len(d) {
		return nil, nil, false
	}
	if valueSize := &leaf[offset-1]; *valueSize == amountSize {
		*valueSize = balanceSize
		leaf, _ = insertZeros(leaf, offset+amountSize, amountSize)
	}
	if offset+balanceSize > len(leaf) {
		return nil, nil, false
	}
	var amount [8]byte
	copy(amount[8-size:], d)
	applyTransfer(leaf[offset:], binary.BigEndian.Uint64(amount[:]), isDebit)
	return leaf, d[size:], true
}

// insertZeros returns nil if the result would not fit a leaf or the capacity.
func insertZeros(leaf []byte, offset, count int) (_ []byte, isValid bool) {
	if len(leaf)+count > min(cap(leaf), trie.MaxLeafSize) {
		return nil, false
	}
	leaf = leaf[:len(leaf)+count]
	copy(leaf[offset+count:], leaf[offset:])
	clear(leaf[offset:][:count])
	return leaf, true
}
