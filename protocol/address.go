package protocol

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strings"

	"nerova.example/ledger/protocol/codec"
)

const addressPrefix = "nrv"

// Address identifies an account: the hash of a key type and a public key. Its
// text form is "nrv", then the address and its CRC-32 in hexadecimal.
type Address [HashSize]byte

// Address returns the account that the key controls.
func (p PublicKey) Address() Address {
	input := [1 + PublicKeySize]byte{KeyTypeEd25519}
	copy(input[1:], p[:])
	return Address(ComputeHash(DomainAddress, input[:]))
}

// ParseAddress parses the text form, ignoring letter case and surrounding whitespace.
func ParseAddress(text string) (Address, error) {
	digits, hasPrefix := strings.CutPrefix(strings.ToLower(strings.TrimSpace(text)), addressPrefix)
	if !hasPrefix {
		return Address{}, fmt.Errorf("address %.80q does not start with %q", text, addressPrefix)
	}
	var decoded [HashSize + crc32.Size]byte
	if err := decodeHex("address after its prefix", decoded[:], []byte(digits)); err != nil {
		return Address{}, err
	}
	if binary.BigEndian.Uint32(decoded[HashSize:]) != crc32.ChecksumIEEE(decoded[:HashSize]) {
		return Address{}, fmt.Errorf("address %.80q has an invalid checksum", text)
	}
	return Address(decoded[:HashSize]), nil
}

// ReadAddress decodes an Address.
func ReadAddress(r *codec.Reader) Address { return Address(ReadHash(r)) }

// EncodeTo implements codec.Encoder.
func (a Address) EncodeTo(w *codec.Writer) { w.Fixed(a[:]) }

func (a Address) String() string {
	return fmt.Sprintf("%s%x%08x", addressPrefix, a[:], crc32.ChecksumIEEE(a[:]))
}

// MarshalText implements encoding.TextMarshaler.
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Address) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAddress(string(text))
	return err
}
