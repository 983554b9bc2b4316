// Package entryfile reads and writes files of trie entries sorted by key, such
// as the opening balances of a network, in bounded memory.
//
// A file is a signature, the entries in the encoding of trie.List, and a
// terminator: a zero key with a zero length. The terminator reveals truncation;
// the state root that the reader expects reveals any other damage.
package entryfile

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

const (
	fileSignature = "nerova entries 1\n"
	bufferSize    = 64 << 10
)

// Write atomically creates the file at path from entries sorted by key.
func Write(path string, entries iter.Seq2[trie.Entry, error]) error {
	temporaryPath := path + vfs.TemporarySuffix
	file, err := vfs.OS.Open(temporaryPath, vfs.CreateOrTruncate)
	if err != nil {
		return err
	}
	if err := errors.Join(encodeEntries(io.NewOffsetWriter(file, 0), entries), file.Sync(), file.Close()); err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", path, err), os.Remove(temporaryPath))
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	return vfs.OS.SyncDirectory(filepath.Dir(path))
}

func encodeEntries(output io.Writer, entries iter.Seq2[trie.Entry, error]) error {
	buffer := trie.List(fileSignature)
	var previous trie.Entry
	for entry, err := range entries {
		if err != nil {
			return err
		}
		if err := checkSuccessor(previous, entry); err != nil {
			return err
		}
		if buffer, previous = buffer.Append(entry), entry; len(buffer) >= bufferSize {
			if _, err := output.Write(buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
	}
	_, err := output.Write(buffer.Append(trie.Entry{}))
	return err
}

// DuplicateKeyError reports two entries with the same key.
type DuplicateKeyError struct{ Key protocol.Hash }

func (e *DuplicateKeyError) Error() string { return fmt.Sprintf("duplicate key %s", e.Key) }

// checkSuccessor validates entry, which follows previous or the zero Entry.
func checkSuccessor(previous, entry trie.Entry) error {
	switch order := trie.CompareEntries(previous, entry); {
	case previous.Value == nil || order < 0:
		return entry.Validate()
	case order == 0:
		return &DuplicateKeyError{Key: entry.Key}
	default:
		return fmt.Errorf("key %s follows key %s, expected increasing order", entry.Key, previous.Key)
	}
}

// Read iterates over the entries of the file at path. Values stay valid after
// the iteration. An error ends the iteration.
func Read(path string) iter.Seq2[trie.Entry, error] {
	return func(yield func(trie.Entry, error) bool) {
		file, err := os.Open(filepath.Clean(path))
		if err != nil {
			yield(trie.Entry{}, err)
			return
		}
		defer file.Close()
		for input := newDecoder(file); ; {
			hasEntry, err := input.decodeNext()
			if err != nil {
				yield(trie.Entry{}, fmt.Errorf("read %s: entry %d: %w", path, input.entryCount+1, err))
			}
			if !hasEntry || !yield(input.entry, nil) {
				return
			}
		}
	}
}

// decoder is a cursor over the entries of one file.
type decoder struct {
	input      *bufio.Reader
	entry      trie.Entry
	entryCount int
	valueArena []byte // amortizes allocation; never reused
}

func newDecoder(input io.Reader) *decoder {
	return &decoder{input: bufio.NewReaderSize(input, bufferSize)}
}

// decodeNext sets d.entry to the next entry, or returns false at the terminator.
func (d *decoder) decodeNext() (bool, error) {
	if d.entryCount == 0 {
		if signature, err := d.input.ReadSlice('\n'); string(signature) != fileSignature {
			return false, errors.Join(fmt.Errorf("file does not start with %q", fileSignature), err)
		}
	}
	previous := d.entry
	if err := d.decodeEntry(); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return false, errors.New("file is truncated")
	} else if err != nil {
		return false, err
	}
	if len(d.entry.Value) == 0 && d.entry.Key == (protocol.Hash{}) {
		if _, err := d.input.ReadByte(); !errors.Is(err, io.EOF) {
			return false, errors.Join(errors.New("file does not end at its terminator"), err)
		}
		return false, nil
	}
	if err := checkSuccessor(previous, d.entry); err != nil {
		return false, err
	}
	d.entryCount++
	return true, nil
}

func (d *decoder) decodeEntry() error {
	if _, err := io.ReadFull(d.input, d.entry.Key[:]); err != nil {
		return err
	}
	length, err := binary.ReadUvarint(d.input)
	if err != nil {
		return err
	}
	if length > trie.MaxValueSize {
		return fmt.Errorf("value has %d bytes, maximum is %d", length, trie.MaxValueSize)
	}
	if length > uint64(len(d.valueArena)) {
		d.valueArena = make([]byte, max(length, bufferSize/4))
	}
	d.entry.Value, d.valueArena = d.valueArena[:length:length], d.valueArena[length:]
	_, err = io.ReadFull(d.input, d.entry.Value)
	return err
}

// Merge interleaves a sorted slice with a sorted stream. A key in both appears
// twice, which every consumer of sorted entries refuses.
func Merge(sorted []trie.Entry, stream iter.Seq2[trie.Entry, error]) iter.Seq2[trie.Entry, error] {
	return func(yield func(trie.Entry, error) bool) {
		remaining := sorted
		for entry, err := range stream {
			for ; err == nil && len(remaining) > 0 && trie.CompareEntries(remaining[0], entry) <= 0; remaining = remaining[1:] {
				if !yield(remaining[0], nil) {
					return
				}
			}
			if !yield(entry, err) || err != nil {
				return
			}
		}
		IterateSlice(remaining)(yield)
	}
}

// IterateSlice returns entries as a stream.
func IterateSlice(entries []trie.Entry) iter.Seq2[trie.Entry, error] {
	return func(yield func(trie.Entry, error) bool) {
		for _, entry := range entries {
			if !yield(entry, nil) {
				return
			}
		}
	}
}
