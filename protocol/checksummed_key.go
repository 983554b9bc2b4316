package protocol

import (
	"fmt"
	"hash/crc32"
	"strings"
)

const checksummedKeyPrefix = "nrvpub"

// ChecksummedKey is a PublicKey in the text form that people exchange: "nrvpub", then the
// key and a CRC-32 in hexadecimal. Plain hexadecimal cannot serve, because about one in 16
// mistyped keys is a valid key that nobody holds.
type ChecksummedKey PublicKey

// ParseChecksummedKey parses the text form of a ChecksummedKey, ignoring letter case
// and surrounding whitespace. Use it for every key that receives authority.
func ParseChecksummedKey(text string) (PublicKey, error) {
	digits, hasPrefix := cutChecksummedKeyPrefix(text)
	if !hasPrefix {
		return PublicKey{}, fmt.Errorf("public key %.80q has no checksum: expected the form %s... that 'nerova key show' prints", text, checksummedKeyPrefix)
	}
	var decoded [PublicKeySize + crc32.Size]byte
	if err := decodeHex("public key after its prefix", decoded[:], []byte(digits)); err != nil {
		return PublicKey{}, err
	}
	key := PublicKey(decoded[:PublicKeySize])
	if ChecksummedKey(key).String() != checksummedKeyPrefix+digits {
		return PublicKey{}, fmt.Errorf("public key %.80q has an invalid checksum", text)
	}
	return key, nil
}

func cutChecksummedKeyPrefix(text string) (digits string, hasPrefix bool) {
	return strings.CutPrefix(strings.ToLower(strings.TrimSpace(text)), checksummedKeyPrefix)
}

// String returns the text form. The checksum covers the prefix, so the digits of an address do not pass.
func (k ChecksummedKey) String() string {
	return fmt.Sprintf("%s%x%08x", checksummedKeyPrefix, k[:], crc32.ChecksumIEEE(append([]byte(checksummedKeyPrefix), k[:]...)))
}

// MarshalText implements encoding.TextMarshaler.
func (k ChecksummedKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *ChecksummedKey) UnmarshalText(text []byte) error {
	key, err := ParseChecksummedKey(string(text))
	*k = ChecksummedKey(key)
	return err
}
