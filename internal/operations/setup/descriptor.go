// Package setup creates the files with which operators found or join a network:
// home directories, node descriptors and the genesis.
package setup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// Descriptor is the public identity of a node. Its signature proves possession of
// the key. It does not prove that the holder is the named operator.
type Descriptor struct {
	Operator  string             `toml:"operator"`
	PublicKey protocol.PublicKey `toml:"public_key"`
	// PeerAddress is empty for a follower that no node dials.
	PeerAddress string             `toml:"peer_address"`
	Signature   protocol.Signature `toml:"signature"`
}

// SignDescriptor returns the descriptor of key.
func SignDescriptor(key votingkey.Key, operator, peerAddress string) (Descriptor, error) {
	descriptor := Descriptor{Operator: operator, PublicKey: key.PublicKey(), PeerAddress: peerAddress}
	if err := descriptor.validateFields(); err != nil {
		return Descriptor{}, err
	}
	signature, err := votingkey.Sign(key, descriptor.buildStatement())
	descriptor.Signature = signature
	return descriptor, err
}

// LoadDescriptor reads and verifies the descriptor at path.
func LoadDescriptor(path string) (Descriptor, error) {
	var descriptor Descriptor
	err := readTOMLFile(path, &descriptor)
	if err == nil {
		err = descriptor.verifySignature()
	}
	if err != nil {
		return Descriptor{}, fmt.Errorf("descriptor %s: %w", path, err)
	}
	return descriptor, nil
}

// LoadDescriptors applies LoadDescriptor to each file in paths, and to each file
// but the hidden ones in each directory in paths.
func LoadDescriptors(paths []string) (descriptors []Descriptor, err error) {
	var filePaths []string
	for _, path := range paths {
		entries, err := os.ReadDir(path)
		if err != nil {
			filePaths = append(filePaths, path)
		}
		for _, entry := range entries {
			if !strings.HasPrefix(entry.Name(), ".") {
				filePaths = append(filePaths, filepath.Join(path, entry.Name()))
			}
		}
	}
	for _, path := range filePaths {
		descriptor, loadErr := LoadDescriptor(path)
		descriptors, err = append(descriptors, descriptor), errors.Join(err, loadErr)
	}
	return descriptors, err
}

// Save writes the descriptor to path atomically.
func (d Descriptor) Save(path string) error {
	contents, err := toml.Marshal(d)
	if err != nil {
		return fmt.Errorf("encode descriptor: %w", err)
	}
	return vfs.WriteFileAtomically(vfs.OS, path, contents)
}

// BuildValidator returns the described node as a validator. A validator needs a
// peer address, because two nodes without one could never connect.
func (d Descriptor) BuildValidator(power uint64) (protocol.Validator, error) {
	if d.PeerAddress == "" {
		return protocol.Validator{}, fmt.Errorf("descriptor of key %s has no peer_address, which a validator requires", d.PublicKey)
	}
	return protocol.Validator{PublicKey: d.PublicKey, Power: power, Operator: d.Operator}, nil
}

func (d Descriptor) validateFields() error {
	if err := (protocol.Validator{PublicKey: d.PublicKey, Power: 1, Operator: d.Operator}).Validate(); err != nil || d.PeerAddress == "" {
		return err
	}
	return config.ValidateAdvertisedAddress("peer address", d.PeerAddress)
}

func (d Descriptor) verifySignature() error {
	if err := d.validateFields(); err != nil {
		return err
	}
	if !d.PublicKey.Verify(d.buildStatement().ComputeDigest(), d.Signature) {
		return errors.New("signature does not match the other fields; only its operator can change a descriptor, with 'nerova descriptor create'")
	}
	return nil
}

func (d Descriptor) buildStatement() votingkey.Statement {
	var w codec.Writer
	d.PublicKey.EncodeTo(&w)
	w.ShortBytes([]byte(d.Operator))
	w.ShortBytes([]byte(d.PeerAddress))
	return votingkey.Statement{Domain: protocol.DomainDescriptor, Value: w}
}

// maxTOMLFileSize holds a network definition with protocol.MaxAssets assets.
const maxTOMLFileSize = 8 << 20

func readTOMLFile(path string, value any) error {
	if info, err := os.Stat(path); err == nil && info.Size() > maxTOMLFileSize {
		return fmt.Errorf("size is %d bytes, maximum is %d", info.Size(), maxTOMLFileSize)
	}
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return config.DecodeTOML(contents, value)
}
