package checker

import (
	"math/big"

	"nerova.example/ledger/protocol"
)

// RecordPrecommit adds evidence that the validator signed a precommit at height.
func (n *NodeSummary) RecordPrecommit(height uint64) { n.PrecommitHeights.addLine(height) }

// recordOwnPrecommit looks for the node's signature in a certificate that it stores, which validators signed.
// A certificate holds only a quorum, but a node's own precommit is usually in the one that it assembles.
func (n nodeInspector) recordOwnPrecommit(certificate protocol.Certificate, validators *protocol.ValidatorSet) {
	if n.Index >= len(n.input.Genesis.Validators) {
		return
	}
	if index, isMember := validators.FindIndex(n.input.Genesis.Validators[n.Index].PublicKey); isMember {
		if _, isSigner := certificate.FindVote(index); isSigner {
			n.RecordPrecommit(certificate.Height)
		}
	}
}

// countMissedVotes counts, for each validator of genesis, the heights of the trace at which it was a member and no precommit of it is known.
func (e *evaluation) countMissedVotes(run Run, commits commitTimes) {
	precommitHeights := map[int]lineSet{}
	for _, node := range run.Nodes {
		precommitHeights[node.Index] = node.PrecommitHeights
	}
	e.MissedVoteCounts = make([]int, len(run.Genesis.Validators))
	validators := run.Genesis.Checkpoint().NextValidators
	for _, block := range e.chain[1:] {
		if atMs := commits[block.Height]; atMs >= 0 && atMs <= run.DurationMs {
			signers := new(big.Int).SetBytes(block.Signers)
			for index, validator := range run.Genesis.Validators {
				position, isMember := validators.FindIndex(validator.PublicKey)
				if isMember && signers.Bit(position) == 0 && !precommitHeights[index].containsLine(block.Height) {
					e.MissedVoteCounts[index]++
				}
			}
		}
		if block.NextValidators != nil {
			validators = block.NextValidators
		}
	}
}
