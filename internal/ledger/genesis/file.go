package genesis

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/protocol"
)

// Load reads and validates the document at path.
func Load(path string) (*Document, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read genesis document: %w", err)
	}
	document, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("genesis document %s: %w", path, err)
	}
	return document, nil
}

// Parse decodes and validates a sealed document. An unknown field is an error.
func Parse(data []byte) (*Document, error) {
	data = bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\uFEFF")))
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	var document Document
	if err := decoder.Decode(&document); err != nil {
		return nil, fmt.Errorf("decode JSON: %w", err)
	}
	if offset := decoder.InputOffset(); offset != int64(len(data)) {
		return nil, fmt.Errorf("unexpected data after the JSON object at offset %d", offset)
	}
	if err := document.Validate(); err != nil {
		return nil, err
	}
	if document.StateRoot == (protocol.Hash{}) {
		return nil, errors.New("state_root is missing")
	}
	return &document, nil
}

// Save writes the document to path atomically.
func (d *Document) Save(path string) error {
	data, err := json.MarshalIndent(d, "", "  ")
	if err != nil {
		return fmt.Errorf("encode genesis document: %w", err)
	}
	return vfs.WriteFileAtomically(vfs.OS, path, append(data, '\n'))
}
