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
	minSlotSize = 4096
	bindingSize = 41
)

// slotFile stores one value in two slots that are overwritten alternately. Every sector of a slot
// has the write's sequence number and its own checksum. That separates the two causes of an
// unreadable slot: an interrupted write leaves an intact sector of an earlier write, and
// corruption of a completed write does not. See journal/signing-record.md.
//
// A fileBinding follows the value. Earlier releases ignore the part that they lack, and write zeros.
type slotFile struct {
	fs   vfs.FS
	path string
	// file is nil before the first write and after a failed one. The slots' contents are then
	// uncertain, so the next write replaces the whole file.
	file     vfs.File
	binding  fileBinding
	slotSize int
	sequence uint64
	// shouldPreallocate is set while votes may overwrite the file, and so outdate a backup of it.
	shouldPreallocate bool
}

// read returns the value, the binding that was stored with it, and the origin of the file.
func (f *slotFile) read() (value []byte, stored fileBinding, actual vfs.FileOrigin, err error) {
	if actual, err = readOrigin(f.fs, f.path, vfs.ReadOnly); err != nil {
		return nil, stored, actual, err
	}
	contents, err := vfs.ReadFile(f.fs, f.path)
	if err != nil {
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
	} else if f.binding.hasPreallocation {
		// A defragmentation may free the blocks.
		origin, err := f.file.GetOrigin()
		f.binding.hasPreallocation = err == nil && origin.HasPreallocation
	}
	f.sequence++
	err := vfs.WriteDurably(f.file, encodeSlot(value, f.binding, f.sequence, f.slotSize), int64(f.sequence%2)*int64(f.slotSize))
	if err != nil {
		_ = f.close() // The write error is the cause to report.
	}
	return err
}

// replaceFile stores value in a new file, which is bound before its rename: a copy of an unbound record is not detected.
func (f *slotFile) replaceFile(value []byte, slotSize int) (err error) {
	if err := f.close(); err != nil {
		return err
	}
	f.slotSize, f.sequence, f.binding.hasPreallocation = slotSize, 1, false
	if err := vfs.ReplaceFile(f.fs, f.path, func(file vfs.File) error {
		origin, err := file.GetOrigin()
		if f.binding.record = origin.FileIdentity; err == nil {
			_, err = file.WriteAt(slices.Concat(encodeSlot(value, f.binding, 0, slotSize), encodeSlot(value, f.binding, 1, slotSize)), 0)
		}
		if err == nil && f.shouldPreallocate {
			vfs.Preallocate(file)
		}
		return err
	}); err != nil {
		return err
	}
	if f.file, err = f.fs.Open(f.path, vfs.ReadWrite); err != nil {
		return err
	}
	origin, err := f.file.GetOrigin()
	f.binding.record, f.binding.hasPreallocation = origin.FileIdentity, f.shouldPreallocate && origin.HasPreallocation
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
	for (slotSize/sectorSize-1)*sectorPayloadSize < 4+valueSize+bindingSize {
		slotSize *= 2
	}
	return slotSize
}

func encodeSlot(value []byte, binding fileBinding, sequence uint64, slotSize int) []byte {
	payload := make(codec.Writer, 0, slotSize/sectorSize*sectorPayloadSize)
	payload.Bytes(value)
	for _, identity := range []vfs.FileIdentity{binding.record, binding.stepFile} {
		payload.Uint64(identity.Inode)
		payload.Uint64(identity.BirthTimeNs)
		payload.Uint32(identity.Generation)
	}
	payload.Bool(binding.hasPreallocation)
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
	// binding is zero if it is absent or unreadable.
	binding fileBinding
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
	readIdentity := func() vfs.FileIdentity {
		return vfs.FileIdentity{Inode: r.Uint64(), BirthTimeNs: r.Uint64(), Generation: r.Uint32()}
	}
	if binding := (fileBinding{readIdentity(), readIdentity(), r.Bool()}); r.Err() == nil {
		slot.binding = binding
	}
	return slot
}

// decodeSlotFile returns a value at least as new as the last completed write and its binding, or ErrCorrupt.
func decodeSlotFile(contents []byte) ([]byte, fileBinding, error) {
	if len(contents) == 0 || len(contents)%(2*minSlotSize) != 0 {
		return nil, fileBinding{}, fmt.Errorf("%w: size is %d bytes, expected a positive multiple of %d", ErrCorrupt, len(contents), 2*minSlotSize)
	}
	newest, other := decodeSlot(contents[:len(contents)/2]), decodeSlot(contents[len(contents)/2:])
	if newest.value == nil || (other.value != nil && other.sequence > newest.sequence) {
		newest, other = other, newest
	}
	if newest.value == nil {
		return nil, fileBinding{}, fmt.Errorf("%w: neither slot is readable", ErrCorrupt)
	}
	if other.minSequence >= newest.sequence {
		return nil, fileBinding{}, fmt.Errorf("%w: write %d may have completed and is unreadable", ErrCorrupt, newest.sequence+1)
	}
	return newest.value, cmp.Or(newest.binding, other.binding), nil
}
