package datadir

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"strings"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/blocklog"
)

const digestSampleSize = 4096

// fileDigests maps the names of a block log's files to their digests.
type fileDigests map[string][sha256.Size]byte

// computeFileDigest covers the size and both ends of a file of the block log. That identifies it,
// because a block file starts with a random marker, only grows, and ends with checksums. It finds no damage.
func computeFileDigest(path string, size int64) (digest [sha256.Size]byte, err error) {
	file, err := vfs.OS.Open(path, vfs.ReadOnly)
	if err != nil {
		return digest, err
	}
	sampleSize := min(size, digestSampleSize)
	start, startErr := vfs.ReadRange(file, 0, sampleSize)
	end, endErr := vfs.ReadRange(file, size-sampleSize, sampleSize)
	return sha256.Sum256(fmt.Append(append(start, end...), size)), errors.Join(startErr, endErr, file.Close())
}

func computeFileDigests(directory string) (fileDigests, error) {
	names, err := listStoreFiles(directory)
	if err != nil {
		return nil, err
	}
	digests := fileDigests{}
	for _, name := range names {
		path := filepath.Join(directory, name)
		file, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		if digests[name], err = computeFileDigest(path, file.Size()); err != nil {
			return nil, err
		}
	}
	return digests, nil
}

// computeIntactFileDigests reads every file completely and omits the damaged ones, so that a backup copies those again.
func computeIntactFileDigests(directory string, progress ProgressFunc) (fileDigests, error) {
	digests, err := computeFileDigests(directory)
	if err != nil {
		return nil, err
	}
	log, err := blocklog.Open(vfs.OS, directory, blocklog.Options{ReadOnly: true, ForRepair: true})
	if err != nil {
		return nil, err
	}
	defer log.Close()
	if _, err := log.ReadTransitions(0, math.MaxInt); err != nil {
		maps.DeleteFunc(digests, func(name string, _ [sha256.Size]byte) bool { return !isBlockFileName(name) })
	}
	extents := log.ListExtents()
	for index, extent := range extents {
		progress.report("verifying the base", float64(index)/float64(len(extents)))
		if _, err := log.VerifyBlockFile(extent.FirstHeight, func(int64) error { return nil }); err != nil {
			prefix := fmt.Sprintf("%020d-", extent.FirstHeight)
			maps.DeleteFunc(digests, func(name string, _ [sha256.Size]byte) bool { return strings.HasPrefix(name, prefix) })
		}
	}
	return digests, nil
}
