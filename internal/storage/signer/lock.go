package signer

import (
	"fmt"

	"nerova.example/ledger/protocol"
)

// Unlock states why a prevote may name another block than the lock. The zero value gives no reason.
//
// The signer does not verify the certificate, for which it would have to follow the validator set. Neither
// reason depends on the lock that the node knows, and neither becomes false later. So a node that is paused, lagging
// or restored cannot state a false one. Only a Byzantine node can, and it still gets no second signature for a step.
type Unlock struct {
	// CertifiedRound is the highest round in which the prevoted block has a prevote certificate.
	CertifiedRound uint32
	// Fork, unless it is nil, shows that the locked block belongs to an abandoned chain.
	Fork *Fork
}

// Fork holds the headers of two blocks of one height with different parents. The node has executed
// Prevoted on its committed head, so no vote for Locked can decide that chain.
type Fork struct{ Locked, Prevoted protocol.Header }

func (f *Fork) abandons(locked, prevoted protocol.Hash) bool {
	return f != nil && f.Locked.ParentHash != f.Prevoted.ParentHash && f.Locked.ComputeHash() == locked && f.Prevoted.ComputeHash() == prevoted
}

// checkLock applies rule R2 to a new ballot. The node applies it too, but its lock may be older than the record's.
func (r Record) checkLock(ballot protocol.Ballot, unlock Unlock) error {
	if ballot.Type != protocol.VotePrevote || r.Lock == nil || r.Lock.Height != ballot.Height {
		return nil
	}
	if r.Lock.BlockHash == ballot.BlockHash || unlock.CertifiedRound > r.Lock.Round || unlock.Fork.abandons(r.Lock.BlockHash, ballot.BlockHash) {
		return nil
	}
	return fmt.Errorf("%w: %s for block %s, but the lock is on block %s in round %d",
		ErrLocked, describeBallot(ballot), ballot.BlockHash, r.Lock.BlockHash, r.Lock.Round)
}
