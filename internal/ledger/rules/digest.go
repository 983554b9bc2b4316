package rules

import (
	"encoding/json"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// computeDigest hashes what this build computes for the version's vectors, not
// the outcomes that they expect. It uses no other definition, so the digest is
// the same in every release.
func (d *Definition) computeDigest() (protocol.Hash, error) {
	var w codec.Writer
	w.Uint16(uint16(d.Version))
	if d.Config.IsInRulesDigest {
		w.Bytes(d.Config.Encode())
	}
	// A new version has no vectors until they have been recorded with it.
	if len(d.Vectors) == 0 {
		return protocol.ComputeHash(protocol.DomainRules, w), nil
	}
	var vectors Vectors
	if err := json.Unmarshal(d.Vectors, &vectors); err != nil {
		return protocol.Hash{}, err
	}
	outcomes, err := vectors.executeBlocks(func(protocol.Version) (*Definition, error) { return d, nil })
	for _, outcome := range outcomes {
		w.Bool(outcome.Rejection == "")
		outcome.BlockHash.EncodeTo(&w)
		w.Fixed(outcome.Precommit[:])
	}
	return protocol.ComputeHash(protocol.DomainRules, w), err
}
