package signer

import (
	"cmp"
	"errors"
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
	minSlotSize  = 4096
	identitySize = 20
)

// slotFile stores one value in two slots that are overwritten alternately. Every sector of a slot
// has the write's sequence number and its own checksum. That separates the two causes of an
// unreadable slot: an interrupted write leaves an intact sector of an earlier write, and
// corruption of a completed write does not. See journal/signing-record.md.
//
// The identity of the file follows the value. Releases 1 to 3 ignore it and do not write it.
type slotFile struct {
	fs   vfs.FS
	path string
	// file is nil before the first write and after a failed one. The slots' contents are then
	// uncertain, so the next write replaces the whole file.
	file     vfs.File
	identity vfs.FileIdentity
	slotSize int
	sequence uint64
}

// read returns the value, the identity that was stored with it, and the origin of the file.
func (f *slotFile) read() (value []byte, stored vfs.FileIdentity, actual vfs.FileOrigin, err error) {
	file, err := f.fs.Open(f.path, vfs.ReadOnly)
	if err != nil {
		return nil, stored, actual, err
	}
	actual, originErr := file.GetOrigin()
	contents, readErr := vfs.ReadFile(f.fs, f.path)
	if err := errors.Join(originErr, readErr, file.Close()); err != nil {
		return nil, stored, actual, err
	}
	if value, stored, err = decodeSlotFile(contents); err != nil {
		err = fmt.Errorf("%s: %w", f.path, err)
	}
	return value, stored, actual, err
}

// write durably replaces the value.
func (f *slotFile) write(value []byte) error {
	slotSize := computeSlotSize(len(value))
	if f.file == nil || slotSize > f.slotSize {
		if err := f.replaceFile(value, slotSize); err != nil {
			return errors.Join(err, f.close())
		}
	}
	f.sequence++
	err := vfs.WriteDurably(f.file, encodeSlot(value, f.identity, f.sequence, f.slotSize), int64(f.sequence%2)*int64(f.slotSize))
	if err != nil {
		_ = f.close() // The write error is the cause to report.
	}
	return err
}

// replaceFile stores value in a new file, whose identity is known only afterwards.
func (f *slotFile) replaceFile(value []byte, slotSize int) (err error) {
	if err := f.close(); err != nil {
		return err
	}
	f.slotSize, f.sequence = slotSize, 1
	contents := slices.Concat(encodeSlot(value, vfs.FileIdentity{}, 0, slotSize), encodeSlot(value, vfs.FileIdentity{}, 1, slotSize))
	if err := vfs.WriteFileAtomically(f.fs, f.path, contents); err != nil {
		return err
	}
	if f.file, err = f.fs.Open(f.path, vfs.ReadWrite); err != nil {
		return err
	}
	origin, err := f.file.GetOrigin()
	f.identity = origin.FileIdentity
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
	for (slotSize/sectorSize-1)*sectorPayloadSize < 4+valueSize+identitySize {
		slotSize *= 2
	}
	return slotSize
}

func encodeSlot(value []byte, identity vfs.FileIdentity, sequence uint64, slotSize int) []byte {
	payload := make(codec.Writer, 0, slotSize/sectorSize*sectorPayloadSize)
	payload.Bytes(value)
	payload.Uint64(identity.Inode)
	payload.Uint64(identity.BirthTimeNs)
	payload.Uint32(identity.Generation)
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
	// identity is zero if it is absent or unreadable.
	identity vfs.FileIdentity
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
	if identity := (vfs.FileIdentity{Inode: r.Uint64(), BirthTimeNs: r.Uint64(), Generation: r.Uint32()}); r.Err() == nil {
		slot.identity = identity
	}
	return slot
}

// decodeSlotFile returns a value at least as new as the last completed write and the identity of
// the file that it was written to, or ErrCorrupt.
func decodeSlotFile(contents []byte) ([]byte, vfs.FileIdentity, error) {
	if len(contents) == 0 || len(contents)%(2*minSlotSize) != 0 {
		return nil, vfs.FileIdentity{}, fmt.Errorf("%w: size is %d bytes, expected a positive multiple of %d", ErrCorrupt, len(contents), 2*minSlotSize)
	}
	newest, other := decodeSlot(contents[:len(contents)/2]), decodeSlot(contents[len(contents)/2:])
	if newest.value == nil || (other.value != nil && other.sequence > newest.sequence) {
		newest, other = other, newest
	}
	if newest.value == nil {
		return nil, vfs.FileIdentity{}, fmt.Errorf("%w: neither slot is readable", ErrCorrupt)
	}
	if other.minSequence >= newest.sequence {
		return nil, vfs.FileIdentity{}, fmt.Errorf("%w: write %d may have completed and is unreadable", ErrCorrupt, newest.sequence+1)
	}
	return newest.value, cmp.Or(newest.identity, other.identity), nil
}
