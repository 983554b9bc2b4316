// Package signer is the only user of a validator's key for ballots. It makes each ballot durable
// before it releases the signature, so no crash can lead to two signatures for one step. It also
// keeps the bodies of the blocks voted on until their height commits.
//
// The package starts no goroutine and reads no clock. docs/specification/disk-formats.md describes its files.
package signer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const recordFileName = "record"

// The reasons for which Sign refuses a ballot.
var (
	ErrFenced      = errors.New("signing is fenced")
	ErrConflict    = errors.New("ballot conflicts with a signed ballot")
	ErrRegression  = errors.New("ballot precedes the last signed ballot")
	ErrMissingLock = errors.New("precommit lacks the prevote certificate of its block and round")
)

// ErrCorrupt is wrapped by the result of Signer.Defect.
var ErrCorrupt = errors.New("signing record is corrupt")

// Signer signs ballots in strictly increasing order. It is safe for concurrent use, and its
// read-only methods never wait for the disk.
type Signer struct {
	key           *protocol.PrivateKey
	genesis       protocol.Hash
	directoryLock io.Closer
	defect        error
	bodies        bodyStore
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
// error: HasRecord is false, and nothing is signed until SetFence or OverrideFence. A record that
// was copied or restored, or is behind the high-water mark in the file at markPath, is marked as stale.
// It also counts as stale while that file is unreadable. Open is for commands: it also searches runtimeRoots for marks of key.
func Open(fs vfs.FS, directory, markPath string, key *protocol.PrivateKey, genesis protocol.Hash) (*Signer, error) {
	return OpenWithRuntimeDirectory(fs, directory, markPath, "", key, genesis)
}

// OpenWithRuntimeDirectory is Open that keeps a second mark in runtimeDirectory, unless that is empty.
// The directory should be in memory and outlast the process, so that no disk image includes it.
// A later Open reads that mark too.
func OpenWithRuntimeDirectory(fs vfs.FS, directory, markPath, runtimeDirectory string, key *protocol.PrivateKey, genesis protocol.Hash) (*Signer, error) {
	if err := fs.MkdirAll(directory); err != nil {
		return nil, err
	}
	directoryLock, err := fs.LockDirectory(directory)
	if err != nil {
		return nil, err
	}
	s := &Signer{
		key: key, genesis: genesis, directoryLock: directoryLock,
		bodies:       bodyStore{fs: fs, directory: directory},
		recordFile:   slotFile{fs: fs, path: filepath.Join(directory, recordFileName), shouldPreallocate: true},
		markFile:     markFile{fs: fs, path: markPath},
		volatileMark: volatileMark{directory: runtimeDirectory, file: markFile{fs: fs}},
	}
	recordErr := s.recoverRecord()
	if err := errors.Join(recordErr, s.bodies.recoverFiles(s.Record().GetLastBallot().Height)); err != nil {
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
	stepFiles, err := listStepFiles(s.recordFile.fs, s.bodies.directory)
	if err != nil {
		return err
	}
	if s.stepFile, err = keepLastStepFile(s.recordFile.fs, s.bodies.directory, stepFiles); err != nil {
		return err
	}
	s.recordFile.binding.stepFile = s.stepFile.identity
	s.volatileMark.open(s.key.PublicKey(), s.genesis, s.bodies.directory)
	checked := *cmp.Or(record, &loadedRecord{storedRecord: storedRecord{publicKey: s.key.PublicKey()}})
	checked.stepFileStep = s.stepFile.step
	step, rollbackErr := s.volatileMark.detectRollback(checked)
	if rollbackErr != nil && s.markFile.checkReadable() == nil && s.markFile.step.CompareStep(step) < 0 {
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

// ListUnreadableBodies returns the paths of the bodies that returned EIO and may still be needed.
func (s *Signer) ListUnreadableBodies() []string { return s.bodies.listUnreadablePaths() }

// IsRecordReadableAgain reports whether Open would now find the record, its high-water mark or
// one of its bodies, which returned EIO and has not been replaced since.
func (s *Signer) IsRecordReadableAgain() bool {
	paths := s.ListUnreadableBodies()
	if s.markFile.isUnreadable.Load() {
		paths = append(paths, s.markFile.path)
	}
	for _, path := range paths {
		if _, err := vfs.ReadFile(s.recordFile.fs, path); err == nil || errors.Is(err, os.ErrNotExist) {
			return true
		}
	}
	if s.HasRecord() || !errors.Is(s.defect, syscall.EIO) {
		return false
	}
	_, err := ReadRecord(s.recordFile.fs, s.bodies.directory)
	return err == nil
}

// Defect returns the reason for which Open discarded the record or marked it as stale, or nil.
func (s *Signer) Defect() error { return s.defect }

// Record returns the durable record. The caller must not modify its ballots or lock.
func (s *Signer) Record() Record { return s.getRecordOrZero().Record }

// Sign makes ballot durable and returns its signature. Its height, round and type must exceed
// those of the last signed ballot, or ballot must be in Record.Ballots. A new precommit requires
// lock, its prevote certificate, which is stored in the same write; other types ignore lock.
// After an I/O error the ballot counts as not signed, and Sign may be called again.
func (s *Signer) Sign(ballot protocol.Ballot, lock *protocol.Certificate) (protocol.Signature, error) {
	if err := s.recordBallots(lock, ballot); err != nil {
		return protocol.Signature{}, err
	}
	return s.key.Sign(ballot.ComputeDigest(s.genesis)), nil
}

// SignAndLock is Sign for the prevote that lock certifies. The same write records the precommit, whose
// Sign then needs no fsync. If lock has an entry for selfIndex, the stored copy gets the prevote's signature there.
func (s *Signer) SignAndLock(lock protocol.Certificate, selfIndex uint16) (protocol.Signature, error) {
	signature, precommit := s.key.Sign(lock.ComputeDigest(s.genesis)), lock.Ballot
	precommit.Type, lock.Signatures = protocol.VotePrecommit, slices.Clone(lock.Signatures)
	for index, entry := range lock.Signatures {
		if entry.ValidatorIndex == selfIndex {
			lock.Signatures[index].Signature = signature
		}
	}
	if err := s.recordBallots(&lock, lock.Ballot, precommit); err != nil {
		return protocol.Signature{}, err
	}
	return signature, nil
}

// recordBallots makes ballots of one height durable with one write, unless the first is already recorded.
func (s *Signer) recordBallots(lock *protocol.Certificate, ballots ...protocol.Ballot) (err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	record, ballot := s.record.Load(), ballots[0]
	switch {
	case record == nil || record.IsStale:
		return fmt.Errorf("%w: signing record %s is missing, corrupt or stale", ErrFenced, s.recordFile.path)
	case ballot.Height <= record.FenceHeight:
		return fmt.Errorf("%w through height %d: %s", ErrFenced, record.FenceHeight, describeBallot(ballot))
	case slices.Contains(record.Ballots, ballot):
		return nil
	}
	updated := *record
	for _, ballot := range ballots {
		if updated, err = updated.withBallot(ballot, lock); err != nil {
			return err
		}
	}
	return s.storeRecord(updated)
}

// Covers reports whether the record or the fence accounts for a signature of this key on ballot.
// If not, the disk is outdated or a second process holds the key.
func (s *Signer) Covers(ballot protocol.Ballot) bool {
	record := s.Record()
	return !record.conflictsWith(ballot) && (ballot.Height <= record.FenceHeight || record.mayHaveHeld(ballot))
}

// MarkStale durably forbids signing until SetFence or OverrideFence. The proof that the record
// lacks a vote may not be available again after a crash.
func (s *Signer) MarkStale() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	record := s.getRecordOrZero()
	record.IsStale = true
	return s.storeRecord(record)
}

// SetFence durably forbids signing at or below height. It creates a missing record, ends an
// override and never lowers the fence.
func (s *Signer) SetFence(height uint64) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	record := s.getRecordOrZero()
	record.FenceHeight, record.IsOverridden, record.IsStale = max(record.FenceHeight, height), false, false
	return s.storeRecord(record)
}

// OverrideFence durably clears the fence and creates a missing record. Recorded ballots still
// bind; the operator accepts the risk of contradicting forgotten ones.
func (s *Signer) OverrideFence() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	record := s.getRecordOrZero()
	record.clearedFenceHeight = max(record.clearedFenceHeight, record.FenceHeight, minClearedFenceHeight)
	record.FenceHeight, record.IsOverridden, record.IsStale = 0, true, false
	if err := s.markFile.checkOverride(record.Record); err != nil {
		return err
	}
	return s.storeOverride(record, false)
}

// storeOverride is storeRecord for a record that was just overridden. The caller holds writeMutex.
func (s *Signer) storeOverride(record storedRecord, discardsVotes bool) error {
	if err := s.storeRecord(record); err != nil {
		return err
	}
	return s.volatileMark.applyOverride(s.getRecordOrZero(), discardsVotes)
}

// WasOverridden reports whether the record has ever been overridden, even if Record.IsOverridden has ended.
func (s *Signer) WasOverridden() bool { return s.getRecordOrZero().clearedFenceHeight != 0 }

// DiscardVotes is OverrideFence that also forgets the recorded ballots, lock and bodies, so that the
// key can sign their heights again. The operator abandons the blocks that they belong to.
func (s *Signer) DiscardVotes() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.markFile.checkOverride(Record{}); err != nil {
		return err
	}
	// SaveBlock ignores the heights below a saved body.
	if err := s.bodies.discardBlocks(); err != nil {
		return fmt.Errorf("discard block bodies: %w", err)
	}
	// If the record was lost, only a volatile mark has the abandoned height.
	clearedHeight := max(s.Record().getHighestStep().Height, s.volatileMark.getHighestHeight(), minClearedFenceHeight)
	return s.storeOverride(storedRecord{Record: Record{IsOverridden: true}, clearedFenceHeight: clearedHeight}, true)
}

// SaveBlock makes block durable before it is voted on. It never delays Sign. It discards the
// bodies of lower heights, so the parent must already be durable in the block log. Saving a block
// again, or one below the highest saved height, does nothing.
func (s *Signer) SaveBlock(block *protocol.Block) error {
	if err := s.bodies.saveBlock(block); err != nil {
		return fmt.Errorf("save block body of height %d: %w", block.Header.Height, err)
	}
	return nil
}

// LoadBlocks returns the saved blocks of height. It omits a torn or corrupt body, which the
// caller must obtain from a peer.
func (s *Signer) LoadBlocks(height uint64) ([]*protocol.Block, error) {
	return s.bodies.loadBlocks(height)
}

// Close waits for writes in progress and releases the directory. It moves the record to a new
// file, so that a backup of the running node is detected even if it is restored in place.
func (s *Signer) Close() error {
	s.bodies.close()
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
