// Package sha256batch computes the SHA-256 hashes of many messages at once: in 16 lanes
// with AVX-512, in pairs with only the SHA extensions, and otherwise with crypto/sha256. Every
// hash input is one prefix byte followed by a message. journal/vector-hashing.md has the measurements.
package sha256batch

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"unsafe"
)

const (
	laneCount = 16
	// Above maxShortLength, the fixed cost of a call of crypto/sha256 is below a tenth of its time.
	maxShortLength = 1024
	// Grouping fewer than minGroupedCount messages costs more than it saves.
	minGroupedCount = 4
	// maxLaneLength bounds a kernel call, which cannot be preempted, at about 1 ms.
	maxLaneLength = 256 << 10
	// Messages share a kernel call with others of their size class: those with the same
	// number of blocks up to exactClassCount, and above it with less than twice as many.
	exactClassCount = 8
	classCount      = 18
)

// The lanes are faster than single hashes if on average minUsedLaneCount of them hold a message.
var minUsedLaneCount = func() int {
	if hasSHAExtensions {
		return 9
	}
	return 3
}()

// usesVectors and usesSHAExtensions are set if the processor has the instructions and passes the self-test.
var usesVectors, usesSHAExtensions = hasAVX512, hasSHAExtensions

func init() {
	if !passesSelfTest() {
		DisableVectors()
	}
}

// UsesVectors reports whether batches are hashed with this package's kernels.
func UsesVectors() bool { return usesVectors || usesSHAExtensions }

// DisableVectors makes the package use only crypto/sha256. It must not run concurrently with hashing.
func DisableVectors() { usesVectors, usesSHAExtensions = false, false }

// HashMessage returns the hash of one message.
func HashMessage(prefix byte, message []byte) (digest [sha256.Size]byte) {
	const paddedSize = 2 * sha256.BlockSize
	switch {
	case usesSHAExtensions && usesVectors && len(message) > 0 && len(message) <= maxShortLength:
		hashShort(&digest, &message[0], len(message), prefix)
	case usesSHAExtensions && countBlocks(len(message))*sha256.BlockSize <= paddedSize:
		var padded [paddedSize]byte
		hashPaddedPair(&digest, &digest, &padded[0], &padded[0], padMessage(padded[:], prefix, message))
	default:
		return hashWithLibrary(prefix, message)
	}
	return digest
}

// padMessage writes the padded hash input to the start of buffer.
func padMessage(buffer []byte, prefix byte, message []byte) (blockCount int) {
	blockCount = countBlocks(len(message))
	padded := buffer[:blockCount*sha256.BlockSize]
	*(*[sha256.BlockSize]byte)(padded[len(padded)-sha256.BlockSize:]) = [sha256.BlockSize]byte{}
	binary.LittleEndian.PutUint64(padded[1+len(message):], 0x80)
	binary.BigEndian.PutUint64(padded[len(padded)-8:], 8*uint64(1+len(message)))
	padded[0] = prefix
	copy(padded[1:], message)
	return blockCount
}

// hashPairs hashes the messages at indexes, two at a time where neighbors have the same number of blocks.
func hashPairs[Digest ~[sha256.Size]byte](prefix byte, messages [][]byte, digests []Digest, indexes []int32) {
	var first, second [maxShortLength + 2*sha256.BlockSize]byte
	for ; len(indexes) > 0; indexes = indexes[1:] {
		message := messages[indexes[0]]
		if !usesSHAExtensions || len(indexes) == 1 || len(message) > maxShortLength || countBlocks(len(message)) != countBlocks(len(messages[indexes[1]])) {
			digests[indexes[0]] = HashMessage(prefix, message)
			continue
		}
		padMessage(first[:], prefix, message)
		blockCount := padMessage(second[:], prefix, messages[indexes[1]])
		hashPaddedPair((*[sha256.Size]byte)(digests[indexes[0]][:]), (*[sha256.Size]byte)(digests[indexes[1]][:]), &first[0], &second[0], blockCount)
		indexes = indexes[1:]
	}
}

func hashWithLibrary(prefix byte, message []byte) (digest [sha256.Size]byte) {
	// Short inputs dominate, and a single call hashes them fastest.
	var buffer [184]byte
	if len(message) < len(buffer) {
		buffer[0] = prefix
		return sha256.Sum256(buffer[:1+copy(buffer[1:], message)])
	}
	hasher := sha256.New()
	hasher.Write([]byte{prefix})
	hasher.Write(message)
	hasher.Sum(digest[:0])
	return digest
}

// HashMessages sets digests[i] to the hash of messages[i].
func HashMessages[Digest ~[sha256.Size]byte](prefix byte, messages [][]byte, digests []Digest) {
	if !UsesVectors() || len(messages) < minGroupedCount {
		for index, message := range messages {
			digests[index] = HashMessage(prefix, message)
		}
		return
	}
	var classes [classCount]struct {
		count   int32
		indexes [laneCount]int32
	}
	for index, message := range messages {
		if len(message) > maxLaneLength {
			digests[index] = HashMessage(prefix, message)
			continue
		}
		class := &classes[selectClass(len(message))]
		class.indexes[class.count] = int32(index)
		if class.count++; class.count == laneCount {
			hashGroup(prefix, messages, digests, class.indexes[:])
			class.count = 0
		}
	}
	// In descending order, the call with unused lanes gets the shortest messages.
	remaining := make([]int32, 0, classCount*laneCount)
	for index := classCount - 1; index >= 0; index-- {
		remaining = append(remaining, classes[index].indexes[:classes[index].count]...)
	}
	for start := 0; start < len(remaining); start += laneCount {
		hashGroup(prefix, messages, digests, remaining[start:min(start+laneCount, len(remaining))])
	}
}

// HashFixed is HashMessages for len(digests) messages of equal length that fill data.
// digests may start at the address of data if a message is at least as long as a digest.
func HashFixed[Digest ~[sha256.Size]byte](prefix byte, data []byte, digests []Digest) {
	length := len(data) / max(len(digests), 1)
	if length*len(digests) != len(data) {
		panic(fmt.Sprintf("data has %d bytes, expected a multiple of the digest count %d", len(data), len(digests)))
	}
	var messages [laneCount][]byte
	for start := 0; start < len(digests); start += laneCount {
		count := min(laneCount, len(digests)-start)
		for lane := range count {
			messages[lane] = data[(start+lane)*length:][:length]
		}
		hashGroup(prefix, messages[:], digests[start:], laneIndexes[:count])
	}
}

var laneIndexes = [laneCount]int32{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}

// countBlocks includes the prefix and at least 9 bytes of padding.
func countBlocks(messageLength int) int { return int(uint(messageLength+9)/sha256.BlockSize) + 1 }

func selectClass(messageLength int) int {
	blockCount := countBlocks(messageLength)
	if blockCount <= exactClassCount {
		return blockCount - 1
	}
	return exactClassCount - 1 + bits.Len(uint(blockCount/exactClassCount))
}

// hashGroup hashes the messages at up to laneCount indexes.
func hashGroup[Digest ~[sha256.Size]byte](prefix byte, messages [][]byte, digests []Digest, indexes []int32) {
	var outputs [laneCount]*[sha256.Size]byte
	var inputs [laneCount]*byte
	var lengths [laneCount]int32
	totalBlockCount, maxLength := 0, 0
	for lane, index := range indexes {
		message := messages[index]
		outputs[lane], inputs[lane], lengths[lane] = (*[sha256.Size]byte)(digests[index][:]), unsafe.SliceData(message), int32(len(message))
		totalBlockCount, maxLength = totalBlockCount+countBlocks(len(message)), max(maxLength, len(message))
	}
	if !usesVectors || maxLength > maxLaneLength || totalBlockCount < minUsedLaneCount*countBlocks(maxLength) {
		hashPairs(prefix, messages, digests, indexes)
		return
	}
	var unusedDigest [sha256.Size]byte
	for lane := len(indexes); lane < laneCount; lane++ {
		outputs[lane], inputs[lane] = &unusedDigest, inputs[0]
	}
	hashLanes(&outputs, &inputs, &lengths, prefix, countBlocks(maxLength))
}

// passesSelfTest compares the kernels with crypto/sha256 on both sides of each padding boundary.
func passesSelfTest() bool {
	var data [256]byte
	for index := range data {
		data[index] = byte(index)
	}
	var messages [laneCount][]byte
	for lane, length := range [laneCount]int{0, 1, 32, 54, 55, 62, 63, 64, 118, 119, 126, 127, 128, 141, 182, 183} {
		messages[lane] = data[lane:][:length]
	}
	var digests [laneCount][sha256.Size]byte
	hashGroup(0xa5, messages[:], digests[:], laneIndexes[:])
	return slices.EqualFunc(messages[:], digests[:], func(message []byte, digest [sha256.Size]byte) bool {
		return hashWithLibrary(0xa5, message) == digest && HashMessage(0xa5, message) == digest
	})
}
