package state

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol/codec"
)

const (
	manifestFileName = "manifest"
	pageFileName     = "pages"

	// initialFormat is the format of a new store, which releases 1 to 4 also open.
	initialFormat = 2
	// overlayFormat adds branch overlays, transfer operations in deltas, and the usage files.
	overlayFormat = 3
)

// contentStatus tells whether a savepoint is the state of a height.
type contentStatus uint8

const (
	statusComplete contentStatus = iota
	statusImportingEntries
	statusImportingChunks
)

// manifest describes a savepoint. Replacing the manifest file is the only step
// that changes what Open finds.
type manifest struct {
	format           uint32
	status           contentStatus
	height           uint64
	root             reference
	allocationCursor uint32
	// pageUsage covers the pages reachable from root, so that Open scans nothing. In
	// overlayFormat it is stored in usageFile. The next manifest takes over extraCounts.
	pageUsage
	usageFile usageFile
	// discardedBranches are corrupt, so pageUsage has neither their pages nor those below.
	discardedBranches map[reference]bool
}

func (m *manifest) encode() []byte {
	var w codec.Writer
	w.Uint32(m.format)
	w.Uint8(uint8(m.status))
	w.Uint64(m.height)
	var root encodedReference
	root.encode(&m.root)
	w.Fixed(root[:])
	w.Uint32(m.allocationCursor)
	if m.format == initialFormat {
		w = slices.Grow(w, 8*len(m.livePages)+8)
		m.livePages.encodeTo(&w)
	} else {
		w.Uint8(m.usageFile.index)
		w.Uint64(uint64(m.usageFile.imageSize))
		w.Uint64(uint64(m.usageFile.size))
		w.Uint32(m.usageFile.checksum)
	}
	return checksum.Append(w)
}

func decodeManifest(encoded []byte) (*manifest, error) {
	contents, isValid := checksum.Strip(encoded)
	if !isValid {
		return nil, fmt.Errorf("%w: checksum does not match", ErrCorrupt)
	}
	r := codec.NewReader(contents)
	format := r.Uint32()
	if format != initialFormat && format != overlayFormat {
		return nil, fmt.Errorf("format version is %d, but this release reads versions %d and %d", format, initialFormat, overlayFormat)
	}
	decoded := &manifest{
		format:           format,
		status:           contentStatus(r.Uint8()),
		height:           r.Uint64(),
		root:             readReference(r),
		allocationCursor: r.Uint32(),
	}
	if format == initialFormat {
		decoded.livePages = readPageSet(r)
	} else {
		decoded.usageFile = usageFile{r.Uint8(), int64(r.Uint64()), int64(r.Uint64()), r.Uint32()}
	}
	if decoded.status > statusImportingChunks {
		r.Failf("unknown status %d", decoded.status)
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return decoded, nil
}

func readReference(r *codec.Reader) reference {
	var encoded encodedReference
	r.Fill(encoded[:])
	return encoded.decode()
}

// readManifest returns the last savepoint. An interrupted Import counts as none.
func readManifest(fs vfs.FS, directory string) (*manifest, error) {
	path := filepath.Join(directory, manifestFileName)
	encoded, err := vfs.ReadFile(fs, path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, ErrNotInitialized
	}
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return nil, err
	}
	decoded, err := decodeManifest(encoded)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if decoded.status == statusImportingEntries {
		return nil, ErrNotInitialized
	}
	return decoded, nil
}

// loadUsage completes a result of readManifest.
func (m *manifest) loadUsage(fs vfs.FS, directory string) (err error) {
	if m.format == overlayFormat {
		m.pageUsage, err = m.usageFile.readUsage(fs, directory)
	}
	return err
}

func writeManifest(fs vfs.FS, directory string, m *manifest) error {
	return vfs.WriteFileAtomically(fs, filepath.Join(directory, manifestFileName), m.encode())
}
