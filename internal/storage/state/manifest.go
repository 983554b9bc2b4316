package state

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol/codec"
)

const (
	manifestFileName = "manifest"
	pageFileName     = "pages"
	formatVersion    = 2
)

// contentStatus tells whether a checkpoint is the state of a height.
type contentStatus uint8

const (
	statusComplete contentStatus = iota
	statusImportingEntries
	statusImportingChunks
)

// manifest describes a checkpoint. Replacing the manifest file is the only step
// that changes what Open finds.
type manifest struct {
	status           contentStatus
	height           uint64
	root             reference
	allocationCursor uint32
	// livePages holds the pages reachable from root, so that Open scans nothing.
	livePages pageSet
}

func (m *manifest) encode() []byte {
	w := make(codec.Writer, 0, 2*referenceSize+8*len(m.livePages))
	w.Uint32(formatVersion)
	w.Uint8(uint8(m.status))
	w.Uint64(m.height)
	var root encodedReference
	root.encode(&m.root)
	w.Fixed(root[:])
	w.Uint32(m.allocationCursor)
	w.Uint32(uint32(len(m.livePages)))
	for _, word := range m.livePages {
		w.Uint64(word)
	}
	return checksum.Append(w)
}

func decodeManifest(encoded []byte) (*manifest, error) {
	contents, isValid := checksum.Strip(encoded)
	if !isValid {
		return nil, fmt.Errorf("%w: checksum does not match", ErrCorrupt)
	}
	r := codec.NewReader(contents)
	if version := r.Uint32(); version != formatVersion {
		return nil, fmt.Errorf("format version is %d, but this release reads version %d", version, formatVersion)
	}
	decoded := &manifest{
		status:           contentStatus(r.Uint8()),
		height:           r.Uint64(),
		root:             readReference(r),
		allocationCursor: r.Uint32(),
		livePages:        codec.ReadList(r, maxPageCount/64, 8, (*codec.Reader).Uint64),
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

// readManifest returns the last checkpoint. An interrupted Import counts as none.
func readManifest(fs vfs.FS, directory string) (*manifest, error) {
	path := filepath.Join(directory, manifestFileName)
	encoded, err := vfs.ReadFile(fs, path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, ErrNotInitialized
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

func writeManifest(fs vfs.FS, directory string, m *manifest) error {
	return vfs.WriteFileAtomically(fs, filepath.Join(directory, manifestFileName), m.encode())
}
