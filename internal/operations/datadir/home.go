package datadir

import (
	"errors"
	"fmt"
	"io"
	"os"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// LoadIdentity returns the key of the node in home and the genesis of its network.
func LoadIdentity(home string) (*protocol.PrivateKey, *genesis.Document, error) {
	key, err := keyfile.Load(config.KeyPath(home))
	if err != nil {
		return nil, nil, err
	}
	document, err := genesis.Load(config.GenesisPath(home))
	return key, document, err
}

// openSigner also excludes a running node.
func openSigner(home string) (*signer.Signer, protocol.PublicKey, error) {
	key, document, err := LoadIdentity(home)
	if err != nil {
		return nil, protocol.PublicKey{}, err
	}
	settings, err := config.Load(home)
	if err != nil {
		return nil, protocol.PublicKey{}, err
	}
	opened, err := signer.Open(vfs.OS, config.SignerDirectory(home), settings.SigningMarkPath(home), key, document.Hash())
	return opened, key.PublicKey(), explainLock(err)
}

// lockHome takes the lock that a node takes first and holds while it runs.
func lockHome(home string) (io.Closer, error) {
	if _, err := os.Stat(config.GenesisPath(home)); err != nil {
		return nil, fmt.Errorf("%s is not a node's home directory: %w", home, err)
	}
	if err := vfs.OS.MkdirAll(config.SignerDirectory(home)); err != nil {
		return nil, err
	}
	lock, err := vfs.OS.LockDirectory(config.SignerDirectory(home))
	return lock, explainLock(err)
}

func explainLock(err error) error {
	if errors.Is(err, vfs.ErrLocked) {
		return fmt.Errorf("stop the node first: %w", err)
	}
	return err
}
