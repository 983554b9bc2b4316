package datadir

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"nerova.example/ledger/internal/platform/vfs"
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
