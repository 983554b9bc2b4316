package rules

import "nerova.example/ledger/protocol"

func (d *Definition) computeDigest() (protocol.Hash, error) {
	return protocol.ComputeHash(protocol.DomainRules, []byte{byte(d.Version)}), nil
}
