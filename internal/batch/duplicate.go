package batch

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"nerova.example/ledger/internal/vfs"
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
// state was deleted. It compares the batches in the same directory.
func (b *Batch) checkDuplicate() error {
	if b.journal.recordCount > 0 || b.options.AllowsDuplicate {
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

const duplicateAdvice = "continue the earlier batch with --state-directory, or pay every row with --allow-duplicate"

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

// computeSketch returns the smallest row hashes in order: a bottom-k MinHash.
// It omits references, which a spreadsheet alters when it saves 007 as 7.
func (b *Batch) computeSketch() []uint64 {
	w := codec.Writer(slices.Concat(b.journal.genesis[:], b.journal.sender[:]))
	prefixSize := len(w)
	hashes := make([]uint64, len(b.rows))
	for index := range b.rows {
		w = w[:prefixSize]
		b.rows[index].transfer.EncodeTo(&w)
		digest := sha256.Sum256(w)
		hashes[index] = binary.BigEndian.Uint64(digest[:])
	}
	slices.Sort(hashes)
	hashes = slices.Compact(hashes)
	return slices.Clone(hashes[:min(len(hashes), sketchSize)])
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
