package record

import (
	"encoding/binary"
	"errors"
	"fmt"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/sha256batch"
)

// MaxIDLength is the greatest number of characters of a payment ID.
const MaxIDLength = 140

// The prefixes of the hash inputs must never change, or an ID would be paid again.
const (
	idDomain         = "nerova-payment-id-2"
	release4IDDomain = "nerova-payment-id-1"
)

// ValidateID rejects a payment ID that could hide a second spelling, which would be paid again.
func ValidateID(id string) error {
	switch {
	case id == "":
		return errors.New("payment ID is empty")
	case len(id) > MaxIDLength:
		return fmt.Errorf("payment ID %.40q has %d bytes, maximum is %d", id, len(id), MaxIDLength)
	case isWhiteSpace(id[0]) || isWhiteSpace(id[len(id)-1]):
		return fmt.Errorf("payment ID %q starts or ends with white space", id)
	case !hasIDSyntax(id):
		return fmt.Errorf("payment ID %+q must start with a letter or a digit, and have only printable ASCII characters and single spaces", id)
	}
	return nil
}

func isWhiteSpace(character byte) bool {
	return character == ' ' || '\t' <= character && character <= '\r'
}

func hasIDSyntax(id string) bool {
	for index := range len(id) {
		if id[index] < ' ' || id[index] > '~' || index > 0 && id[index] == ' ' && id[index-1] == ' ' {
			return false
		}
	}
	first := toLowerCase(id[0])
	return '0' <= first && first <= '9' || 'a' <= first && first <= 'z'
}

func toLowerCase(character byte) byte {
	if 'A' <= character && character <= 'Z' {
		return character + 'a' - 'A'
	}
	return character
}

// DeriveKey returns the idempotency key of id, which ignores its letter case. Release 5 paid
// id with that key, and the key locates its Record.
func DeriveKey(id string) protocol.IdempotencyKey {
	input := append(make([]byte, 0, len(idDomain)+MaxIDLength), idDomain...)
	for index := range len(id) {
		input = append(input, toLowerCase(id[index]))
	}
	return hashToKey(input)
}

// DeriveRelease4Key returns the key with which release 4 paid id, whose letter case matters, and
// reference. payload is the encoding of a transfer, mint, burn or settlement without details.
func DeriveRelease4Key(id string, kind protocol.Kind, payload []byte, reference string) protocol.IdempotencyKey {
	input := append(make([]byte, 0, typicalHashInputSize), release4IDDomain...)
	input = append(binary.BigEndian.AppendUint32(input, uint32(len(id))), id...)
	input = append(binary.BigEndian.AppendUint32(append(input, uint8(kind)), uint32(len(payload))), payload...)
	input = append(binary.BigEndian.AppendUint32(input, uint32(len(reference))), reference...)
	return hashToKey(input)
}

// typicalHashInputSize holds the contents of any transfer, so that hashing them allocates
// nothing. The buffer of a codec.Writer would escape to the heap.
const typicalHashInputSize = 448

func hashToKey(input []byte) (key protocol.IdempotencyKey) {
	digest := sha256batch.HashMessage(input[0], input[1:])
	copy(key.Series[:], digest[:])
	return key
}
