package signer

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// mark is the high-water mark of a signing record. It is stored outside the data directory, so a
// restore of that directory leaves the record behind its mark.
type mark struct {
	publicKey protocol.PublicKey
	// step holds only a height, a round and a type.
	step protocol.Ballot
}

// getHighestStep returns the last step that the record's ballots or its fence account for.
func (r Record) getHighestStep() protocol.Ballot {
	last := r.GetLastBallot()
	if r.FenceHeight > 0 && r.FenceHeight >= last.Height {
		return protocol.Ballot{Height: r.FenceHeight, Round: math.MaxUint32, Type: protocol.VoteTimeout}
	}
	return protocol.Ballot{Height: last.Height, Round: last.Round, Type: last.Type}
}

// EncodeTo implements codec.Encoder.
func (m mark) EncodeTo(w *codec.Writer) {
	m.publicKey.EncodeTo(w)
	w.Uint64(m.step.Height)
	w.Uint32(m.step.Round)
	w.Uint8(uint8(m.step.Type))
}

func readMark(r *codec.Reader) mark {
	return mark{protocol.ReadPublicKey(r), protocol.Ballot{Height: r.Uint64(), Round: r.Uint32(), Type: protocol.VoteType(r.Uint8())}}
}

// markFile stores a mark. It is written only after the record is durable, so no crash leaves it
// ahead of the record, and a vote need not wait for its sync.
type markFile struct {
	fs   vfs.FS
	path string
	file vfs.File
}

// load returns nil if the file is missing. A file that a power loss has torn holds the zero step.
func (f *markFile) load(key protocol.PublicKey) (*mark, error) {
	contents, err := vfs.ReadFile(f.fs, f.path)
	if errors.Is(err, os.ErrNotExist) {
		// An unmounted volume is an error, not a restore.
		_, err = f.fs.List(filepath.Dir(f.path))
		return nil, err
	} else if err != nil {
		return nil, err
	}
	payload, isIntact := checksum.Strip(contents)
	stored, err := codec.Decode(payload, readMark)
	switch {
	case !isIntact || err != nil:
		return &mark{publicKey: key}, nil
	case stored.publicKey != key:
		return nil, fmt.Errorf("%s belongs to key %s, but the node key is %s", f.path, stored.publicKey, key)
	}
	return &stored, nil
}

// open durably creates a missing file.
func (f *markFile) open() (err error) {
	if f.file, err = f.fs.Open(f.path, vfs.OpenOrCreate); err != nil {
		return err
	}
	return f.fs.SyncDirectory(filepath.Dir(f.path))
}

func (f *markFile) write(value mark) error {
	w := codec.Writer(codec.Encode(value))
	w.Uint32(checksum.Compute(w))
	_, err := f.file.WriteAt(w, 0)
	return err
}

func (f *markFile) close() error {
	if f.file == nil {
		return nil
	}
	return errors.Join(f.file.Sync(), f.file.Close())
}

// SyncMark makes the high-water mark durable, and never delays Sign. The interval between calls
// bounds the votes that the mark lacks after a power loss.
func (s *Signer) SyncMark() error { return s.markFile.file.Sync() }
