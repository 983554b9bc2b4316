package signer

import (
	"fmt"
	"math"
	"slices"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol/codec"
)

const (
	sectorSize        = 512
	sectorPayloadSize = sectorSize - 8 - checksum.Size
	// minSlotSize keeps the two slots in separate file system blocks.
	minSlotSize = 4096
)

// slotFile stores one value in two slots that are overwritten alternately. Every sector of a slot
// has the write's sequence number and its own checksum. That separates the two causes of an
// unreadable slot: an interrupted write leaves an intact sector of an earlier write, and
// corruption of a completed write does not. See journal/signing-record.md.
type slotFile struct {
	fs   vfs.FS
	path string
	// file is nil before the first write and after a failed one. The slots' contents are then
	// uncertain, so the next write replaces the whole file.
	file     vfs.File
	slotSize int
	sequence uint64
}

// write durably replaces the value.
func (f *slotFile) write(value []byte) error {
	slotSize := computeSlotSize(len(value))
	if f.file == nil || slotSize > f.slotSize {
		return f.replaceFile(value, slotSize)
	}
	f.sequence++
	err := vfs.WriteDurably(f.file, encodeSlot(value, f.sequence, f.slotSize), int64(f.sequence%2)*int64(f.slotSize))
	if err != nil {
		_ = f.close() // The write error is the cause to report.
	}
	return err
}

func (f *slotFile) replaceFile(value []byte, slotSize int) (err error) {
	if err := f.close(); err != nil {
		return err
	}
	f.slotSize, f.sequence = slotSize, 1
	contents := slices.Concat(encodeSlot(value, 0, slotSize), encodeSlot(value, 1, slotSize))
	if err := vfs.WriteFileAtomically(f.fs, f.path, contents); err != nil {
		return err
	}
	f.file, err = f.fs.Open(f.path, vfs.ReadWrite)
	return err
}

func (f *slotFile) close() error {
	file := f.file
	if file == nil {
		return nil
	}
	f.file = nil
	return file.Close()
}

// computeSlotSize leaves the last sector without payload. A write that stops inside a sector then
// either has stored the whole value or has left a later sector intact.
func computeSlotSize(valueSize int) int {
	slotSize := minSlotSize
	for (slotSize/sectorSize-1)*sectorPayloadSize < 4+valueSize {
		slotSize *= 2
	}
	return slotSize
}

func encodeSlot(value []byte, sequence uint64, slotSize int) []byte {
	payload := make(codec.Writer, 0, slotSize/sectorSize*sectorPayloadSize)
	payload.Bytes(value)
	w := make(codec.Writer, 0, slotSize)
	for chunk := range slices.Chunk(payload[:cap(payload)], sectorPayloadSize) {
		start := len(w)
		w.Uint64(sequence)
		w.Fixed(chunk)
		w.Uint32(checksum.Compute(w[start:]))
	}
	return w
}

type decodedSlot struct {
	// value is nil unless all its sectors are intact and belong to the write numbered sequence.
	value    []byte
	sequence uint64
	// minSequence is the lowest sequence number of any intact sector.
	minSequence uint64
}

func decodeSlot(encoded []byte) decodedSlot {
	slot := decodedSlot{minSequence: math.MaxUint64}
	var payload []byte
	for index := range len(encoded) / sectorSize {
		sector, isValid := checksum.Strip(encoded[index*sectorSize:][:sectorSize])
		if !isValid {
			continue
		}
		r := codec.NewReader(sector)
		sequence := r.Uint64()
		slot.minSequence = min(slot.minSequence, sequence)
		if index == 0 {
			slot.sequence = sequence
		}
		if sequence == slot.sequence && len(payload) == index*sectorPayloadSize {
			payload = append(payload, r.Fixed(sectorPayloadSize)...)
		}
	}
	r := codec.NewReader(payload)
	if value := r.Bytes(len(payload)); r.Err() == nil {
		slot.value = value
	}
	return slot
}

// decodeSlotFile returns a value at least as new as the last completed write, or ErrCorrupt.
func decodeSlotFile(contents []byte) ([]byte, error) {
	if len(contents) == 0 || len(contents)%(2*minSlotSize) != 0 {
		return nil, fmt.Errorf("%w: size is %d bytes, expected a positive multiple of %d", ErrCorrupt, len(contents), 2*minSlotSize)
	}
	newest, other := decodeSlot(contents[:len(contents)/2]), decodeSlot(contents[len(contents)/2:])
	if newest.value == nil || (other.value != nil && other.sequence > newest.sequence) {
		newest, other = other, newest
	}
	if newest.value == nil {
		return nil, fmt.Errorf("%w: neither slot is readable", ErrCorrupt)
	}
	if other.minSequence >= newest.sequence {
		return nil, fmt.Errorf("%w: write %d may have completed and is unreadable", ErrCorrupt, newest.sequence+1)
	}
	return newest.value, nil
}
