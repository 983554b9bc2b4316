package batch

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol/codec"
)

const (
	stateSuffix = ".batch"
	sketchName  = "sketch"
	// sketchSize is the number of row hashes that represent a file.
	sketchSize = 1024
)

// ErrDuplicate means that a new batch appears to repeat an earlier one.
var ErrDuplicate = errors.New("nothing was sent, because the file may already be paid")

// checkDuplicate recognizes a file that was saved under another name, or whose
// state was deleted. It compares the batches in the same directory, by more rows
// than the markers on the ledger cover.
func (b *Batch) checkDuplicate() error {
	if b.journal.recordCount > 0 {
		return nil
	}
	fileSystem, paths := b.options.FS, b.options.Paths
	if results, err := fileSystem.Open(paths.Results, vfs.ReadOnly); err == nil {
		return errors.Join(results.Close(), fmt.Errorf("%w: %s exists, but %s has no record of it; %s", ErrDuplicate, paths.Results, paths.StateDirectory, duplicateAdvice))
	}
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
		} else if areSimilar(b.getSketch(), other) {
			return fmt.Errorf("%w: it shares most rows with the batch in %s; %s", ErrDuplicate, directory, duplicateAdvice)
		}
	}
	return nil
}

const duplicateAdvice = "continue the earlier batch with --state-directory, or pay every row on purpose with a --label that you have not used for them, such as the month"

// publishSketch makes the batch visible to others and checks again, so that of
// two copies that start together at least one stops.
func (b *Batch) publishSketch() error {
	var w codec.Writer
	w.Uint32(uint32(len(b.getSketch())))
	for _, hash := range b.getSketch() {
		w.Uint64(hash)
	}
	path := filepath.Join(b.options.Paths.StateDirectory, sketchName)
	if err := vfs.WriteFileAtomically(b.options.FS, path, w); err != nil {
		return err
	}
	if err := b.checkDuplicate(); err != nil {
		return errors.Join(err, b.options.FS.Remove(path))
	}
	return nil
}

// readSketch returns nil for a batch that has not started.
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

// sampleRows returns the included rows with the smallest distinct hashes, in order: a
// bottom-k MinHash. The hash omits references, which a spreadsheet alters when it saves
// 007 as 7. Markers on the ledger depend on it, so it is frozen.
func (b *Batch) sampleRows(label string, isIncluded func(*Row) bool) (samples []rowSample) {
	w := codec.Writer(slices.Concat(b.journal.genesis[:], b.journal.sender[:]))
	w.ShortBytes([]byte(label))
	prefixSize := len(w)
	for index := range b.rows {
		if row := &b.rows[index]; isIncluded(row) {
			w = w[:prefixSize]
			row.transfer.EncodeTo(&w)
			digest := sha256.Sum256(w)
			samples = append(samples, rowSample{binary.BigEndian.Uint64(digest[:]), row})
		}
	}
	slices.SortFunc(samples, func(x, y rowSample) int { return cmp.Compare(x.hash, y.hash) })
	samples = slices.CompactFunc(samples, func(x, y rowSample) bool { return x.hash == y.hash })
	return slices.Clone(samples[:min(len(samples), sketchSize)])
}

func includeEveryRow(*Row) bool { return true }

// computeSketch gives batches with different labels nothing in common.
func (b *Batch) computeSketch() (hashes []uint64) {
	for _, sample := range b.sampleRows(b.options.Label, includeEveryRow) {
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
