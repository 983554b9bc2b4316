package snapshot

import (
	"math"

	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// CheckOwnVote does for a downloaded or restored certificate what replay does: a signature of
// this key that the record lacks proves that the disk is outdated. The mark is
// durable before the certificate is stored, because no later start reads it again.
func CheckOwnVote(transitions protocol.TransitionChain, keySigner *signer.Signer, key protocol.PublicKey, certified protocol.CertifiedHeader) error {
	validators := transitions.FindGoverning(certified.Header.Height).NextValidators
	index, isValidator := validators.FindIndex(key)
	if !isValidator {
		return nil
	}
	if vote, hasSigned := certified.Certificate.FindVote(index); hasSigned && !keySigner.Record().Covers(vote.Ballot) {
		return markRecordStale(keySigner)
	}
	return nil
}

// RecordSkippedCertificates must precede storing a chain whose certificates from
// firstHeight to lastHeight this node will never check. It assumes that they hold
// such a signature, unless the signing record accounts for all those heights or
// key joined later. Fencing new keys would halt a network that adds a third of its power.
func RecordSkippedCertificates(transitions protocol.TransitionChain, keySigner *signer.Signer, key protocol.PublicKey, firstHeight, lastHeight uint64) error {
	record := keySigner.Record()
	firstHeight = max(firstHeight, record.FenceHeight+1, findJoinHeight(transitions, key))
	if len(record.Ballots) > 0 {
		firstHeight = max(firstHeight, record.Ballots[0].Height)
	}
	if firstHeight > lastHeight {
		return nil
	}
	return markRecordStale(keySigner)
}

// findJoinHeight returns the first height whose set holds key, or math.MaxUint64.
func findJoinHeight(transitions protocol.TransitionChain, key protocol.PublicKey) uint64 {
	for _, checkpoint := range transitions.Checkpoints() {
		if _, isValidator := checkpoint.NextValidators.FindIndex(key); isValidator {
			return checkpoint.Header.Height + 1
		}
	}
	return math.MaxUint64
}

func markRecordStale(keySigner *signer.Signer) error {
	if record := keySigner.Record(); record.IsStale || record.IsOverridden {
		return nil
	}
	return keySigner.MarkStale()
}
