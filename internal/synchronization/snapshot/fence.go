package snapshot

import (
	"math"

	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// CheckOwnVote does for a downloaded or restored certificate what replay does: a signature of
// this key that the record lacks proves that the disk is outdated. The mark is
// durable before the certificate is stored, because no later start reads it again.
func CheckOwnVote(transitions protocol.TransitionChain, keySigner signer.Service, key protocol.PublicKey, certified protocol.CertifiedHeader) error {
	validators := transitions.FindGoverning(certified.Header.Height).NextValidators
	index, isValidator := validators.FindIndex(key)
	if !isValidator {
		return nil
	}
	vote, hasSigned := certified.Certificate.FindVote(index)
	if !hasSigned {
		return nil
	}
	return markStaleUnless(keySigner, func(record signer.Record) bool { return record.Covers(vote.Ballot) })
}

// RecordSkippedCertificates must precede storing a chain whose certificates from
// firstHeight to lastHeight this node will never check. It assumes that they hold
// such a signature, unless the signing record accounts for all those heights or
// key joined later. Fencing new keys would halt a network that adds a third of its power.
func RecordSkippedCertificates(transitions protocol.TransitionChain, keySigner signer.Service, key protocol.PublicKey, firstHeight, lastHeight uint64) error {
	return markStaleUnless(keySigner, func(record signer.Record) bool {
		firstHeight := max(firstHeight, record.FenceHeight+1, findJoinHeight(transitions, key))
		if len(record.Ballots) > 0 {
			firstHeight = max(firstHeight, record.Ballots[0].Height)
		}
		return firstHeight > lastHeight
	})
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

// markStaleUnless reads the record after the caller has seen the certificates, because another node may share the signer.
func markStaleUnless(keySigner signer.Service, isComplete func(signer.Record) bool) error {
	reply, err := keySigner.Execute(signer.Request{})
	if record := reply.State.Record; err != nil || record.IsStale || record.IsOverridden || isComplete(record) {
		return err
	}
	_, err = keySigner.Execute(signer.Request{MarksStale: true})
	return err
}
