package signer

import (
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// PublicKey is the key of a Signer that only manages its record, so that a command needs no passphrase or token.
type PublicKey protocol.PublicKey

// PublicKey implements protocol.Signer.
func (k PublicKey) PublicKey() protocol.PublicKey { return protocol.PublicKey(k) }

// SignDigest implements protocol.Signer. It always fails.
func (k PublicKey) SignDigest(protocol.Hash) (protocol.Signature, error) {
	return protocol.Signature{}, errors.New("the private key is not loaded")
}

// ExportRecord returns the input of another Signer's ImportRecord, or nil if there is no record.
// The caller must ensure that this Signer never signs again, and then mark it as stale.
func (s *Signer) ExportRecord() []byte {
	if !s.HasRecord() {
		return nil
	}
	record := s.getRecordOrZero()
	record.genesis, record.IsStale = s.genesis, record.IsStale || record.isUnconfirmedCopy
	return codec.Encode(record)
}

// ImportRecord continues the record that another Signer of the same key has exported. It can be repeated.
//
// The import replaces a missing record, or a stale one if replacesStale, unless that record or a mark shows a vote that
// the import lacks. Any other record is kept, and becomes stale if it lacks a vote of the import: then both have signed.
func (s *Signer) ImportRecord(exported []byte, replacesStale bool) error {
	imported, err := codec.Decode(exported, readStoredRecord)
	if err != nil {
		return fmt.Errorf("decode the exported signing record: %w", err)
	} else if imported.publicKey != s.key.PublicKey() || imported.genesis != s.genesis {
		return fmt.Errorf("the exported signing record belongs to key %s in network %s, expected key %s in network %s",
			imported.publicKey, imported.genesis, s.key.PublicKey(), s.genesis)
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	own := s.getRecordOrZero()
	isReplaceable := !s.HasRecord() || (own.IsStale && replacesStale)
	switch {
	case isReplaceable && imported.coversRecord(own.Record) && s.markFile.checkReadable() == nil && s.checkMark(imported.Record) == nil:
		return s.storeRecord(imported)
	case s.HasRecord() && !own.IsStale && !own.coversRecord(imported.Record):
		own.IsStale, own.IsOverridden = true, false
		return s.storeRecord(own)
	}
	return nil
}

func (r Record) coversRecord(other Record) bool {
	return !r.Precedes(other) && !slices.ContainsFunc(other.ListBallots(), func(ballot protocol.Ballot) bool { return !r.Covers(ballot) })
}
