package datadir

import (
	"errors"
	"fmt"
	"io"
	"os"

	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/operations/remotesigner"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// Key is the voting key of a home: a *protocol.PrivateKey or a *remotesigner.Client.
type Key interface {
	votingkey.Key
	protocol.Signer
}

// LoadIdentity returns the key of the node in home and the genesis of its network.
// It does not contact a remote signer.
func LoadIdentity(home string) (key Key, _ *genesis.Document, err error) {
	if !remotesigner.HasCredential(home) {
		if key, err = keyfile.Load(config.KeyPath(home)); err != nil {
			return nil, nil, err
		}
	}
	document, err := genesis.Load(config.GenesisPath(home))
	if err == nil && key == nil {
		key, err = remotesigner.OpenClient(home, document.Hash())
	}
	if err != nil {
		return nil, nil, err
	}
	return key, document, nil
}

// LoadKey is LoadIdentity for a command. A key file needs no genesis.
func LoadKey(home string) (Key, error) {
	if !remotesigner.HasCredential(home) {
		return keyfile.Load(config.KeyPath(home))
	}
	key, _, err := LoadIdentity(home)
	return key, err
}

// openService returns the embedded or remote signer of home, and excludes a running node until closer is closed.
func openService(home string) (_ signer.Service, _ protocol.PublicKey, closer io.Closer, _ error) {
	if !remotesigner.HasCredential(home) {
		opened, key, err := openNodeRecord(home)
		return opened, key, opened, err
	}
	key, _, err := LoadIdentity(home)
	if err != nil {
		return nil, protocol.PublicKey{}, nil, err
	}
	client := key.(*remotesigner.Client)
	// A restore needs the signer only at its end, which may be hours later.
	if _, err := client.Execute(signer.Request{}); err != nil {
		return nil, protocol.PublicKey{}, nil, err
	}
	closer, err = lockHome(home)
	return client, key.PublicKey(), closer, err
}

// openNodeRecord opens the embedded signer, which also excludes a running node.
func openNodeRecord(home string) (*signer.Signer, protocol.PublicKey, error) {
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
