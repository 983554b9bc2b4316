// Package keyfile stores an Ed25519 private key as a PKCS #8 PEM file, the
// format of `openssl genpkey -algorithm ed25519`, optionally encrypted with age.
package keyfile

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

const (
	blockType     = "PRIVATE KEY"
	byteOrderMark = "\uFEFF"
	maxFileBytes  = 16 << 10
	// publicPermissions let all users read or write a file.
	publicPermissions = 0o006
)

// Create durably writes key to a new file that only its owner can read. It
// never overwrites: if path exists, the error wraps fs.ErrExist.
func Create(path string, key *protocol.PrivateKey) error {
	contents, err := encodeKey(key)
	if err != nil {
		return err
	}
	return createFile(path, contents)
}

// Replace is Create for a path that may exist. A crash leaves either the previous file or the complete key.
func Replace(path string, key *protocol.PrivateKey) error {
	contents, err := encodeKey(key)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(vfs.OS, path, contents)
}

func encodeKey(key *protocol.PrivateKey) ([]byte, error) {
	seed := key.Seed()
	encoded, err := x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: encoded}), err
}

func createFile(path string, contents []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("create key file: %w", err)
	}
	_, err = file.Write(contents)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write key file: %w", errors.Join(err, os.Remove(path)))
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return fmt.Errorf("sync key file directory: %w", err)
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Load reads the key at path, unless all users can read or write the file.
// No error contains any of the file's contents.
func Load(path string) (*protocol.PrivateKey, error) {
	return LoadWithPassphrases(path, func(string) ([]string, error) {
		return nil, errors.New("the key is encrypted, expected a plaintext key")
	})
}

// LoadWithPassphrases is Load for a file that may be encrypted.
func LoadWithPassphrases(path string, readPassphrases PassphraseSource) (*protocol.PrivateKey, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	contents, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	info, statErr := file.Stat()
	if err := errors.Join(err, statErr, file.Close()); err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	if contents, err = decryptContents(path, contents, readPassphrases); err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	key, err := decodeKey(contents)
	if err == nil {
		err = CheckMode(info.Mode())
	}
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	return key, nil
}

// CheckMode refuses a key file that all users can read or write. It allows access for the
// group, which is how Kubernetes gives a secret or a volume to a container's user.
func CheckMode(mode os.FileMode) error {
	if mode.IsRegular() && mode&publicPermissions != 0 {
		return fmt.Errorf("mode is %04o, so all users can read or replace the key: run chmod 600 on it", mode.Perm())
	}
	return nil
}

func decodeKey(contents []byte) (*protocol.PrivateKey, error) {
	if len(contents) > maxFileBytes {
		return nil, fmt.Errorf("size exceeds the maximum of %d bytes", maxFileBytes)
	}
	block, rest := pem.Decode(bytes.TrimPrefix(contents, []byte(byteOrderMark)))
	if next, _ := pem.Decode(rest); block == nil || block.Type != blockType || next != nil {
		return nil, fmt.Errorf("expected exactly one PEM block of type %q", blockType)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	key, isEd25519 := parsed.(ed25519.PrivateKey)
	if err != nil || !isEd25519 {
		return nil, errors.New("PEM block is not an Ed25519 key in PKCS #8 form")
	}
	return protocol.NewKeyFromSeed([protocol.SeedSize]byte(key.Seed())), nil
}
