package signer

import (
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	formatVersion = 1
	voteTypeCount = int(protocol.VoteTimeout)
	// minClearedFenceHeight records an override of a record that had no fence. Every release preserves the field.
	minClearedFenceHeight = 1
)

// Record is what a validator must remember to resume voting safely.
type Record struct {
	// Ballots holds the latest ballot of each type at the last signed height, in signing order.
	Ballots []protocol.Ballot
	// Lock is the prevote certificate of the latest precommit at that height, or nil.
	Lock *protocol.Certificate
	// FenceHeight is the highest height at which signing is forbidden.
	FenceHeight uint64
	// IsOverridden is true from OverrideFence until a ballot above the cleared fence is signed or
	// a new fence is set.
	IsOverridden bool
	// IsStale is true from Request.MarksStale or a detected restore until a fence or an override.
	IsStale bool
}

// storedRecord is the payload of the record file.
type storedRecord struct {
	Record
	publicKey          protocol.PublicKey
	genesis            protocol.Hash
	clearedFenceHeight uint64
	// isUnconfirmedCopy is not encoded. The file of such a record stays unchanged, so each Open finds it again.
	isUnconfirmedCopy bool
}

func describeBallot(ballot protocol.Ballot) string {
	return fmt.Sprintf("%s at height %d, round %d", ballot.Type, ballot.Height, ballot.Round)
}

// GetLastBallot returns the zero ballot, which precedes all others, if nothing was signed.
func (r Record) GetLastBallot() protocol.Ballot {
	if len(r.Ballots) == 0 {
		return protocol.Ballot{}
	}
	return r.Ballots[len(r.Ballots)-1]
}

// GetParentHeight returns the parent of the highest height at which the key may have signed. A
// ballot shows that its parent was committed, and a forgotten precommit at the fence can still
// complete a certificate.
func (r Record) GetParentHeight() uint64 { return max(r.getHighestStep().Height, 1) - 1 }

// Covers reports whether the record or the fence accounts for a signature of its key on ballot.
// If not, the disk is outdated or a second process holds the key.
func (r Record) Covers(ballot protocol.Ballot) bool {
	return !r.conflictsWith(ballot) && (ballot.Height <= r.FenceHeight || r.mayHaveHeld(ballot))
}

func (r Record) conflictsWith(ballot protocol.Ballot) bool {
	return slices.ContainsFunc(r.Ballots, func(signed protocol.Ballot) bool {
		return signed.CompareStep(ballot) == 0 && signed != ballot
	})
}

// mayHaveHeld reports whether the record holds ballot or one that replaces it. A later step of
// another type does not suffice: a restored validator may sign that before a peer returns ballot.
func (r Record) mayHaveHeld(ballot protocol.Ballot) bool {
	return slices.ContainsFunc(r.Ballots, func(signed protocol.Ballot) bool {
		return signed.Height > ballot.Height || (signed.Type == ballot.Type && signed.CompareStep(ballot) >= 0)
	})
}

// withBallot returns the record after signing ballot and leaves the receiver's slices unchanged.
func (r storedRecord) withBallot(ballot protocol.Ballot, lock *protocol.Certificate) (storedRecord, error) {
	last := r.GetLastBallot()
	if r.conflictsWith(ballot) {
		return r, fmt.Errorf("%w: %s for block %s", ErrConflict, describeBallot(ballot), ballot.BlockHash)
	}
	if ballot.CompareStep(last) < 0 {
		return r, fmt.Errorf("%w: %s precedes %s", ErrRegression, describeBallot(ballot), describeBallot(last))
	}
	// A ballot that the decoder rejects would make the whole record unreadable.
	if _, err := codec.Decode(codec.Encode(ballot), protocol.ReadBallot); err != nil {
		return r, fmt.Errorf("%s: %w", describeBallot(ballot), err)
	}
	if ballot.Height > last.Height {
		r.Ballots, r.Lock = nil, nil
	}
	if ballot.Type == protocol.VotePrecommit {
		prevote := ballot
		prevote.Type = protocol.VotePrevote
		if lock == nil || lock.Ballot != prevote {
			return r, fmt.Errorf("%w: %s", ErrMissingLock, describeBallot(ballot))
		}
		r.Lock = new(*lock)
	}
	otherTypes := slices.DeleteFunc(slices.Clone(r.Ballots), func(signed protocol.Ballot) bool { return signed.Type == ballot.Type })
	r.Ballots = slices.Concat(otherTypes, []protocol.Ballot{ballot})
	r.IsOverridden = r.IsOverridden && ballot.Height <= r.clearedFenceHeight
	return r, nil
}

// EncodeTo implements codec.Encoder.
func (r storedRecord) EncodeTo(w *codec.Writer) {
	w.Uint16(formatVersion)
	r.publicKey.EncodeTo(w)
	r.genesis.EncodeTo(w)
	w.Uint64(r.clearedFenceHeight)
	w.Uint64(r.FenceHeight)
	w.Bool(r.IsOverridden)
	w.Bool(r.IsStale)
	codec.WriteList(w, r.Ballots)
	w.Bool(r.Lock != nil)
	if r.Lock != nil {
		r.Lock.EncodeTo(w)
	}
}

func readStoredRecord(r *codec.Reader) storedRecord {
	if version := r.Uint16(); version != formatVersion {
		r.Failf("format version is %d, this release supports %d", version, formatVersion)
	}
	record := storedRecord{publicKey: protocol.ReadPublicKey(r), genesis: protocol.ReadHash(r), clearedFenceHeight: r.Uint64()}
	record.FenceHeight = r.Uint64()
	record.IsOverridden, record.IsStale = r.Bool(), r.Bool()
	record.Ballots = codec.ReadList(r, voteTypeCount, protocol.HashSize, protocol.ReadBallot)
	if r.Bool() {
		record.Lock = new(protocol.ReadCertificate(r))
	}
	return record
}
