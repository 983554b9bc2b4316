package loadgen

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// PaymentRecord is the part of a HistoryRecord that describes a call of PayOnce or CancelPayment.
type PaymentRecord struct {
	ID string `json:"id"`
	// IsCancel marks a call of CancelPayment, and IsDated one with a creation time.
	IsCancel bool `json:"is_cancel,omitempty"`
	IsDated  bool `json:"is_dated,omitempty"`
	// Original is set in a call of ReturnPayment.
	Original PaymentName `json:"original,omitzero"`
	// Status and IsPaid are those of the client.PaymentResult.
	Status client.PaymentStatus `json:"status,omitempty"`
	IsPaid bool                 `json:"is_paid,omitempty"`
	// Signed lists every transaction that the call signed.
	Signed []Fingerprint `json:"signed,omitempty"`
	// ContentsHash is the result of HashContents.
	ContentsHash uint64 `json:"contents_hash,string"`
	// SpellingHash covers the ID's letter case and the order of the legs, which only some protocol versions compare.
	SpellingHash uint64 `json:"spelling_hash,string"`
}

// Fingerprint is a prefix of a transaction's digest, ample to identify it within a run.
type Fingerprint [12]byte

// NewFingerprint returns the fingerprint of the transaction with digest.
func NewFingerprint(digest protocol.Hash) Fingerprint { return Fingerprint(digest[:]) }

// MarshalText implements encoding.TextMarshaler.
func (f Fingerprint) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, f[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *Fingerprint) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(f)) {
		return fmt.Errorf("fingerprint has %d digits, expected %d", len(text), hex.EncodedLen(len(f)))
	}
	_, err := hex.Decode(f[:], text)
	return err
}

func hashBytes(data []byte) uint64 {
	digest := sha256.Sum256(data)
	return binary.BigEndian.Uint64(digest[:])
}

// HashLeg returns an element of the argument of HashContents.
func HashLeg(from, to protocol.Address, asset protocol.AssetID, amount protocol.Amount) uint64 {
	return hashBytes(binary.BigEndian.AppendUint64(slices.Concat(from[:], to[:], codec.Encode(amount)), uint64(asset)))
}

// HashContents identifies what a payment moves, in any order of its legs, and its reference.
func HashContents(legHashes []uint64, reference string) uint64 {
	hash := hashBytes([]byte(reference))
	for _, legHash := range legHashes {
		hash += legHash
	}
	return hash
}

func hashSpelling(legHashes []uint64, id string) uint64 {
	data := []byte(id)
	for _, legHash := range legHashes {
		data = binary.BigEndian.AppendUint64(data, legHash)
	}
	return hashBytes(data)
}
