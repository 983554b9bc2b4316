package protocol

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"sync"

	"nerova.example/ledger/protocol/codec"
)

const addressPrefix = "nrv"

// Address identifies an account: the hash of a key type and a public key. Its
// text form is "nrv", then the address and its CRC-32 in hexadecimal.
type Address [HashSize]byte

// Address returns the account that the key controls. For a key from outside the
// program, use DeriveAddress.
func (p PublicKey) Address() Address {
	input := [1 + PublicKeySize]byte{KeyTypeEd25519}
	copy(input[1:], p[:])
	return Address(ComputeHash(DomainAddress, input[:]))
}

// DeriveAddress returns the account of key, or an error if anyone or nobody can sign for key.
func DeriveAddress(key PublicKey) (Address, error) {
	if err := key.Validate(); err != nil {
		return Address{}, err
	}
	return key.Address(), nil
}

var listUnprotectedAddresses = sync.OnceValue(func() (addresses []Address) {
	for _, key := range listSmallOrderKeys() {
		addresses = append(addresses, key.Address())
	}
	return addresses
})

// Validate rejects the address of a public key of small order, such as all zeros,
// because anyone can spend from it. The rules accept such an address; clients do not pay it.
func (a Address) Validate() error {
	if slices.Contains(listUnprotectedAddresses(), a) {
		return fmt.Errorf("anyone can spend from address %s, because its public key is all zeros or has small order", a)
	}
	return nil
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

// ParseRecipient is ParseAddress for an account that receives funds or authority, and so must pass Validate.
func ParseRecipient(text string) (Address, error) {
	address, err := ParseAddress(text)
	if err != nil {
		return Address{}, err
	}
	return address, address.Validate()
}

// ReadAddress decodes an Address.
func ReadAddress(r *codec.Reader) Address { return Address(ReadHash(r)) }

// EncodeTo implements codec.Encoder.
func (a Address) EncodeTo(w *codec.Writer) { w.Fixed(a[:]) }

func (a Address) String() string {
	text, _ := a.MarshalText()
	return string(text)
}

// MarshalText implements encoding.TextMarshaler.
func (a Address) MarshalText() ([]byte, error) {
	checksummed := binary.BigEndian.AppendUint32(append(make([]byte, 0, HashSize+crc32.Size), a[:]...), crc32.ChecksumIEEE(a[:]))
	return hex.AppendEncode(append(make([]byte, 0, len(addressPrefix)+2*len(checksummed)), addressPrefix...), checksummed), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Address) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAddress(string(text))
	return err
}
