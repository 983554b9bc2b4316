package signer

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	// destinationSuffix names the empty file whose identity distinguishes the destination of a move from other copies.
	destinationSuffix = ".destination"
	// moveDigestLength counts hexadecimal digits.
	moveDigestLength = 16
)

// computeMoveDigest covers input, the key, the votes and the fence, which opening a copy does not change.
func (r storedRecord) computeMoveDigest(input string) string {
	r.IsStale, r.IsOverridden, r.genesis = false, false, protocol.Hash{}
	digest := sha256.Sum256(append(codec.Encode(r), input...))
	return hex.EncodeToString(digest[:])[:moveDigestLength]
}

// readDestinationID returns a digest of the destination file's identity, followed by a checksum
// with which BeginMove detects a typing error or an outdated copy.
func (s *Signer) readDestinationID(mode vfs.OpenMode) (string, error) {
	origin, err := readOrigin(s.recordFile.fs, s.recordFile.path+destinationSuffix, mode)
	if err != nil {
		return "", err
	}
	record := s.getRecordOrZero()
	identity := record.computeMoveDigest(fmt.Sprint(origin.Inode, origin.BirthTimeNs, origin.Generation))
	return identity + record.computeMoveDigest(identity), nil
}

// PrepareMove returns the destination ID of this copy of a record. No other copy has the same one.
func (s *Signer) PrepareMove() (destinationID string, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.checkDestination(); err != nil {
		return "", err
	}
	destinationID, err = s.readDestinationID(vfs.OpenOrCreate)
	return destinationID, errors.Join(err, s.recordFile.fs.SyncDirectory(s.directory))
}

// BeginMove marks an intact record as stale, and returns the code with which FinishMove makes the
// copy that has destinationID intact. The code is stored nowhere, so a backup never holds it.
func (s *Signer) BeginMove(destinationID string) (code string, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	record := s.getRecordOrZero()
	if !s.HasRecord() || record.IsStale {
		return "", fmt.Errorf("signing record %s is missing, stale or already moved", s.recordFile.path)
	}
	if record.isUnconfirmedCopy {
		return "", fmt.Errorf("signing record %s is itself a copy from before a first start: start the node in this home once, or move the original", s.recordFile.path)
	}
	id := strings.ToLower(destinationID)
	if len(id) != 2*moveDigestLength || id[moveDigestLength:] != record.computeMoveDigest(id[:moveDigestLength]) {
		return "", fmt.Errorf("destination ID %q does not match signing record %s: check the ID, or copy and prepare the home again", destinationID, s.recordFile.path)
	}
	if ownID, err := s.readDestinationID(vfs.ReadOnly); err == nil && ownID == id {
		return "", fmt.Errorf("the destination shares signing record %s, as after a copy of a symbolic link: start it without a move, or copy the link's target too", s.recordFile.path)
	}
	record.IsStale = true
	return record.computeMoveDigest(id), s.storeRecord(record)
}

// FinishMove clears the stale flag, once, if this is the copy for which BeginMove returned code.
func (s *Signer) FinishMove(code string) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.checkDestination(); err != nil {
		return err
	}
	record := s.getRecordOrZero()
	if id, err := s.readDestinationID(vfs.ReadOnly); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	} else if err != nil || !strings.EqualFold(code, record.computeMoveDigest(id)) {
		return fmt.Errorf("move code %q does not match signing record %s: a code is valid once, for the copy that printed its destination ID", code, s.recordFile.path)
	}
	record.IsStale = false
	if err := s.storeRecord(record); err != nil {
		return err
	}
	return errors.Join(s.recordFile.fs.Remove(s.recordFile.path+destinationSuffix), s.recordFile.fs.SyncDirectory(s.directory))
}

// checkDestination returns an error if the record is missing or behind the high-water mark.
func (s *Signer) checkDestination() error {
	if !s.HasRecord() {
		return fmt.Errorf("signing record %s is missing or corrupt: copy the home again", s.recordFile.path)
	}
	return errors.Join(s.markFile.checkReadable(), s.checkMark(s.Record()))
}
