package batch

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	stateSuffix = ".batch"
	sketchName  = "sketch"
	// sketchSize is the number of row hashes that represent a file.
	sketchSize = 1024
)

// checkRelease3Files recognizes a file of release 3 that was saved under another name,
// or whose state was deleted. It compares the batches in the same directory, by more
// rows than the markers on the ledger cover.
func checkRelease3Files(options Options, sampler rowSampler) error {
	fileSystem, paths := options.FS, options.Paths
	if isRelease3ResultFile(fileSystem, paths.Results) {
		return fmt.Errorf("%w: %s exists, but %s has no record of it; %s", ErrDuplicate, paths.Results, paths.StateDirectory, duplicateAdvice)
	}
	getSketch := sync.OnceValue(func() []uint64 { return sampler.computeSketch(options.Label) })
	parent := filepath.Dir(paths.StateDirectory)
	names, err := fileSystem.List(parent)
	if err != nil {
		return err
	}
	for _, name := range names {
		directory := filepath.Join(parent, name)
		if !strings.HasSuffix(name, stateSuffix) || directory == paths.StateDirectory {
			continue
		}
		if other, err := readSketch(fileSystem, directory); err != nil {
			return fmt.Errorf("compare with the batch in %s: %w", directory, err)
		} else if other != nil && areSimilar(getSketch(), other) {
			return fmt.Errorf("%w: it shares most rows with the batch in %s; %s", ErrDuplicate, directory, duplicateAdvice)
		}
	}
	return nil
}

func isRelease3ResultFile(fileSystem vfs.FS, path string) bool {
	const expected = release3ResultHeader + "\n"
	file, err := fileSystem.Open(path, vfs.ReadOnly)
	if err != nil {
		return false
	}
	defer file.Close()
	header, err := io.ReadAll(io.NewSectionReader(file, 0, int64(len(expected))))
	return err == nil && string(header) == expected
}

// readSketch returns nil for a batch that release 3 has not started.
func readSketch(fileSystem vfs.FS, directory string) ([]uint64, error) {
	encoded, err := vfs.ReadFile(fileSystem, filepath.Join(directory, sketchName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return codec.Decode(encoded, func(r *codec.Reader) []uint64 { return codec.ReadList(r, sketchSize, 8, (*codec.Reader).Uint64) })
}

// rowSample is a row with the hash by which copies of a file are recognized.
type rowSample struct {
	hash uint64
	row  *Row
}

// rowSampler hashes the rows of a file as release 3 does.
type rowSampler struct {
	genesis protocol.Hash
	sender  protocol.PublicKey
	rows    []Row
}

// sampleRows returns the maxCount rows with the smallest distinct hashes, in order: a
// bottom-k MinHash. The hash omits references, which a spreadsheet alters when it saves
// 007 as 7. Markers on the ledger depend on it, so it is frozen.
func (s rowSampler) sampleRows(label string, maxCount int) (samples []rowSample) {
	w := codec.Writer(slices.Concat(s.genesis[:], s.sender[:]))
	w.ShortBytes([]byte(label))
	prefixSize := len(w)
	for index := range s.rows {
		row := &s.rows[index]
		w = w[:prefixSize]
		row.transfer.EncodeTo(&w)
		digest := sha256.Sum256(w)
		samples = append(samples, rowSample{binary.BigEndian.Uint64(digest[:]), row})
	}
	slices.SortFunc(samples, func(x, y rowSample) int { return cmp.Compare(x.hash, y.hash) })
	samples = slices.CompactFunc(samples, func(x, y rowSample) bool { return x.hash == y.hash })
	return slices.Clone(samples[:min(len(samples), maxCount)])
}

// computeSketch gives batches with different labels nothing in common.
func (s rowSampler) computeSketch(label string) (hashes []uint64) {
	for _, sample := range s.sampleRows(label, sketchSize) {
		hashes = append(hashes, sample.hash)
	}
	return hashes
}

// areSimilar estimates whether at least half of the smaller file's rows are in the other.
func areSimilar(first, second []uint64) bool {
	// Both sketches are complete up to maxHash.
	maxHash := uint64(math.MaxUint64)
	for _, sketch := range [][]uint64{first, second} {
		if len(sketch) == sketchSize {
			maxHash = min(maxHash, sketch[sketchSize-1])
		}
	}
	firstCount, _ := slices.BinarySearch(first, maxHash)
	secondCount, _ := slices.BinarySearch(second, maxHash)
	sharedCount := 0
	for _, hash := range first[:firstCount] {
		if _, isShared := slices.BinarySearch(second, hash); isShared {
			sharedCount++
		}
	}
	return sharedCount > 0 && 2*sharedCount >= min(firstCount, secondCount)
}
