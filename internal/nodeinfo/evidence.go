package nodeinfo

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"nerova.example/ledger/protocol"
)

// LoadEvidence reads and verifies an evidence file. A missing file holds no evidence.
func LoadEvidence(path string, genesis protocol.Hash) ([]protocol.Evidence, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	pairs, err := parseEvidence(content, genesis)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return pairs, nil
}

// SelectValidEvidence returns the complete lines of an evidence file that verify.
func SelectValidEvidence(content []byte, genesis protocol.Hash) (valid []byte) {
	for line := range bytes.Lines(content) {
		if _, err := parseEvidence(line, genesis); err == nil && bytes.HasSuffix(line, []byte("\n")) {
			valid = append(valid, line...)
		}
	}
	return valid
}

func parseEvidence(content []byte, genesis protocol.Hash) ([]protocol.Evidence, error) {
	pairs := []protocol.Evidence{}
	for line := range bytes.Lines(content) {
		var pair protocol.Evidence
		err := json.Unmarshal(line, &pair)
		if err == nil {
			err = pair.Verify(genesis)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", len(pairs)+1, err)
		}
		pairs = append(pairs, pair)
	}
	return pairs, nil
}
