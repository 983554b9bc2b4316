package protocol

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"unsafe"

	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/sha256batch"
)

// Domain is the first byte of every hash input. Each hashed type has its own.
type Domain uint8

// The hash domains. Values are frozen.
const (
	DomainAddress      Domain = 1
	DomainTransaction  Domain = 2
	DomainHeader       Domain = 3
	DomainPayload      Domain = 4
	DomainResult       Domain = 5
	DomainMerkleNode   Domain = 6
	DomainVote         Domain = 7
	DomainValidatorSet Domain = 8
	DomainStateKey     Domain = 9
	DomainStateLeaf    Domain = 10
	DomainStateNode    Domain = 11
	DomainEffects      Domain = 12
	DomainRules        Domain = 13
	DomainGovernance   Domain = 14
	DomainShard        Domain = 15
	DomainSegment      Domain = 16
	DomainDescriptor   Domain = 17
	DomainPeerAddress  Domain = 18
	DomainLinkState    Domain = 24
	DomainProcessKey   Domain = 25
	DomainNotice       Domain = 26
	DomainStateStripe  Domain = 32
	DomainAsset        Domain = 33
	// DomainPaymentContents exists from protocol version 6.
	DomainPaymentContents Domain = 34
	DomainBatch           Domain = 40
	DomainBatchPayload    Domain = 41
	DomainDelegation      Domain = 44
)

// HashSize is the length of a Hash in bytes.
const HashSize = sha256.Size

// hashGroupSize messages fill the vector lanes several times, and fit a buffer on the stack.
const hashGroupSize = 64

// Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [HashSize]byte

// ComputeHash returns SHA-256 of the domain byte followed by data.
func ComputeHash(domain Domain, data []byte) Hash { return sha256batch.HashMessage(byte(domain), data) }

// ComputeHashes sets digests[i] to ComputeHash(domain, messages[i]). It is fastest for multiples of 16 messages.
func ComputeHashes(domain Domain, messages [][]byte, digests []Hash) {
	sha256batch.HashMessages(byte(domain), messages, digests)
}

// ComputeFixedHashes is ComputeHashes for len(digests) messages of equal length that fill data.
func ComputeFixedHashes(domain Domain, data []byte, digests []Hash) {
	sha256batch.HashFixed(byte(domain), data, digests)
}

// ComputePairHashes sets parents[i] to ComputePairHash(domain, children[2*i], children[2*i+1]).
// parents may be a prefix of children.
func ComputePairHashes(domain Domain, children, parents []Hash) {
	children = children[:2*len(parents)]
	ComputeFixedHashes(domain, unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(children))), len(children)*HashSize), parents)
}

// ComputePairHash returns the hash of left followed by right.
func ComputePairHash(domain Domain, left, right Hash) Hash {
	var buffer [1 + 2*HashSize]byte
	buffer[0] = byte(domain)
	copy(buffer[1:], left[:])
	copy(buffer[1+HashSize:], right[:])
	return sha256.Sum256(buffer[:])
}

// ReadHash decodes a Hash.
func ReadHash(r *codec.Reader) (hash Hash) {
	r.Fill(hash[:])
	return hash
}

// EncodeTo implements codec.Encoder.
func (h Hash) EncodeTo(w *codec.Writer) { w.Fixed(h[:]) }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex("hash", h[:], text) }

func decodeHex(name string, destination, text []byte) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("%s has %d characters, expected %d hexadecimal digits", name, len(text), 2*len(destination))
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("decode %s: %w", name, err)
	}
	return nil
}
