package statement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"nerova.example/ledger/protocol"
)

// obsoleteName matches an unfinished table, and the database of releases 1 to 3.
// That database does not record which heights it lacks, so none of it is usable.
var obsoleteName = regexp.MustCompile(`^(\d+-\d+\.positions\.tmp|\d+\.(sst|log)|(MANIFEST|OPTIONS)-\d+|marker\..+|LOCK)$`)

// scanDirectory returns the unverified tables that end within the block log, and deletes the obsolete files.
func (x *Index) scanDirectory() (stored []*table, err error) {
	entries, err := os.ReadDir(x.directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		t := &table{path: filepath.Join(x.directory, entry.Name())}
		_, nameErr := fmt.Sscanf(entry.Name()+"\n", tableNameFormat+"\n", &t.first, &t.last)
		if obsoleteName.MatchString(entry.Name()) || (nameErr == nil && t.last > x.flushedHeight.Load()) {
			x.deleteFile(t.path)
		} else if info, err := entry.Info(); nameErr == nil && err == nil {
			t.size = uint64(info.Size())
			stored = append(stored, t)
		}
	}
	return stored, nil
}

// loadTables lists the stored tables that belong to this chain, and deletes the others.
func (x *Index) loadTables(ctx context.Context, stored []*table) {
	// A crash can leave the inputs of a merge beside its output, which this order prefers.
	slices.SortFunc(stored, func(a, b *table) int { return cmp.Or(cmp.Compare(b.last, a.last), cmp.Compare(a.first, b.first)) })
	lowestHeight := x.flushedHeight.Load() + 1
	for _, t := range stored {
		if ctx.Err() != nil {
			return
		} else if t.last >= lowestHeight || t.last < x.source.GetEarliestHeight() {
			x.deleteFile(t.path)
		} else if err := x.verifyTable(t); err != nil {
			x.logDamage(t, err)
			x.deleteFile(t.path)
		} else {
			x.catalog.insertTable(t)
			lowestHeight = t.first
		}
	}
}

// verifyTable sets t.lastHash from the block log, and checks that the file has the same.
func (x *Index) verifyTable(t *table) error {
	block, err := x.source.ReadHeader(t.last)
	if err != nil {
		return err
	}
	t.lastHash = block.Header.ComputeHash()
	for _, err := range t.scanKeys(descriptorKey, descriptorKey) {
		if err != nil {
			return err
		}
	}
	return nil
}

func (x *Index) createTable(heights heightRange, lastHash protocol.Hash, keys iter.Seq2[positionKey, error], findLayout func(height uint64) layout) error {
	t := newTable(x.directory, heights, lastHash)
	if err := t.writeKeys(keys, findLayout); err != nil {
		return fmt.Errorf("write %s: %w", t.path, err)
	}
	x.catalog.insertTable(t)
	return nil
}

// discardIfDamaged turns the table of a damageError into a gap. It returns any other error.
func (x *Index) discardIfDamaged(err error) error {
	damage, isDamage := errors.AsType[*damageError](err)
	if !isDamage {
		return err
	}
	// A table that is no longer listed was merged or pruned during the read.
	if x.catalog.removeTable(damage.table, x.deleteFile) {
		x.logDamage(damage.table, damage)
	}
	return nil
}

func (x *Index) logDamage(t *table, cause error) {
	x.logger.Warn("rebuilding a table of the statement index", "first_height", t.first, "last_height", t.last, "error", cause)
}

func (x *Index) deleteFile(path string) {
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		x.logger.Warn("delete a file of the statement index", "error", err)
	}
}

// prepareWrite creates the directory, and requires that writeSize bytes leave the node its disk space.
func (x *Index) prepareWrite(writeSize uint64) error {
	if err := os.MkdirAll(x.directory, 0o700); err != nil {
		return err
	}
	spareSize, err := x.source.MeasureSpareSize(x.directory)
	if err == nil && spareSize <= int64(writeSize) {
		return fmt.Errorf("the remaining space on the volume of %s is reserved for voting", x.directory)
	}
	return err
}
