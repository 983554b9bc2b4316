package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol/codec"
)

// pageUsage counts the uses of each page by one trie. Only a page of overlays has several.
type pageUsage struct {
	livePages pageSet
	// extraCounts holds the counts above one, less one.
	extraCounts map[uint32]uint16
}

func (u *pageUsage) getCount(page uint32) int {
	if !u.livePages.containsPage(page) {
		return 0
	}
	return 1 + int(u.extraCounts[page])
}

func (u *pageUsage) changeCount(page uint32, change int) {
	previousCount := u.getCount(page)
	count := previousCount + change
	if count > 0 {
		u.livePages.addPages(extent{page, 1})
	} else {
		u.livePages.removePages(extent{page, 1})
	}
	if count > 1 {
		if u.extraCounts == nil {
			u.extraCounts = map[uint32]uint16{}
		}
		u.extraCounts[page] = uint16(count - 1)
	} else if previousCount > 1 {
		delete(u.extraCounts, page)
	}
}

// visitPages calls visit for each page of a stored node. A leaf needs no contents.
func visitPages(r *reference, contents *node, visit func(page uint32)) {
	if r.isLeaf() {
		for index := range uint32(r.pageCount) {
			visit(r.page + index)
		}
		return
	}
	layout := contents.getLayout()
	visit(layout.basePage)
	for index := range layout.overlayCount {
		visit(layout.overlays[index].page)
	}
}

// usageChanges is a sequence of page numbers, each with a change of its count.
type usageChanges []byte

const usageChangeSize = 4 + 2

func (c *usageChanges) addChange(page uint32, change int) {
	*c = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(*c, page), uint16(change))
}

func (u *pageUsage) applyChanges(changes usageChanges) {
	for change := range slices.Chunk(changes, usageChangeSize) {
		u.changeCount(binary.BigEndian.Uint32(change), int(int16(binary.BigEndian.Uint16(change[4:]))))
	}
}

// usageFile describes the valid part of one of two alternating files. Each holds an image of
// a pageUsage and the changes of later savepoints, so that a savepoint writes only its own.
type usageFile struct {
	index           uint8
	imageSize, size int64
	checksum        uint32
}

func (f usageFile) getPath(directory string) string {
	return filepath.Join(directory, fmt.Sprint("usage.", f.index))
}

// storeChanges makes usage durable, which results from changes. It leaves the bytes that f describes intact.
func (f usageFile) storeChanges(fs vfs.FS, directory string, usage *pageUsage, changes usageChanges) (usageFile, error) {
	data, mode := []byte(changes), vfs.ReadWrite
	if f.size+int64(len(changes)) >= f.imageSize*3/2 {
		data, mode = usage.encodeImage(), vfs.CreateOrTruncate
		f = usageFile{index: f.index ^ 1, imageSize: int64(len(data))}
	}
	file, err := fs.Open(f.getPath(directory), mode)
	if err != nil {
		return f, err
	}
	for part := range slices.Chunk(data, maxUnsyncedSize) {
		if err = vfs.WriteDurably(file, part, f.size); err != nil {
			break
		}
		f.size, f.checksum = f.size+int64(len(part)), checksum.Extend(f.checksum, part)
	}
	file.Advise(0, 0, vfs.AdviseDontNeed)
	if err = errors.Join(err, file.Close()); err == nil && mode == vfs.CreateOrTruncate {
		err = fs.SyncDirectory(directory)
	}
	return f, err
}

func (u *pageUsage) encodeImage() []byte {
	w := make(codec.Writer, 0, 4+8*len(u.livePages)+usageChangeSize*len(u.extraCounts))
	u.livePages.encodeTo(&w)
	image := usageChanges(w)
	for _, page := range slices.Sorted(maps.Keys(u.extraCounts)) {
		image.addChange(page, int(u.extraCounts[page]))
	}
	return image
}

func (f usageFile) readUsage(fs vfs.FS, directory string) (usage pageUsage, err error) {
	path := f.getPath(directory)
	data, err := vfs.ReadFile(fs, path)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		return usage, fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return usage, err
	}
	if uint64(len(data)) < uint64(f.size) || checksum.Compute(data[:f.size]) != f.checksum {
		return usage, fmt.Errorf("%w: checksum of %s does not match", ErrCorrupt, path)
	}
	r := codec.NewReader(data[:f.size])
	if usage.livePages = readPageSet(r); r.Err() != nil || r.Len()%usageChangeSize != 0 {
		return pageUsage{}, fmt.Errorf("%w: %s ends within a field", ErrCorrupt, path)
	}
	usage.applyChanges(r.Fixed(r.Len()))
	return usage, nil
}
