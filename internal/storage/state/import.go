package state

import (
	"cmp"
	"errors"
	"iter"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// ComputeRoot returns the root of entries, which must be sorted by key.
func ComputeRoot(entries iter.Seq2[trie.Entry, error]) (protocol.Hash, error) {
	return trie.ComputeRoot(entries)
}

// Import creates a store at height from entries sorted by key, in bounded memory.
// Until it has succeeded, Open returns ErrNotInitialized.
func Import(fs vfs.FS, directory string, height uint64, entries iter.Seq2[trie.Entry, error]) (protocol.Hash, error) {
	store, err := openForImport(fs, directory, Options{}, func() (*manifest, error) {
		if _, err := readManifest(fs, directory); err == nil {
			return nil, errors.New("directory already holds a state")
		} else if !errors.Is(err, ErrNotInitialized) {
			return nil, err
		}
		return &manifest{format: initialFormat, status: statusImportingEntries, root: emptyChild.reference}, nil
	})
	if err != nil {
		return protocol.Hash{}, err
	}
	if err = store.importEntries(entries); err == nil {
		err = store.finishImport(height)
	}
	return store.latest.Root(), errors.Join(err, store.Close())
}

// openForImport creates any missing file, and durably installs the manifest that
// prepareManifest returns.
func openForImport(fs vfs.FS, directory string, options Options, prepareManifest func() (*manifest, error)) (*Store, error) {
	if err := fs.MkdirAll(directory); err != nil {
		return nil, err
	}
	options.isImporting = true
	return openStore(fs, directory, options, func() (*manifest, error) {
		prepared, err := prepareManifest()
		if err != nil {
			return nil, err
		}
		file, err := fs.Open(filepath.Join(directory, pageFileName), vfs.OpenOrCreate)
		if err != nil {
			return nil, err
		}
		return prepared, errors.Join(file.Close(), writeManifest(fs, directory, prepared))
	})
}

// importEntries stages each batch while it reads the next.
func (s *Store) importEntries(entries iter.Seq2[trie.Entry, error]) error {
	var committer errgroup.Group
	var staged trie.List
	var writes []trie.Entry
	for batch, err := range trie.EncodeBatches(entries, trie.MaxChunkSize) {
		if err := cmp.Or(committer.Wait(), err); err != nil {
			return err
		}
		staged = append(staged[:0], batch...)
		committer.Go(func() error {
			writes = slices.AppendSeq(writes[:0], staged.All())
			return s.commitEdit(edit{writes: writes})
		})
	}
	return committer.Wait()
}

// commitEdit applies one step of an import, during which heights only count steps.
func (s *Store) commitEdit(e edit) error {
	update, err := s.latest.stageEdit(e, nil)
	if err != nil {
		return err
	}
	update.writeCount = 0 // No block is replayed after a crash.
	return s.Commit(update)
}

// finishImport durably declares the contents to be the state at height. Only
// Close may follow.
func (s *Store) finishImport(height uint64) error {
	if err := s.WriteSavepoint(); err != nil {
		return err
	}
	final := *s.durable.Load()
	final.status, final.height = statusComplete, height
	return writeManifest(s.fs, s.directory, &final)
}
