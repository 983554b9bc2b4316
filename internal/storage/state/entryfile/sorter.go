package entryfile

import (
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

// defaultRunSize bounds the encoded entries that a Sorter holds in memory. The
// merge needs 80 KiB per run, which is 240 MiB for 400 GB.
const defaultRunSize = 128 << 20

// Sorter creates an entry file from entries in any order. Input above
// defaultRunSize needs as much temporary space as the file, in its directory.
type Sorter struct {
	path    string
	runSize int

	buffer   trie.List // the current run, in arrival order
	sortKeys []sortKey

	spillFile *os.File // unlinked, so that the system removes it whenever the process ends
	spillSize int64
	runs      []*io.SectionReader
}

// sortKey locates a buffered entry. The first key bytes decide nearly every
// comparison without a cache miss.
type sortKey struct {
	keyHead uint64
	offset  int
}

// NewSorter returns a Sorter whose Finish creates the file at path.
func NewSorter(path string) *Sorter { return &Sorter{path: path, runSize: defaultRunSize} }

// Add copies entry into the sorter.
func (s *Sorter) Add(entry trie.Entry) error {
	if err := entry.Validate(); err != nil {
		return err
	}
	s.sortKeys = append(s.sortKeys, sortKey{binary.BigEndian.Uint64(entry.Key[:]), len(s.buffer)})
	if s.buffer = s.buffer.Append(entry); len(s.buffer) < s.runSize {
		return nil
	}
	return s.spillRun()
}

// Finish creates the file. A repeated key is a *DuplicateKeyError.
func (s *Sorter) Finish() error {
	if s.spillFile == nil {
		return Write(s.path, s.sortBuffer())
	}
	err := s.spillRun()
	if err == nil {
		err = Write(s.path, s.mergeRuns)
	}
	return errors.Join(err, s.spillFile.Close())
}

func (s *Sorter) sortBuffer() iter.Seq2[trie.Entry, error] {
	slices.SortFunc(s.sortKeys, func(a, b sortKey) int {
		if a.keyHead != b.keyHead {
			return cmp.Compare(a.keyHead, b.keyHead)
		}
		return bytes.Compare(s.buffer[a.offset:][:protocol.HashSize], s.buffer[b.offset:][:protocol.HashSize])
	})
	return func(yield func(trie.Entry, error) bool) {
		for _, sortKey := range s.sortKeys {
			if key, value, _ := s.buffer.ReadAt(sortKey.offset); !yield(trie.Entry{Key: *key, Value: value}, nil) {
				return
			}
		}
	}
}

func (s *Sorter) spillRun() (err error) {
	if s.spillFile == nil {
		if s.spillFile, err = os.CreateTemp(filepath.Dir(s.path), "sort-*"); err != nil {
			return err
		}
		if err := os.Remove(s.spillFile.Name()); err != nil {
			return err
		}
	}
	if err := encodeEntries(s.spillFile, s.sortBuffer()); err != nil {
		return err
	}
	start := s.spillSize
	if s.spillSize, err = s.spillFile.Seek(0, io.SeekCurrent); err != nil {
		return err
	}
	s.runs = append(s.runs, io.NewSectionReader(s.spillFile, start, s.spillSize-start))
	s.buffer, s.sortKeys = s.buffer[:0], s.sortKeys[:0]
	return nil
}

func (s *Sorter) mergeRuns(yield func(trie.Entry, error) bool) {
	var cursors decoderHeap
	for _, run := range s.runs {
		cursor := newDecoder(run)
		if hasEntry, err := cursor.decodeNext(); err != nil {
			yield(trie.Entry{}, err)
			return
		} else if hasEntry {
			heap.Push(&cursors, cursor)
		}
	}
	for len(cursors) > 0 && yield(cursors[0].entry, nil) {
		switch hasEntry, err := cursors[0].decodeNext(); {
		case err != nil:
			yield(trie.Entry{}, err)
			return
		case hasEntry:
			heap.Fix(&cursors, 0)
		default:
			heap.Pop(&cursors)
		}
	}
}

// decoderHeap implements heap.Interface, ordered by each decoder's current key.
type decoderHeap []*decoder

func (h *decoderHeap) Len() int { return len(*h) }
func (h *decoderHeap) Less(i, j int) bool {
	return trie.CompareEntries((*h)[i].entry, (*h)[j].entry) < 0
}
func (h *decoderHeap) Swap(i, j int)   { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *decoderHeap) Push(cursor any) { *h = append(*h, cursor.(*decoder)) }

func (h *decoderHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
