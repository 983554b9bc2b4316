package signer

import (
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// maxEarlyBallotCount counts the proposal and the prevote.
const maxEarlyBallotCount = 2

// EarlyBallot is a proposal or prevote of round 0 for a block whose parent the node has not committed.
type EarlyBallot struct {
	Ballot protocol.Ballot
	// Header is that of the ballot's block. It shows the parent.
	Header protocol.Header
}

// Extends reports whether the block is a child of the one that lock certifies, under the same protocol version.
func (e EarlyBallot) Extends(lock *protocol.Certificate) bool {
	return lock != nil && lock.Height+1 == e.Ballot.Height && lock.Version == e.Ballot.Version && lock.BlockHash == e.Header.ParentHash
}

func (e EarlyBallot) validate() error {
	ballot, header := e.Ballot, e.Header
	if !ballot.CanBeEarly() {
		return fmt.Errorf("%w: %s of protocol version %d", ErrNotEarly, describeBallot(ballot), ballot.Version)
	}
	// A header that the decoder rejects would make the whole record unreadable.
	_, err := codec.Decode(codec.Encode(header), protocol.ReadHeader)
	if err != nil || header.Height != ballot.Height || header.Version != ballot.Version || header.ComputeHash() != ballot.BlockHash {
		return fmt.Errorf("%w: the header is not that of the %s for block %s", ErrNotEarly, describeBallot(ballot), ballot.BlockHash)
	}
	return nil
}

// withEarlyBallot is withBallot for an early ballot. It changes neither Ballots nor Lock: the parent may still lose, so its
// height needs the lock for safety and later rounds for progress (model/overlap_parent.pml, model/progress.pml).
//
// The lock is at the height of Ballots, whose parent is committed. So at most two heights overlap, on which the fence relies.
func (r storedRecord) withEarlyBallot(early EarlyBallot) (storedRecord, error) {
	if err := early.validate(); err != nil {
		return r, err
	}
	if err := r.checkOrder(early.Ballot); err != nil {
		return r, err
	}
	if !early.Extends(r.Lock) {
		return r, fmt.Errorf("%w: the last precommit is not for block %s, the parent of the %s", ErrNotEarly, early.Header.ParentHash, describeBallot(early.Ballot))
	}
	r.EarlyBallots, r.EarlyHeader = slices.Concat(r.EarlyBallots, []protocol.Ballot{early.Ballot}), &early.Header
	return r, nil
}
