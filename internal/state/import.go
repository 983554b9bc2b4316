package state

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"nerova.example/ledger/internal/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

const importTableSize = 64 << 20

// ComputeRoot returns the root of entries, which must be sorted by key.
func ComputeRoot(entries iter.Seq2[trie.Entry, error]) (protocol.Hash, error) {
	return trie.ComputeRoot(entries)
}

// Import atomically creates a store at height from entries sorted by key.
func Import(fs vfs.FS, directory string, height uint64, entries iter.Seq2[trie.Entry, error]) (root protocol.Hash, err error) {
	if names, _ := fs.List(directory); len(names) > 0 {
		return root, fmt.Errorf("import state: directory %s is not empty", directory)
	}
	temporaryDirectory := filepath.Clean(directory) + vfs.TemporarySuffix
	if err := errors.Join(fs.RemoveAll(temporaryDirectory), fs.RemoveAll(directory)); err != nil {
		return root, err
	}
	database, err := pebble.Open(temporaryDirectory, newPebbleOptions(Options{}))
	if err != nil {
		return root, err
	}
	root, err = ingestEntries(database, temporaryDirectory, height, entries)
	if err = errors.Join(err, database.Flush(), database.Close()); err != nil {
		return root, errors.Join(err, fs.RemoveAll(temporaryDirectory))
	}
	if err := fs.Rename(temporaryDirectory, directory); err != nil {
		return root, err
	}
	return root, fs.SyncDirectory(filepath.Dir(temporaryDirectory))
}

// ingestEntries writes sorted tables directly, which needs no compaction.
func ingestEntries(database *pebble.DB, directory string, height uint64, entries iter.Seq2[trie.Entry, error]) (protocol.Hash, error) {
	leaves := tableWriter{database: database, path: filepath.Join(directory, "leaves.import")}
	hashes := tableWriter{database: database, path: filepath.Join(directory, "hashes.import")}
	root, err := trie.Builder[protocol.Hash]{
		BuildLeaf: func(prefix trie.Prefix, leaf trie.List) (protocol.Hash, error) {
			hash := trie.ComputeLeafHash(leaf)
			return hash, errors.Join(leaves.addRecord(encodeKey(leafKeyspace, prefix), leaf), hashes.addRecord(encodeKey(hashKeyspace, prefix), hash[:]))
		},
		BuildNode: func(_ trie.Prefix, left, right protocol.Hash) (protocol.Hash, error) {
			return trie.ComputeNodeHash(left, right), nil
		},
	}.Build(entries)
	if err = errors.Join(err, leaves.ingestTable(), hashes.ingestTable()); err != nil {
		return root, err
	}
	return root, database.Set([]byte{metadataKeyspace}, encodeMetadata(height, &node{hash: root}), pebble.NoSync)
}

type tableWriter struct {
	database *pebble.DB
	path     string
	table    *sstable.Writer
	size     int
}

func (w *tableWriter) addRecord(key, value []byte) error {
	if w.table == nil {
		file, err := pebblevfs.Default.Create(w.path, pebblevfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		options := newPebbleOptions(Options{}).MakeWriterOptions(0, w.database.TableFormat())
		w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	}
	if err := w.table.Set(key, value); err != nil {
		return err
	}
	if w.size += len(key) + len(value); w.size < importTableSize {
		return nil
	}
	return w.ingestTable()
}

func (w *tableWriter) ingestTable() error {
	table := w.table
	if w.table, w.size = nil, 0; table == nil {
		return nil
	}
	if err := table.Close(); err != nil {
		return err
	}
	return w.database.Ingest(context.Background(), []string{w.path})
}
