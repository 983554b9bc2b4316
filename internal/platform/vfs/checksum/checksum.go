// Package checksum detects accidental corruption of stored bytes with CRC-32C.
package checksum

import (
	"encoding/binary"
	"hash/crc32"
)

// Size is the length of an encoded checksum in bytes.
const Size = 4

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Compute returns the checksum of data.
func Compute(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// Extend returns the checksum of data after the bytes whose checksum is previous.
func Extend(previous uint32, data []byte) uint32 {
	return crc32.Update(previous, castagnoliTable, data)
}

// Append returns data followed by its big-endian checksum.
func Append(data []byte) []byte { return binary.BigEndian.AppendUint32(data, Compute(data)) }

// Strip reverses Append and reports whether the checksum matches. It rejects empty data, whose
// encoding is indistinguishable from unwritten space.
func Strip(encoded []byte) (data []byte, isValid bool) {
	size := len(encoded) - Size
	if size <= 0 || Compute(encoded[:size]) != binary.BigEndian.Uint32(encoded[size:]) {
		return nil, false
	}
	return encoded[:size], true
}
