package signer

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/checksum"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// mark is the high-water mark of a signing record. It is stored outside the data directory, so a
// restore of that directory leaves the record behind its mark.
type mark struct {
	publicKey protocol.PublicKey
	step      signingStep
}

// EncodeTo implements codec.Encoder.
func (m mark) EncodeTo(w *codec.Writer) {
	m.publicKey.EncodeTo(w)
	w.Uint64(m.step.Height)
	w.Uint32(m.step.Round)
	w.Uint8(m.step.packTypes())
}

func readMark(r *codec.Reader) mark {
	return mark{protocol.ReadPublicKey(r), newSigningStep(r.Uint64(), r.Uint32(), r.Uint8())}
}

// markFile stores a mark. It is written only after the record is durable, so no crash leaves it
// ahead of the record, and a vote need not wait for its sync.
type markFile struct {
	fs   vfs.FS
	path string
	// file is nil if the path is not writable, and accessErr is then the cause.
	file      vfs.File
	accessErr error
	// step is zero if the file is missing or unreadable, or a power loss has torn it.
	step signingStep
	// isUnreadable is set from an EIO in open until the next write. The file may be ahead of the record.
	isUnreadable atomic.Bool
}

// load reads the mark of key.
func (f *markFile) load(key protocol.PublicKey) error {
	contents, err := vfs.ReadFile(f.fs, f.path)
	if errors.Is(err, syscall.EIO) {
		f.isUnreadable.Store(true)
	} else if err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, os.ErrPermission) {
		return err
	}
	payload, isIntact := checksum.Strip(contents)
	if stored, err := codec.Decode(payload, readMark); isIntact && err == nil {
		if stored.publicKey != key {
			return fmt.Errorf("%s belongs to key %s, but the node key is %s", f.path, stored.publicKey, key)
		}
		f.step = stored.step
	}
	return nil
}

// open loads the mark of key, and durably creates a missing file where that is permitted.
func (f *markFile) open(key protocol.PublicKey) (err error) {
	if err := f.load(key); err != nil {
		return err
	}
	if f.file, err = f.fs.Open(f.path, vfs.OpenOrCreate); errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EROFS) {
		f.accessErr = err
		return nil
	} else if err != nil {
		return err
	}
	return f.fs.SyncDirectory(filepath.Dir(f.path))
}

// checkReadable returns an error while the stored mark is unknown.
func (f *markFile) checkReadable() error {
	if f.isUnreadable.Load() {
		return fmt.Errorf("read high-water mark %s: %w", f.path, syscall.EIO)
	}
	return nil
}

func (f *markFile) write(value mark) error {
	if f.isUnreadable.Load() && f.file != nil {
		// A write of less than a block would have to read it first.
		if err := f.file.Truncate(0); err != nil {
			return err
		}
	}
	if f.isUnreadable.Store(false); f.file == nil {
		return nil
	}
	w := codec.Writer(codec.Encode(value))
	w.Uint32(checksum.Compute(w))
	if _, err := f.file.WriteAt(w, 0); err != nil {
		return err
	}
	f.step = value.step
	return nil
}

// checkOverride returns an error if the next Open would find record behind a mark that cannot be lowered.
func (f *markFile) checkOverride(record Record) error {
	if f.accessErr == nil || record.checkReaches(f.step, f.path) == nil {
		return nil
	}
	return fmt.Errorf("the high-water mark %s is at height %d and would fence the validator again; make it writable, or set signing_mark to another path: %w",
		f.path, f.step.Height, f.accessErr)
}

func (f *markFile) sync() error {
	if f.file == nil {
		return nil
	}
	return f.file.Sync()
}

func (f *markFile) close() error {
	if f.file == nil {
		return nil
	}
	return errors.Join(f.file.Sync(), f.file.Close())
}

// writeMark stores step in the mark file and in the name of the step file. The caller holds writeMutex.
func (s *Signer) writeMark(step signingStep) error {
	if err := errors.Join(s.stepFile.renameTo(step), s.markFile.write(mark{s.key.PublicKey(), step})); err != nil {
		return fmt.Errorf("store high-water mark: %w", err)
	}
	// A fence is no vote, so it must not make the intact record on another disk stale.
	if !step.isFence() || step.compare(s.volatileMark.file.step) < 0 {
		s.volatileMark.write(mark{s.key.PublicKey(), step})
	}
	return nil
}

// lowerMark durably moves a mark that is ahead of record back to it, so that no crash
// leaves the stored record behind the mark. The caller holds writeMutex.
func (s *Signer) lowerMark(record Record) (err error) {
	if s.checkMark(record) != nil {
		s.needsMarkSync, err = true, s.writeMark(record.getHighestStep())
	}
	if s.needsMarkSync && err == nil {
		err = s.syncMark()
		s.needsMarkSync = err != nil
	}
	return err
}

// checkMark returns ErrRestored if record is behind the mark file or the step file. The caller holds writeMutex.
func (s *Signer) checkMark(record Record) error {
	return cmp.Or(record.checkReaches(s.markFile.step, s.markFile.path), record.checkReaches(s.stepFile.step, s.stepFile.getPath()))
}

// syncMark makes the mark file and the name of the step file durable.
func (s *Signer) syncMark() error {
	return errors.Join(s.markFile.sync(), s.stepFile.fs.SyncDirectory(s.stepFile.directory))
}

// getForgottenCommitHeight returns the last height that a mark ahead of the record proves committed, or 0.
func (s *Signer) getForgottenCommitHeight() (height uint64) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for _, step := range []signingStep{s.markFile.step, s.stepFile.step} {
		// An ordinary ballot is one height above the head, and a fence two.
		distance := uint64(1)
		if step.isFence() {
			distance = 2
		}
		if step.Height > max(distance, s.Record().getHighestStep().Height) {
			height = max(height, step.Height-distance)
		}
	}
	return height
}
