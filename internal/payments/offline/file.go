package offline

import (
	"fmt"
	"os"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// LoadDraft reads and verifies the file at path, which must belong to the network of genesisHash.
func LoadDraft(path string, genesisHash protocol.Hash) (*Draft, error) {
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	draft, err := ReadDraft(input)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	} else if draft.Body.Genesis != genesisHash {
		return nil, fmt.Errorf("%s belongs to the network with genesis %s, expected %s", path, draft.Body.Genesis, genesisHash)
	}
	return draft, nil
}

// Save atomically replaces the file at path.
func (d *Draft) Save(path string) error {
	contents, err := d.Encode()
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(vfs.OS, path, contents)
}
