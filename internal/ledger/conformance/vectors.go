package conformance

import (
	"encoding/json"
	"fmt"
	"os"
	"reflect"

	"nerova.example/ledger/internal/ledger/rules"
)

// LoadVectors reads a chain in JSON.
func LoadVectors(path string) (*rules.Vectors, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var vectors rules.Vectors
	if err := json.Unmarshal(data, &vectors); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return &vectors, nil
}

// ReplaceExpectedOutcomes leaves in vectors only what this build computed, and
// returns an error for the first block that expected another outcome.
func ReplaceExpectedOutcomes(vectors *rules.Vectors, outcomes []rules.Outcome) (err error) {
	vectors.Blocks = vectors.Blocks[:len(outcomes)]
	for index := range outcomes {
		block, actual := &vectors.Blocks[index], &outcomes[index]
		if err == nil && block.Expected != nil && !reflect.DeepEqual(block.Expected, actual) {
			err = fmt.Errorf("outcome of blocks[%d] at height %d differs from the expected outcome", index, actual.Height)
		}
		block.Expected = actual
	}
	return err
}
