package statement

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"nerova.example/ledger/protocol"
)

const (
	tableNameFormat = "%020d-%020d.positions"
	temporarySuffix = ".tmp"
)

// descriptorKey is the first key of every table. It is no position, because height 0 has no block.
var descriptorKey positionKey

// heightRange includes both ends.
type heightRange struct{ first, last uint64 }

func (r heightRange) contains(height uint64) bool { return r.first <= height && height <= r.last }

// table is an immutable, sorted and checksummed file with every position of its heights.
type table struct {
	heightRange
	// lastHash is the hash of the block at the last height, which determines all earlier blocks.
	lastHash protocol.Hash
	path     string
	size     uint64
}

func newTable(directory string, heights heightRange, lastHash protocol.Hash) *table {
	return &table{heightRange: heights, lastHash: lastHash, path: filepath.Join(directory, fmt.Sprintf(tableNameFormat, heights.first, heights.last))}
}

// encodeDescriptor returns the value that binds the contents to the file name and the chain.
func (t *table) encodeDescriptor() []byte {
	return append([]byte(filepath.Base(t.path)), t.lastHash[:]...)
}

// writeKeys creates the file from keys in increasing order. The directory is
// not synced: a table that a crash loses is a gap, which is indexed again.
func (t *table) writeKeys(keys iter.Seq2[positionKey, error], findLayout func(height uint64) layout) error {
	temporaryPath := t.path + temporarySuffix
	file, err := pebblevfs.Default.Create(temporaryPath, pebblevfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Gigabytes of dirty pages would delay the fsync of a vote.
	file = pebblevfs.NewSyncingFile(file, pebblevfs.SyncingFileOptions{BytesPerSync: 1 << 20})
	// Version 6 is the first format whose footer has a checksum. Each seek of a layout reads an index block.
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev6, IndexBlockSize: 8 << 10})
	if err := errors.Join(t.copyKeys(writer, keys, findLayout), writer.Close()); err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	metadata, err := writer.Metadata()
	if err != nil {
		return err
	}
	t.size = metadata.Size
	return os.Rename(temporaryPath, t.path)
}

func (t *table) copyKeys(writer *sstable.Writer, keys iter.Seq2[positionKey, error], findLayout func(height uint64) layout) error {
	if err := writer.Set(descriptorKey[:], t.encodeDescriptor()); err != nil {
		return err
	}
	for key, err := range keys {
		if err != nil {
			return err
		}
		var value layout
		if height, index := decodeKey(key); index == layoutIndex {
			value = findLayout(height)
		}
		if err := writer.Set(key[:], value); err != nil {
			return err
		}
	}
	return nil
}

// damageError means that a table is missing, unreadable or not the expected one.
type damageError struct {
	table *table
	cause error
}

func (e *damageError) Error() string { return fmt.Sprintf("%s: %v", e.table.path, e.cause) }

// scanKeys yields the keys from lowerBound through upperBound, and then any error.
func (t *table) scanKeys(lowerBound, upperBound positionKey) iter.Seq2[positionKey, error] {
	return func(yield func(positionKey, error) bool) {
		cursor, err := t.openCursor()
		if err != nil {
			yield(positionKey{}, err)
			return
		}
		defer cursor.closeFile()
		if err := cursor.visitKeys(lowerBound, func(key positionKey) bool { return compareKeys(key, upperBound) <= 0 && yield(key, nil) }); err != nil {
			yield(positionKey{}, &damageError{table: t, cause: err})
		}
	}
}

// tableCursor is an open table whose descriptor is verified.
type tableCursor struct {
	reader    *sstable.Reader
	entries   sstable.Iterator
	hasSought bool
}

func (t *table) openCursor() (cursor *tableCursor, err error) {
	file, err := pebblevfs.Default.Open(t.path)
	if err == nil {
		cursor, err = t.newCursor(file)
	} else if !errors.Is(err, os.ErrNotExist) && !errors.Is(err, os.ErrPermission) {
		return nil, err // An exhausted resource, such as file descriptors, is no damage.
	}
	if err != nil {
		return nil, &damageError{table: t, cause: err}
	}
	return cursor, nil
}

// newCursor closes file if it fails.
func (t *table) newCursor(file pebblevfs.File) (*tableCursor, error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	entries, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	if entry := entries.First(); entry == nil || !bytes.Equal(entry.InPlaceValue(), t.encodeDescriptor()) {
		return nil, errors.Join(fmt.Errorf("the table does not describe heights %d to %d ending with block %s", t.first, t.last, t.lastHash), entries.Close(), reader.Close())
	}
	return &tableCursor{reader: reader, entries: entries}, nil
}

// closeFile ignores errors, because the file was only read.
func (c *tableCursor) closeFile() { _, _ = c.entries.Close(), c.reader.Close() }

// findValue returns nil if key is absent or unreadable. Keys must increase, and a value is valid until the next call.
func (c *tableCursor) findValue(key positionKey) []byte {
	entry := seekKey(c.entries.SeekGE, key[:], c.hasSought)
	if c.hasSought = entry != nil; entry != nil && bytes.Equal(entry.K.UserKey, key[:]) {
		return entry.InPlaceValue()
	}
	return nil
}

// seekKey reuses the loaded blocks if isForward. It is generic because Pebble does not export the type of the flags.
func seekKey[Flags interface{ EnableTrySeekUsingNext() Flags }, Entry any](seek func([]byte, Flags) Entry, key []byte, isForward bool) Entry {
	var flags Flags
	if isForward {
		flags = flags.EnableTrySeekUsingNext()
	}
	return seek(key, flags)
}

// visitKeys returns nil once visit has returned false.
func (c *tableCursor) visitKeys(lowerBound positionKey, visit func(positionKey) bool) error {
	for entry := c.entries.SeekGE(lowerBound[:], 0); entry != nil; entry = c.entries.Next() {
		if len(entry.K.UserKey) != len(positionKey{}) {
			return fmt.Errorf("a key has %d bytes, expected %d", len(entry.K.UserKey), len(positionKey{}))
		} else if !visit(positionKey(entry.K.UserKey)) {
			return nil
		}
	}
	return c.entries.Error()
}
