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
func (t *table) writeKeys(keys iter.Seq2[positionKey, error]) error {
	temporaryPath := t.path + temporarySuffix
	file, err := pebblevfs.Default.Create(temporaryPath, pebblevfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Gigabytes of dirty pages would delay the fsync of a vote.
	file = pebblevfs.NewSyncingFile(file, pebblevfs.SyncingFileOptions{BytesPerSync: 1 << 20})
	// Version 6 is the first format whose footer has a checksum.
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev6, IndexBlockSize: 64 << 10})
	if err := errors.Join(t.copyKeys(writer, keys), writer.Close()); err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	metadata, err := writer.Metadata()
	if err != nil {
		return err
	}
	t.size = metadata.Size
	return os.Rename(temporaryPath, t.path)
}

func (t *table) copyKeys(writer *sstable.Writer, keys iter.Seq2[positionKey, error]) error {
	if err := writer.Set(descriptorKey[:], t.encodeDescriptor()); err != nil {
		return err
	}
	for key, err := range keys {
		if err == nil {
			err = writer.Set(key[:], nil)
		}
		if err != nil {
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
		file, err := pebblevfs.Default.Open(t.path)
		if err == nil {
			err = t.scanFile(file, lowerBound, func(key positionKey) bool { return compareKeys(key, upperBound) <= 0 && yield(key, nil) })
		} else if !errors.Is(err, os.ErrNotExist) && !errors.Is(err, os.ErrPermission) {
			// An exhausted resource, such as file descriptors, is no damage.
			yield(positionKey{}, err)
			return
		}
		if err != nil {
			yield(positionKey{}, &damageError{table: t, cause: err})
		}
	}
}

// scanFile closes file. It returns nil once visit has returned false.
func (t *table) scanFile(file pebblevfs.File, lowerBound positionKey, visit func(positionKey) bool) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	defer reader.Close()
	entries, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	defer entries.Close()
	if entry := entries.First(); entry == nil || !bytes.Equal(entry.InPlaceValue(), t.encodeDescriptor()) {
		return errors.Join(fmt.Errorf("the table does not describe heights %d to %d ending with block %s", t.first, t.last, t.lastHash), entries.Error())
	}
	for entry := entries.SeekGE(lowerBound[:], 0); entry != nil; entry = entries.Next() {
		if len(entry.K.UserKey) != len(positionKey{}) {
			return fmt.Errorf("a key has %d bytes, expected %d", len(entry.K.UserKey), len(positionKey{}))
		} else if !visit(positionKey(entry.K.UserKey)) {
			return nil
		}
	}
	return entries.Error()
}
