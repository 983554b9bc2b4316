package signer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
)

// The reasons for which a Service refuses a request. Nothing of a refused request is stored.
var (
	ErrFenced      = errors.New("signing is fenced")
	ErrConflict    = errors.New("ballot conflicts with a signed ballot")
	ErrRegression  = errors.New("ballot precedes the last signed ballot")
	ErrMissingLock = errors.New("precommit lacks the prevote certificate of its block and round")
	ErrLocked      = errors.New("prevote contradicts the lock")
	ErrNotEarly    = errors.New("ballot cannot be signed before its parent commits")
)

// ErrUnavailable means that a request or its reply was lost, so the request may or may not have been executed. The
// caller keeps following the chain without voting, and repeats the request. A Signer in the same process never returns it.
var ErrUnavailable = votingkey.ErrUnavailable

// Service is all that a running validator needs from the owner of its voting key, signing record and lock.
type Service interface {
	// Execute applies request atomically, with at most one write of the record, and replies once that is durable.
	// Repeating the last request returns the same reply. It blocks, so the event loop must not call it.
	Execute(request Request) (Reply, error)
}

// Request changes the signing record. Its parts apply in the order of the fields. The zero value only reads the State.
type Request struct {
	// Fence, unless it is nil, forbids signing at or below that height, and the early ballots of the next. It creates a missing
	// record, clears the stale flag, ends an override and never lowers the fence.
	Fence *uint64
	// MarksStale forbids signing until the next fence or override.
	MarksStale bool
	// Ballots are of one height and of distinct types, and ascend by round and type. Each must follow the last signed ballot, or be in the record.
	// Early ballots of the next height do not count for that. The node has committed the parent.
	Ballots []protocol.Ballot
	// Lock is the prevote certificate of the precommit in Ballots. If Ballots also holds that prevote, the stored copy
	// gets its signature at ValidatorIndex. So the prevote that completes a certificate shares an fsync with the precommit.
	Lock           *protocol.Certificate
	ValidatorIndex uint16
	// Unlock belongs to the prevote in Ballots.
	Unlock Unlock
	// EarlyBallots ascend by type. Each must extend the lock that Ballots leave, or be in the record.
	EarlyBallots []EarlyBallot

	// Only a Shared signer reads the other fields.

	// Sender is zero for a command, which only reads the State or marks the record as stale. A server sets its Node from the connection.
	Sender Process
	// Nonce must be the State's for a fence, ballots or a grant. Epoch must be the one that Sender holds, for a fence or ballots.
	Nonce, Epoch uint64
	// Grant, unless it is nil, makes Sender the holder of the next epoch. The request then changes nothing else.
	Grant *Grant
	// Note, unless it is empty, replaces the sender's entry in State.Nodes. The signer does not interpret it.
	Note []byte
}

// Reply answers a Request.
type Reply struct {
	// Signatures has one entry for each of Request.ListBallots.
	Signatures []protocol.Signature
	State      State
}

// State is the signing record with the verdict of the restore detectors. The caller must not modify its ballots or lock.
type State struct {
	Record
	// HasRecord is false if the record is missing, unreadable or corrupt. Nothing is signed until a fence or an override.
	HasRecord bool
	// IsUnconfirmedCopy means that the record is a copy from before a first start, and has not been written since.
	// It is intact if its network is only being founded. The caller decides that, with a fence or the stale flag.
	IsUnconfirmedCopy bool
	// WasOverridden stays true after Record.IsOverridden has ended.
	WasOverridden bool
	Sharing
}

// ChangesFence reports whether the request sets the fence or the stale flag.
func (r Request) ChangesFence() bool { return r.Fence != nil || r.MarksStale }

// ListBallots returns Ballots, followed by the ballots of EarlyBallots.
func (r Request) ListBallots() []protocol.Ballot {
	ballots := slices.Clone(r.Ballots)
	for _, early := range r.EarlyBallots {
		ballots = append(ballots, early.Ballot)
	}
	return ballots
}

// ApplyFence returns the state after the fence and the stale flag of request.
func (s State) ApplyFence(request Request) State {
	if request.ChangesFence() {
		s.Record, s.HasRecord, s.IsUnconfirmedCopy = s.withFence(request), true, false
	}
	return s
}

func (r Record) withFence(request Request) Record {
	if request.Fence != nil {
		r.FenceHeight, r.IsOverridden, r.IsStale = max(r.FenceHeight, *request.Fence), false, false
	}
	r.IsStale = r.IsStale || request.MarksStale
	return r
}

// GetState returns the durable state. It never waits for the disk.
func (s *Signer) GetState() State {
	record := s.record.Load()
	if record == nil {
		return State{}
	}
	return State{Record: record.Record, HasRecord: true, IsUnconfirmedCopy: record.isUnconfirmedCopy, WasOverridden: record.clearedFenceHeight != 0}
}

// Execute implements Service. After an I/O error the ballots count as not signed, and the request may be repeated.
func (s *Signer) Execute(request Request) (Reply, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	record, isChanged := s.getRecordOrZero(), request.ChangesFence()
	record.Record = record.withFence(request)
	ballots := request.ListBallots()
	if len(ballots) > 0 && (record.IsStale || (!s.HasRecord() && !isChanged)) {
		return Reply{}, fmt.Errorf("%w: signing record %s is missing, corrupt or stale", ErrFenced, s.recordFile.path)
	}
	lock, signatures := request.Lock, make([]protocol.Signature, len(ballots))
	for index, ballot := range ballots {
		if record.IsFenced(ballot) {
			return Reply{}, fmt.Errorf("%w through height %d: %s", ErrFenced, record.FenceHeight, describeBallot(ballot))
		}
		if first := ballots[0]; index < len(request.Ballots) && ballot.Height != first.Height {
			return Reply{}, fmt.Errorf("one request holds the %s and the %s, expected one height", describeBallot(first), describeBallot(ballot))
		}
		if !slices.Contains(record.ListBallots(), ballot) {
			updated, err := record.withRequestedBallot(request, index, lock)
			if err != nil {
				return Reply{}, err
			}
			record, isChanged = updated, true
		}
		var err error
		if signatures[index], err = s.key.SignDigest(ballot.ComputeDigest(s.genesis)); err != nil {
			return Reply{}, fmt.Errorf("sign the %s: %w", describeBallot(ballot), err)
		}
		if lock != nil && lock.Ballot == ballot {
			lock = completeLock(*lock, request.ValidatorIndex, signatures[index])
		}
	}
	if isChanged {
		if err := s.storeRecord(record); err != nil {
			return Reply{}, err
		}
	}
	return Reply{Signatures: signatures, State: s.GetState()}, nil
}

// withRequestedBallot returns the record after signing the entry of request.ListBallots at index.
func (r storedRecord) withRequestedBallot(request Request, index int, lock *protocol.Certificate) (storedRecord, error) {
	if index >= len(request.Ballots) {
		return r.withEarlyBallot(request.EarlyBallots[index-len(request.Ballots)])
	}
	updated, err := r.withBallot(request.Ballots[index], lock)
	return updated, cmp.Or(err, r.checkLock(request.Ballots[index], request.Unlock))
}

// completeLock returns a copy, so that the caller of a failed request never sees signature.
func completeLock(lock protocol.Certificate, validatorIndex uint16, signature protocol.Signature) *protocol.Certificate {
	lock.Signatures = slices.Clone(lock.Signatures)
	for index, entry := range lock.Signatures {
		if entry.ValidatorIndex == validatorIndex {
			lock.Signatures[index].Signature = signature
		}
	}
	return &lock
}

// MarkStale is Execute for Request.MarksStale. The proof that the record lacks a vote may not be available again after a crash.
func (s *Signer) MarkStale() error {
	_, err := s.Execute(Request{MarksStale: true})
	return err
}
