package checker

import (
	"math/big"

	"nerova.example/ledger/protocol"
)

// HeaderSummary is what summaries keep of a certified header.
type HeaderSummary struct {
	Height uint64        `json:"height"`
	Hash   protocol.Hash `json:"hash"`
	// TimeMs is the block time in Unix milliseconds.
	TimeMs           int64            `json:"time_ms"`
	IsLeaderless     bool             `json:"is_leaderless,omitempty"`
	Round            uint32           `json:"round,omitempty"`
	Version          protocol.Version `json:"version"`
	NextVersion      protocol.Version `json:"next_version"`
	TransactionCount uint32           `json:"transaction_count,omitempty"`
	// Signers is a big-endian bitmap of the certificate's validator indexes.
	Signers []byte `json:"signers"`
}

func summarizeHeader(certified protocol.CertifiedHeader) HeaderSummary {
	var signers big.Int
	for _, signature := range certified.Certificate.Signatures {
		signers.SetBit(&signers, int(signature.ValidatorIndex), 1)
	}
	header := certified.Header
	return HeaderSummary{
		Height: header.Height, Hash: header.ComputeHash(), TimeMs: int64(header.TimeMs),
		IsLeaderless: header.ProposerIndex == protocol.NoProposer, Round: certified.Certificate.Round,
		Version: header.Version, NextVersion: header.NextVersion, TransactionCount: header.TransactionCount,
		Signers: signers.Bytes(),
	}
}

// listCommonSigners returns the validators that signed both certificates.
func listCommonSigners(first, second HeaderSummary) (indexes []int) {
	common := new(big.Int).SetBytes(first.Signers)
	common.And(common, new(big.Int).SetBytes(second.Signers))
	for index := range common.BitLen() {
		if common.Bit(index) == 1 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// headerVerifier follows one chain from genesis. It takes the validator set and
// the version of each height from the headers before it.
type headerVerifier struct {
	// source names the chain in messages.
	source     string
	genesis    protocol.Hash
	last       protocol.Header
	validators *protocol.ValidatorSet
	violations *Violations
}

func newHeaderVerifier(source string, genesis protocol.Checkpoint, violations *Violations) *headerVerifier {
	return &headerVerifier{
		source: source, genesis: genesis.Header.ComputeHash(), last: genesis.Header,
		validators: genesis.NextValidators, violations: violations,
	}
}

// verifyHeader advances to certified. The caller may skip heights that are not
// transitions; nextValidators is needed only for a transition.
func (v *headerVerifier) verifyHeader(certified protocol.CertifiedHeader, nextValidators *protocol.ValidatorSet) {
	header := certified.Header
	if _, err := certified.Verify(v.genesis, v.last.NextVersion, v.validators); err != nil {
		v.violations.addf(KindInvalidCertificate, "%s, height %d: %v", v.source, header.Height, err)
	}
	if header.Height == v.last.Height+1 && header.ParentHash != v.last.ComputeHash() {
		v.violations.addf(KindFork, "%s, height %d: parent is %s, expected %s", v.source, header.Height, header.ParentHash, v.last.ComputeHash())
	}
	if header.TimeMs <= v.last.TimeMs {
		v.violations.addf(KindInvalidBlock, "%s, height %d: time_ms %d does not exceed %d", v.source, header.Height, header.TimeMs, v.last.TimeMs)
	}
	if header.NextVersion < header.Version {
		v.violations.addf(KindInvalidBlock, "%s, height %d: version falls from %d to %d", v.source, header.Height, header.Version, header.NextVersion)
	}
	v.last = header
	if header.NextValidatorsHash == v.validators.Hash() {
		return
	}
	if err := (protocol.Checkpoint{CertifiedHeader: certified, NextValidators: nextValidators}).Validate(); err != nil {
		v.violations.addf(KindInvalidBlock, "%s: %v", v.source, err)
		return
	}
	v.validators = nextValidators
}
