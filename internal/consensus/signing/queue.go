// Package signing is the event loop's side of a signer.Service. It orders and groups the requests,
// and keeps a copy of the signer's state, so that no decision waits for a disk or a socket.
package signing

import (
	"fmt"
	"slices"
	"time"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// RetryInterval separates the attempts to reach an unavailable signer.
const RetryInterval = 100 * time.Millisecond

// Entry is a ballot with what its message needs besides the signature.
type Entry struct {
	Ballot protocol.Ballot
	// Lock is set for a precommit.
	Lock *protocol.Certificate
	// Unlock is set for a prevote.
	Unlock signer.Unlock
	// Early is the header of the ballot's block if its parent is not committed, and otherwise nil.
	Early *protocol.Header
	// Message is a wire.Vote or a wire.Proposal without its vote. It is nil if the ballot is only recorded.
	Message wire.Message
	// Signature is set by HandleReply.
	Signature protocol.Signature
}

func (e Entry) isEarly() bool { return e.Early != nil }

// batch is a request with the entries of its ballots, in ascending order of step. So the early ones are last.
type batch struct {
	request signer.Request
	entries []Entry
}

// Queue has at most one request in flight, so the signer sees the ballots of each height in the order in which they were cast, on any
// transport. Whatever is added meanwhile forms the next request, and shares its fsync.
type Queue struct {
	// state is that of the last reply, with the fence of the unanswered requests applied.
	state   signer.State
	waiting batch
	// unanswered is the last request until its reply, or nil. It is in flight unless retryAt is set.
	unanswered      *batch
	sentAt, retryAt time.Duration
	// unavailableErr is the error of the last attempt, until a reply.
	unavailableErr error
}

// NewQueue returns a Queue for a signer in state, which has no other client.
func NewQueue(state signer.State) *Queue { return &Queue{state: state} }

// GetState returns the signer's state. Its ballots are durable, and include every vote that this process has sent.
//
// Its fence and stale flag may not be durable yet. That is safe because both are facts about the votes of earlier
// processes, which a crash cannot invalidate: the next process repeats the handshake. Two actions do need
// them on disk. A later ballot follows them in the queue, and a commit must wait for IsFenceDurable.
func (q *Queue) GetState() signer.State { return q.state }

// IsFenceDurable reports whether the signer has stored every SetFence and MarkStale.
func (q *Queue) IsFenceDurable() bool {
	return !q.waiting.request.ChangesFence() && (q.unanswered == nil || !q.unanswered.request.ChangesFence())
}

// HasBallotAt reports whether a ballot of height is waiting or unanswered.
func (q *Queue) HasBallotAt(height uint64) bool {
	isAtHeight := func(entry Entry) bool { return entry.Ballot.Height == height }
	return slices.ContainsFunc(q.waiting.entries, isAtHeight) || (q.unanswered != nil && slices.ContainsFunc(q.unanswered.entries, isAtHeight))
}

func (q *Queue) hasWaiting() bool {
	return len(q.waiting.entries) > 0 || q.waiting.request.ChangesFence()
}

// GetUnavailableError returns why the signer has not answered the last attempt, or nil.
func (q *Queue) GetUnavailableError() error { return q.unavailableErr }

// MarkStale requests signer.Request.MarksStale.
func (q *Queue) MarkStale() {
	q.waiting.request.MarksStale = true
	q.state = q.state.ApplyFence(q.waiting.request)
}

// SetFence requests signer.Request.Fence, which supersedes an earlier MarkStale.
func (q *Queue) SetFence(height uint64) {
	q.waiting.request.Fence, q.waiting.request.MarksStale = new(max(height, q.state.FenceHeight)), false
	q.state = q.state.ApplyFence(q.waiting.request)
}

// AddEntry queues a ballot that follows all earlier ones of its height. It replaces a waiting ballot of the same height and type, as
// it would in the record and in resends: an unsigned vote is a lost message. So at most six ballots wait, however slow the signer.
//
// An ordinary ballot shows that its parent is committed, so the waiting early ballots of its height become ordinary.
func (q *Queue) AddEntry(added Entry) {
	height, entries := added.Ballot.Height, q.waiting.entries
	for index, waiting := range entries {
		isSameHeight := waiting.Ballot.Height == height
		isParent := added.isEarly() && !waiting.isEarly() && waiting.Ballot.Height+1 == height
		isChild := !added.isEarly() && waiting.isEarly() && waiting.Ballot.Height == height+1
		if !isParent && !isChild && (!isSameHeight || waiting.Ballot.CompareStep(added.Ballot) >= 0) {
			panic(fmt.Sprintf("signing: ballot %+v does not follow the waiting ballot %+v at its height", added.Ballot, waiting.Ballot))
		}
		if isSameHeight && added.isEarly() != waiting.isEarly() {
			entries[index].Early, added.Early = nil, nil
		}
	}
	q.DropWaiting(func(ballot protocol.Ballot) bool { return ballot.Height == height && ballot.Type == added.Ballot.Type })
	q.waiting.entries = append(q.waiting.entries, added)
	slices.SortFunc(q.waiting.entries, func(a, b Entry) int { return a.Ballot.CompareStep(b.Ballot) })
}

// DropWaiting removes the ballots that no request holds yet and that satisfy isObsolete.
func (q *Queue) DropWaiting(isObsolete func(protocol.Ballot) bool) {
	q.waiting.entries = slices.DeleteFunc(q.waiting.entries, func(entry Entry) bool { return isObsolete(entry.Ballot) })
}

// FindLastWaiting returns the last ordinary ballot that no request holds yet.
func (q *Queue) FindLastWaiting() (protocol.Ballot, bool) {
	for _, entry := range slices.Backward(q.waiting.entries) {
		if !entry.isEarly() {
			return entry.Ballot, true
		}
	}
	return protocol.Ballot{}, false
}

// dropUnsupportedEarlyEntries removes the early ballots whose parent is not the lock that the waiting ballots leave. The signer would refuse
// the whole request. A later precommit has replaced that of the parent, or the parent's precommit was dropped or never cast.
func (q *Queue) dropUnsupportedEarlyEntries() {
	lock := q.state.Lock
	for _, entry := range q.waiting.entries {
		if entry.Ballot.Type == protocol.VotePrecommit {
			lock = entry.Lock
		}
	}
	q.waiting.entries = slices.DeleteFunc(q.waiting.entries, func(entry Entry) bool {
		return entry.isEarly() && !signer.EarlyBallot{Ballot: entry.Ballot, Header: *entry.Early}.Extends(lock)
	})
}

// CanStartRequest reports whether TakeRequest would return the waiting ballots.
func (q *Queue) CanStartRequest() bool { return q.unanswered == nil && q.hasWaiting() }

// TakeRequest returns the request to send at now, if there is one. The caller then calls HandleReply or HandleUnavailable.
// validatorIndex is this node's at the height of FindLastWaiting.
func (q *Queue) TakeRequest(now time.Duration, validatorIndex uint16) (signer.Request, bool) {
	if q.unanswered == nil {
		q.dropUnsupportedEarlyEntries()
	}
	switch {
	case q.CanStartRequest():
		started := q.waiting
		started.request.ValidatorIndex = validatorIndex
		for _, entry := range started.entries {
			if entry.isEarly() {
				started.request.EarlyBallots = append(started.request.EarlyBallots, signer.EarlyBallot{Ballot: entry.Ballot, Header: *entry.Early})
				continue
			}
			started.request.Ballots = append(started.request.Ballots, entry.Ballot)
			switch entry.Ballot.Type {
			case protocol.VotePrecommit:
				started.request.Lock = entry.Lock
			case protocol.VotePrevote:
				started.request.Unlock = entry.Unlock
			}
		}
		q.unanswered, q.waiting = &started, batch{}
	case q.retryAt != 0 && now >= q.retryAt:
		// The signer may have executed the request, so it is repeated unchanged, however old its ballots are.
		q.retryAt = 0
	default:
		return signer.Request{}, false
	}
	q.sentAt = now
	return q.unanswered.request, true
}

// FindRetryTime returns when TakeRequest repeats a request that the signer has not answered.
func (q *Queue) FindRetryTime() (time.Duration, bool) { return q.retryAt, q.retryAt != 0 }

// HandleUnavailable records that the request in flight ended with signer.ErrUnavailable.
func (q *Queue) HandleUnavailable(now time.Duration, err error) {
	q.retryAt, q.unavailableErr = now+RetryInterval, err
}

// HandleReply returns the signed entries of the request in flight, in order, and how long the signer took.
func (q *Queue) HandleReply(now time.Duration, reply signer.Reply) (signed []Entry, duration time.Duration) {
	signed = q.unanswered.entries
	if len(reply.Signatures) != len(signed) {
		panic(fmt.Sprintf("signing: the reply has %d signatures for %d ballots", len(reply.Signatures), len(signed)))
	}
	for index := range signed {
		signed[index].Signature = reply.Signatures[index]
	}
	q.state, q.unanswered, q.unavailableErr = reply.State.ApplyFence(q.waiting.request), nil, nil
	return signed, now - q.sentAt
}
