package state

import (
	"encoding/binary"
	"errors"
	"fmt"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// Summary describes a verified store.
type Summary struct {
	Height     uint64
	Root       protocol.Hash
	EntryCount int64
	// EntrySize is the size in bytes of the encoded entries.
	EntrySize int64
	// LiveSize is the size in bytes of the pages that are reachable from the root.
	LiveSize int64
	// LeakedSize is the size in bytes of the pages that are neither reachable nor free.
	LeakedSize int64
}

// Verify reads every page of a closed store and checks it against the root and the
// manifest. The caller must compare Summary.Root with a certified header.
func Verify(fs vfs.FS, directory string) (Summary, error) {
	return VerifyWithProgress(fs, directory, func(float64) error { return nil })
}

// VerifyWithProgress is Verify that reports the verified fraction of the key space, and ends at an error of reportProgress.
func VerifyWithProgress(fs vfs.FS, directory string, reportProgress func(fraction float64) error) (Summary, error) {
	store, err := Open(fs, directory, Options{ReadOnly: true})
	if err != nil {
		return Summary{}, err
	}
	durable := store.durable.Load()
	summary := Summary{Height: durable.height, Root: durable.root.hash}
	unvisited := &durable.pageUsage
	err = store.pages.scanNodes(store.latest.root, trie.Prefix{}, func(prefix trie.Prefix, r reference, contents *node, err error) error {
		if err != nil {
			return fmt.Errorf("subtree %s: %w", prefix, err)
		}
		visitPages(&r, contents, func(page uint32) {
			if unvisited.getCount(page) == 0 {
				err = fmt.Errorf("%w: page %d of subtree %s is marked free or is used too often", ErrCorrupt, page, prefix)
			} else if unvisited.changeCount(page, -1); unvisited.getCount(page) == 0 {
				summary.LiveSize += pageSize
			}
		})
		if err != nil {
			return err
		} else if !r.isLeaf() {
			return reportProgress(computeFractionBefore(prefix))
		}
		summary.EntrySize += int64(len(contents.getEntries()))
		for range contents.getEntries().All() {
			summary.EntryCount++
		}
		return nil
	})
	summary.LeakedSize = unvisited.livePages.countPages() * pageSize
	return summary, errors.Join(err, store.Close())
}

// computeFractionBefore returns the fraction of the key space that precedes prefix.
func computeFractionBefore(prefix trie.Prefix) float64 {
	return float64(binary.BigEndian.Uint32(prefix.Bits[:])) / (1 << 32)
}
