// Package signer is the only user of a validator's key for ballots. It makes each ballot durable
// before it releases the signature, so no crash can lead to two signatures for one step. Its restore
// detectors are private: callers see only their verdict, the stale flag.
//
// The package starts no goroutine and reads no clock. docs/specification/disk-formats.md describes its files.
package signer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	recordFileName = "record"
	// MaintenanceInterval bounds the votes that the restore detectors lack after a power loss.
	MaintenanceInterval = time.Second
)

// ErrReadableAgain means that a file which returned EIO can be read now, so that opening the Signer again may avoid a fence.
var ErrReadableAgain = errors.New("the signing record or its mark is readable again")

// ErrCorrupt is wrapped by the result of Signer.Defect.
var ErrCorrupt = errors.New("signing record is corrupt")

// Signer is the Service over local files. It signs the ballots of each height in strictly increasing order. It is safe for concurrent use, and its
// read-only methods never wait for the disk.
type Signer struct {
	key           protocol.Signer
	genesis       protocol.Hash
	directoryLock io.Closer
	defect        error
	directory     string
	// record is the immutable durable record, or nil if there is none.
	record atomic.Pointer[storedRecord]

	writeMutex   sync.Mutex
	recordFile   slotFile
	markFile     markFile
	stepFile     stepFile
	volatileMark volatileMark
	// needsMarkSync means that the mark was lowered, and a power loss could still undo that.
	needsMarkSync bool
	isClosed      bool
}

// CreateRecord stores the record of a key that has never signed. Call it only when the key is
// generated: for any other key an empty record is false. It never replaces an existing record.
func CreateRecord(fs vfs.FS, directory string, key protocol.PublicKey) error {
	if err := fs.MkdirAll(directory); err != nil {
		return err
	}
	names, err := fs.List(directory)
	if err != nil {
		return err
	}
	file := slotFile{fs: fs, path: filepath.Join(directory, recordFileName)}
	if slices.Contains(names, recordFileName) {
		return fmt.Errorf("create signing record %s: %w", file.path, os.ErrExist)
	}
	return errors.Join(file.write(codec.Encode(storedRecord{publicKey: key})), file.close())
}

// DeleteRecord removes the record and the marks of a key that has signed no ballot. The caller has locked directory.
func DeleteRecord(fs vfs.FS, directory, markPath string) error {
	if err := fs.Remove(markPath); err == nil {
		if err := fs.SyncDirectory(filepath.Dir(markPath)); err != nil {
			return err
		}
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return vfs.RemoveContents(fs, directory)
}

// ReadRecord returns the record in directory, which a running node may be writing.
func ReadRecord(fs vfs.FS, directory string) (Record, error) {
	file := slotFile{fs: fs, path: filepath.Join(directory, recordFileName)}
	value, _, _, err := file.read()
	if err != nil {
		return Record{}, err
	}
	record, err := codec.Decode(value, readStoredRecord)
	return record.Record, err
}

// Open locks directory until Close and loads its record. A missing, unreadable or corrupt record is not an
// error: HasRecord is false, and nothing is signed until a fence or an override. A record that
// was copied or restored, or is behind the high-water mark in the file at markPath, is marked as stale.
// It also counts as stale while that file is unreadable. The marks of key below runtimeRoots apply too. Open is for commands.
func Open(fs vfs.FS, directory, markPath string, key protocol.Signer, genesis protocol.Hash) (*Signer, error) {
	return openWithRuntimeDirectory(fs, directory, markPath, "", key, genesis)
}

// OpenForVoting is Open for the process that signs. It keeps a second mark in the RuntimeDirectory of its systemd unit.
func OpenForVoting(fs vfs.FS, directory, markPath string, key protocol.Signer, genesis protocol.Hash) (*Signer, error) {
	runtimeDirectory, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":") // systemd sets it to the unit's list.
	return openWithRuntimeDirectory(fs, directory, markPath, runtimeDirectory, key, genesis)
}

// openWithRuntimeDirectory keeps a second mark in runtimeDirectory, unless that is empty. The directory should
// be in memory and outlast the process, so that no disk image includes it. A later Open reads that mark too.
func openWithRuntimeDirectory(fs vfs.FS, directory, markPath, runtimeDirectory string, key protocol.Signer, genesis protocol.Hash) (*Signer, error) {
	if err := fs.MkdirAll(directory); err != nil {
		return nil, err
	}
	directoryLock, err := fs.LockDirectory(directory)
	if err != nil {
		return nil, err
	}
	s := &Signer{
		key: key, genesis: genesis, directory: directory, directoryLock: directoryLock,
		recordFile:   slotFile{fs: fs, path: filepath.Join(directory, recordFileName), shouldPreallocate: true},
		markFile:     markFile{fs: fs, path: markPath},
		volatileMark: volatileMark{directory: runtimeDirectory, file: markFile{fs: fs}},
	}
	if err := s.recoverRecord(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Signer) recoverRecord() error {
	record, err := s.loadRecord()
	if errors.Is(err, ErrCorrupt) || errors.Is(err, syscall.EIO) {
		s.defect = err
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := s.markFile.open(s.key.PublicKey()); err != nil {
		return fmt.Errorf("open high-water mark (signing_mark): %w", err)
	}
	stepFiles, err := listStepFiles(s.recordFile.fs, s.directory)
	if err != nil {
		return err
	}
	if s.stepFile, err = keepLastStepFile(s.recordFile.fs, s.directory, stepFiles); err != nil {
		return err
	}
	s.recordFile.binding.stepFile = s.stepFile.identity
	s.volatileMark.open(s.key.PublicKey(), s.genesis, s.directory)
	checked := *cmp.Or(record, &loadedRecord{storedRecord: storedRecord{publicKey: s.key.PublicKey()}})
	checked.stepFileStep = s.stepFile.step
	step, rollbackErr := s.volatileMark.detectRollback(checked)
	if rollbackErr != nil && s.markFile.checkReadable() == nil && s.markFile.step.compare(step) < 0 {
		// A start after a reboot reads only the mark file.
		if err := s.markFile.write(mark{s.key.PublicKey(), step}); err != nil {
			return fmt.Errorf("store high-water mark: %w", err)
		}
	}
	if record == nil {
		return nil
	}
	if s.defect = cmp.Or(rollbackErr, record.checkReaches(s.markFile.step, s.markFile.path), record.detectRestore(stepFiles)); s.defect != nil {
		record.IsStale, record.IsOverridden = true, false
	} else if s.defect = s.markFile.checkReadable(); s.defect != nil {
		// The flag is not stored, so an Open that can read the mark needs no fence.
		record.IsStale, record.IsOverridden = true, false
		s.record.Store(&record.storedRecord)
		return nil
	} else if record.isUnconfirmedCopy = record.isCopyOfUnusedRecord(); record.isUnconfirmedCopy {
		s.record.Store(&record.storedRecord)
		return nil
	}
	// A process killed between write and fsync leaves a record that is visible but not durable.
	return s.storeRecord(record.storedRecord)
}

func (s *Signer) loadRecord() (*loadedRecord, error) {
	path := s.recordFile.path
	value, binding, readFrom, err := s.recordFile.read()
	if err != nil {
		return nil, err
	}
	record, err := codec.Decode(value, readStoredRecord)
	switch {
	case err != nil:
		return nil, fmt.Errorf("signing record %s: %w", path, err)
	case record.publicKey != s.key.PublicKey():
		return nil, fmt.Errorf("signing record %s belongs to key %s, but the node key is %s", path, record.publicKey, s.key.PublicKey())
	case record.genesis != s.genesis && (len(record.Ballots) > 0 || record.FenceHeight > 0):
		return nil, fmt.Errorf("signing record %s belongs to network %s, but the genesis hash is %s", path, record.genesis, s.genesis)
	}
	return &loadedRecord{storedRecord: record, binding: binding, readFrom: readFrom}, nil
}

// storeRecord publishes record once it is durable. The caller holds writeMutex.
func (s *Signer) storeRecord(record storedRecord) error {
	if s.isClosed {
		return fmt.Errorf("store signing record %s: %w", s.recordFile.path, os.ErrClosed)
	}
	record.publicKey, record.genesis, record.isUnconfirmedCopy = s.key.PublicKey(), s.genesis, false
	if !record.IsStale {
		if err := s.lowerMark(record.Record); err != nil {
			return err
		}
	}
	if err := s.recordFile.write(codec.Encode(record)); err != nil {
		return fmt.Errorf("store signing record: %w", err)
	}
	origin := markOrigin{s.recordFile.binding.record.BirthTimeNs, record.clearedFenceHeight}
	if record.IsStale {
		// A stale record writes no mark, so the mark keeps the identity of its writer.
		origin.birthTimeNs = cmp.Or(s.volatileMark.origin.birthTimeNs, origin.birthTimeNs)
	}
	s.volatileMark.writeOrigin(origin)
	// The mark stays ahead of a stale record, and so detects a second restore of it.
	if !record.IsStale {
		if err := s.writeMark(record.getHighestStep()); err != nil {
			return err
		}
		s.volatileMark.supersedeOthers()
	}
	s.record.Store(&record)
	return nil
}

func (s *Signer) getRecordOrZero() storedRecord {
	if record := s.record.Load(); record != nil {
		return *record
	}
	return storedRecord{}
}

// HasRecord reports whether a usable record exists.
func (s *Signer) HasRecord() bool { return s.record.Load() != nil }

// Maintain must be called every MaintenanceInterval while the Signer serves a node. It never delays Execute.
func (s *Signer) Maintain() error {
	if s.isRecordReadableAgain() {
		return ErrReadableAgain
	}
	if err := s.syncMark(); err != nil {
		return fmt.Errorf("sync the high-water mark of the signing record: %w", err)
	}
	return nil
}

// LogFindings reports what the restore detectors found in Open, and which of them cannot work.
func (s *Signer) LogFindings(logger *slog.Logger) {
	// Without the mark, a block-level image of the data directory looks like a power loss.
	if err := s.markFile.accessErr; err != nil {
		logger.Warn("the high-water mark is not writable, so a restored volume image is not detected; set signing_mark", "error", err)
	}
	if s.defect != nil {
		logger.Error("the signing record may lack votes, so a validator signs nothing before a fence", "error", s.defect)
	}
}

// isRecordReadableAgain reports whether Open would now find the record or its high-water mark, which returned EIO and has not been replaced since.
func (s *Signer) isRecordReadableAgain() bool {
	if s.markFile.isUnreadable.Load() {
		if _, err := vfs.ReadFile(s.recordFile.fs, s.markFile.path); err == nil || errors.Is(err, os.ErrNotExist) {
			return true
		}
	}
	if s.HasRecord() || !errors.Is(s.defect, syscall.EIO) {
		return false
	}
	_, err := ReadRecord(s.recordFile.fs, s.directory)
	return err == nil
}

// Defect returns the reason for which Open discarded the record or marked it as stale, or nil.
func (s *Signer) Defect() error { return s.defect }

// Record returns the durable record. The caller must not modify its ballots or lock.
func (s *Signer) Record() Record { return s.getRecordOrZero().Record }

// Close waits for writes in progress and releases the directory. It moves the record to a new
// file, so that a backup of the running node is detected even if it is restored in place.
func (s *Signer) Close() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isClosed {
		return nil
	}
	s.recordFile.shouldPreallocate = false
	if record := s.record.Load(); record != nil && !record.isUnconfirmedCopy && !s.markFile.isUnreadable.Load() && s.recordFile.close() == nil {
		_ = s.storeRecord(*record) // After an error, such as a full disk, the record is still durable.
	}
	s.isClosed = true
	return errors.Join(s.recordFile.close(), s.markFile.close(), s.volatileMark.file.close(), s.directoryLock.Close())
}
