package signer

import (
	"fmt"
	"slices"

	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	formatVersion = 1
	// earlyFormatVersion appends Record.EarlyHeader and Record.EarlyBallots. Only a record with
	// that header has it, so release 5 reads every record from before protocol version 6.
	earlyFormatVersion = 2
	voteTypeCount      = int(protocol.VoteTimeout)
	// minClearedFenceHeight records an override of a record that had no fence. Every release preserves the field.
	minClearedFenceHeight = 1
)

// Record is what a validator must remember to resume voting safely.
type Record struct {
	// Ballots holds the latest ballot of each type at the last signed height, in signing order. That height's parent is committed.
	Ballots []protocol.Ballot
	// Lock is the prevote certificate of the latest precommit at that height, or nil.
	Lock *protocol.Certificate
	// EarlyBallots holds the proposal and the prevote of round 0 at the next height, in signing order. They
	// prove no commit and cover no ballot of Ballots' height. They move to Ballots with the first other ballot of their own.
	EarlyBallots []protocol.Ballot
	// EarlyHeader is that of the block of the last early ballot, or nil. It outlasts the move, because a certificate does
	// not name its block's parent: only the header shows that the block is an orphan, and a standby has no other copy.
	EarlyHeader *protocol.Header
	// FenceHeight is the highest height at which all signing is forbidden. See IsFenced.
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

// GetLastBallot returns the last of Ballots, and never an early one. It returns the zero ballot, which precedes all others, if nothing was signed.
func (r Record) GetLastBallot() protocol.Ballot {
	if len(r.Ballots) == 0 {
		return protocol.Ballot{}
	}
	return r.Ballots[len(r.Ballots)-1]
}

// ListBallots returns Ballots and EarlyBallots, in ascending order of step.
func (r Record) ListBallots() []protocol.Ballot { return slices.Concat(r.Ballots, r.EarlyBallots) }

// ListBallotsAt returns those of ListBallots that have height.
func (r Record) ListBallotsAt(height uint64) []protocol.Ballot {
	return slices.DeleteFunc(r.ListBallots(), func(ballot protocol.Ballot) bool { return ballot.Height != height })
}

// GetHighestSignedHeight returns the highest height in ListBallots, or 0.
func (r Record) GetHighestSignedHeight() uint64 {
	if len(r.EarlyBallots) > 0 {
		return r.EarlyBallots[0].Height
	}
	return r.GetLastBallot().Height
}

// IsFenced reports whether the fence forbids ballot. A forgotten precommit at FenceHeight
// may have been followed by early ballots, so it forbids those of the next height too.
func (r Record) IsFenced(ballot protocol.Ballot) bool {
	return ballot.Height <= r.FenceHeight || (r.FenceHeight > 0 && ballot.Height-1 == r.FenceHeight && ballot.CanBeEarly())
}

// GetParentHeight returns the parent of the highest height at which the key may have precommitted. An ordinary
// ballot shows that its parent was committed, and a forgotten precommit at the fence can still
// complete a certificate.
func (r Record) GetParentHeight() uint64 { return max(r.getHighestStep().Height, 1) - 1 }

// Covers reports whether the record or the fence accounts for a signature of its key on ballot.
// If not, the disk is outdated or a second process holds the key.
func (r Record) Covers(ballot protocol.Ballot) bool {
	return !r.conflictsWith(ballot) && (r.IsFenced(ballot) || r.mayHaveHeld(ballot) || slices.Contains(r.EarlyBallots, ballot))
}

func (r Record) conflictsWith(ballot protocol.Ballot) bool {
	return slices.ContainsFunc(r.ListBallots(), func(signed protocol.Ballot) bool {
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

// checkOrder returns why ballot, which the record lacks, may not follow its ballots of the same or a lower height.
func (r Record) checkOrder(ballot protocol.Ballot) error {
	if r.conflictsWith(ballot) {
		return fmt.Errorf("%w: %s for block %s", ErrConflict, describeBallot(ballot), ballot.BlockHash)
	}
	last := r.GetLastBallot()
	if signed := r.ListBallotsAt(ballot.Height); len(signed) > 0 {
		last = signed[len(signed)-1]
	}
	if ballot.CompareStep(last) < 0 {
		return fmt.Errorf("%w: %s precedes %s", ErrRegression, describeBallot(ballot), describeBallot(last))
	}
	// A ballot that the decoder rejects would make the whole record unreadable.
	if _, err := codec.Decode(codec.Encode(ballot), protocol.ReadBallot); err != nil {
		return fmt.Errorf("%s: %w", describeBallot(ballot), err)
	}
	return nil
}

// withBallot returns the record after signing ballot and leaves the receiver's slices unchanged.
func (r storedRecord) withBallot(ballot protocol.Ballot, lock *protocol.Certificate) (storedRecord, error) {
	if err := r.checkOrder(ballot); err != nil {
		return r, err
	}
	if ballot.Height > r.GetLastBallot().Height {
		// The early ballots keep their steps even if another parent has committed, or has changed the version.
		r.Ballots, r.EarlyBallots, r.Lock = r.ListBallotsAt(ballot.Height), nil, nil
	}
	if r.EarlyHeader != nil && r.EarlyHeader.Height < ballot.Height {
		r.EarlyHeader = nil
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
	if r.EarlyHeader == nil {
		w.Uint16(formatVersion)
	} else {
		w.Uint16(earlyFormatVersion)
	}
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
	if r.EarlyHeader != nil {
		r.EarlyHeader.EncodeTo(w)
		codec.WriteList(w, r.EarlyBallots)
	}
}

func readStoredRecord(r *codec.Reader) storedRecord {
	version := r.Uint16()
	if version != formatVersion && version != earlyFormatVersion {
		r.Failf("format version is %d, this release supports %d and %d", version, formatVersion, earlyFormatVersion)
	}
	record := storedRecord{publicKey: protocol.ReadPublicKey(r), genesis: protocol.ReadHash(r), clearedFenceHeight: r.Uint64()}
	record.FenceHeight = r.Uint64()
	record.IsOverridden, record.IsStale = r.Bool(), r.Bool()
	record.Ballots = codec.ReadList(r, voteTypeCount, protocol.HashSize, protocol.ReadBallot)
	if r.Bool() {
		record.Lock = new(protocol.ReadCertificate(r))
	}
	if version == earlyFormatVersion {
		record.EarlyHeader = new(protocol.ReadHeader(r))
		if ballots := codec.ReadList(r, maxEarlyBallotCount, protocol.HashSize, protocol.ReadBallot); len(ballots) > 0 {
			record.EarlyBallots = ballots
		}
	}
	return record
}
