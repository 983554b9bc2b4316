package signer

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// ErrRestored is wrapped by the result of Signer.Defect.
var ErrRestored = errors.New("signing record was copied or restored")

const moveCodeSize = 8

// loadedRecord is a record as Open found it.
type loadedRecord struct {
	storedRecord
	// writtenTo is the file to which the record was written. Releases 1 to 3 leave it zero.
	writtenTo vfs.FileIdentity
	readFrom  vfs.FileOrigin
}

// detectRestore returns why the record may lack votes of its key, or nil. highWater is nil if
// the file at markPath is missing. See journal/restored-disks.md.
func (r loadedRecord) detectRestore(highWater *mark, markPath string) error {
	isBound := r.writtenTo != vfs.FileIdentity{}
	// Only Open stores a genesis hash, and it creates the mark first.
	hadMark := isBound && r.genesis != protocol.Hash{}
	switch step := r.getHighestStep(); {
	case highWater != nil && step.CompareStep(highWater.step) < 0:
		return fmt.Errorf("%w: it ends at height %d, before the last vote in %s, at height %d", ErrRestored, step.Height, markPath, highWater.step.Height)
	case isBound && !r.writtenTo.Matches(r.readFrom.FileIdentity):
		return fmt.Errorf("%w: it was written to file %+v and is now in file %+v", ErrRestored, r.writtenTo, r.readFrom.FileIdentity)
	case !isBound && r.readFrom.IsBackdated:
		return fmt.Errorf("%w: its file was created after its last modification", ErrRestored)
	case hadMark && highWater == nil:
		return fmt.Errorf("%w: its high-water mark %s is missing", ErrRestored, markPath)
	}
	return nil
}

// computeMoveCode covers the key, the votes and the fence, which opening a copy does not change.
func (r storedRecord) computeMoveCode() string {
	r.IsStale, r.IsOverridden, r.genesis = false, false, protocol.Hash{}
	digest := sha256.Sum256(codec.Encode(r))
	return hex.EncodeToString(digest[:moveCodeSize])
}

// BeginMove marks an intact record as stale, and returns the code with which FinishMove makes a
// copy of it intact. The code is stored nowhere, so a backup never holds it.
func (s *Signer) BeginMove() (code string, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	record := s.getRecordOrZero()
	if !s.HasRecord() || record.IsStale {
		return "", fmt.Errorf("signing record %s is missing, stale or already moved", s.recordFile.path)
	}
	record.IsStale = true
	return record.computeMoveCode(), s.storeRecord(record)
}

// FinishMove clears the stale flag if the record is the one for which BeginMove returned code.
func (s *Signer) FinishMove(code string) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	record := s.getRecordOrZero()
	if !s.HasRecord() || !strings.EqualFold(code, record.computeMoveCode()) {
		return fmt.Errorf("move code %q does not match signing record %s: check the code, or copy the home again", code, s.recordFile.path)
	}
	highWater, err := s.markFile.load(record.publicKey)
	if err != nil {
		return err
	}
	if err := (loadedRecord{storedRecord: record}).detectRestore(highWater, s.markFile.path); err != nil {
		return err
	}
	record.IsStale = false
	return s.storeRecord(record)
}
