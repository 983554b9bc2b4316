package remotesigner

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/storage/signer"
)

// revocation is the file with which a signer has given its record back to a node. It never signs again.
type revocation struct {
	Node string
	// Record is the exported record, until Node has stored it. Afterwards it would be outdated.
	Record []byte
}

// custody is the signer's right to use the key.
type custody struct {
	fs     vfs.FS
	path   string
	signer *signer.Signer

	// mutex is held for reading by each use of the key or the record.
	mutex      sync.RWMutex
	revocation *revocation
}

func getRevocationPath(home string) string { return filepath.Join(home, "revoked.json") }

// IsRevoked reports whether a node has taken the record back from the signer in home.
func IsRevoked(home string) bool { return pathExists(getRevocationPath(home)) }

func loadCustody(files vfs.FS, home string, opened *signer.Signer) (*custody, error) {
	c := &custody{fs: files, path: getRevocationPath(home), signer: opened}
	encoded, err := vfs.ReadFile(files, c.path)
	if errors.Is(err, fs.ErrNotExist) {
		return c, nil
	} else if c.revocation = new(revocation); err == nil {
		err = json.Unmarshal(encoded, c.revocation)
	}
	if err != nil {
		return nil, fmt.Errorf("the signer was revoked, and %s is unreadable: %w", c.path, err)
	}
	return c, nil
}

func (c *custody) runUnlessRevoked(use func() error) error {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.revocation != nil {
		return c.newRevokedError()
	}
	return use()
}

func (c *custody) newRevokedError() error {
	return fmt.Errorf("%w: node %q has revoked the signer with 'nerova signer disconnect'", ErrRefused, c.revocation.Node)
}

// revokeSigner returns the record to one node, as often as that asks, until it reports that it has stored it.
func (c *custody) revokeSigner(node Node, isRecordStored bool) (exported []byte, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.revocation == nil {
		// It applies at once, because a write that fails may still have reached the disk.
		c.revocation = &revocation{Node: node.Name, Record: c.signer.ExportRecord()}
	} else if c.revocation.Node != node.Name {
		return nil, c.newRevokedError()
	}
	if isRecordStored {
		c.revocation.Record = nil
	}
	encoded, err := json.Marshal(c.revocation)
	if err == nil {
		err = vfs.WriteFileAtomically(c.fs, c.path, encoded)
	}
	if err == nil {
		err = c.signer.MarkStale()
	}
	if err != nil {
		return nil, fmt.Errorf("store the revocation: %w", err)
	}
	return c.revocation.Record, nil
}
