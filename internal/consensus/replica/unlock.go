package replica

import (
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// findUnlock returns the facts with which the signer checks a prevote of the current height against its own lock.
func (r *Replica) findUnlock(ballot protocol.Ballot) (unlock signer.Unlock) {
	if ballot.Type != protocol.VotePrevote {
		return unlock
	}
	unlock.CertifiedRound, _ = r.machine.FindCertifiedRound(ballot.BlockHash)
	if lock := r.signing.GetState().Lock; lock != nil && lock.Height == ballot.Height {
		locked, hasLocked := r.pipeline.FindCandidate(lock.BlockHash)
		prevoted, hasPrevoted := r.pipeline.FindCandidate(ballot.BlockHash)
		if hasLocked && hasPrevoted && locked.Block.Header.ParentHash != r.head.Hash {
			unlock.Fork = &signer.Fork{Locked: locked.Block.Header, Prevoted: prevoted.Block.Header}
		}
	}
	return unlock
}
