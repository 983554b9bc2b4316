package replica

import (
	"errors"
	"fmt"

	"nerova.example/ledger/internal/consensus/signing"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// requestSignature queues a ballot of the current height. advanceSigning sends the request.
func (r *Replica) requestSignature(entry signing.Entry) {
	if r.canSign() {
		r.signing.DropWaiting(func(waiting protocol.Ballot) bool { return waiting.Height < entry.Ballot.Height })
		r.signing.AddEntry(entry)
	}
}

// advanceSigning sends the signer its next request, unless one is in flight.
func (r *Replica) advanceSigning() {
	view := r.current
	if r.signing.CanStartRequest() {
		r.signing.DropWaiting(r.isBallotObsolete)
		r.lockAhead()
		// Late votes belong to the head's height, at which this validator may have had another index.
		if last, found := r.signing.FindLastWaiting(); found {
			view = r.findHeight(last.Height).current
		}
	}
	if request, found := r.signing.TakeRequest(r.now(), uint16(view.SelfIndex())); found {
		r.environment.CallSigner(request, func(reply signer.Reply, err error) {
			r.finishTask(func() { r.handleSignerReply(request, reply, err) })
		})
	}
	if retryAt, found := r.signing.FindRetryTime(); found {
		r.wakeAt(retryAt)
	}
}

// isBallotObsolete keeps a prevote after the decision, because peers infer from it whether this validator can
// propose next, and a precommit, which shows that it took part. Those of the head wait until the next height has a ballot.
func (r *Replica) isBallotObsolete(ballot protocol.Ballot) bool {
	height := r.findHeight(ballot.Height)
	isVoteForBlock := ballot.Type == protocol.VotePrevote || ballot.Type == protocol.VotePrecommit
	switch {
	case height == nil, !r.canSignAt(height):
		return true
	case height.current == r.next:
		return !r.canSignEarly(r.child)
	case height != r.heightState:
		return !isVoteForBlock || ballot.BlockHash != r.head.Hash
	}
	return r.machine.CommitCertificate() != nil && !isVoteForBlock
}

// castLateVotes follows the write of the decided block, which has made its body durable if the body store has not yet.
func (r *Replica) castLateVotes(decided protocol.Hash) {
	if r.machine.IsVoting() {
		r.machine.MarkValid(decided)
		r.performMachineEffects()
	}
}

// lockAhead lets the prevote of a quorum's slowest member, which completes the certificate, share an fsync with its precommit.
func (r *Replica) lockAhead() {
	prevote, _ := r.signing.FindLastWaiting()
	if lock := r.machine.LockAhead(prevote, uint16(r.current.SelfIndex())); lock != nil {
		precommit := prevote
		precommit.Type = protocol.VotePrecommit
		r.castVote(precommit, lock)
	}
}

func (r *Replica) handleSignerReply(request signer.Request, reply signer.Reply, err error) {
	wasAvailable := r.signing.GetUnavailableError() == nil
	switch {
	case errors.Is(err, signer.ErrUnavailable):
		if wasAvailable {
			r.logger.Error("following the chain without voting", "error", err)
		}
		r.signing.HandleUnavailable(r.now(), err)
		return
	case err != nil:
		r.fail(fmt.Errorf("%s: %w", describeRequest(request), err))
		return
	case !wasAvailable:
		r.logger.Info("the signer is available again")
	}
	signed, duration := r.signing.HandleReply(r.now(), reply)
	if len(signed) > 0 {
		r.observer.ObserveStage(effect.StageVoteSync, duration)
		r.pacemaker.RecordSigningDuration(duration)
	}
	for _, entry := range signed {
		r.releaseSignature(entry, reply.State.Lock)
	}
	r.performMachineEffects()
	r.advanceCommit()
}

func describeRequest(request signer.Request) string {
	switch ballots := request.ListBallots(); {
	case len(ballots) > 0:
		ballot := ballots[0]
		return fmt.Sprintf("sign the %s of height %d, round %d", ballot.Type, ballot.Height, ballot.Round)
	case request.MarksStale:
		return "mark the signing record as stale"
	}
	return fmt.Sprintf("record the fence at height %d", *request.Fence)
}

// releaseSignature sends a ballot that is durable, with storedLock if it is a precommit.
func (r *Replica) releaseSignature(entry signing.Entry, storedLock *protocol.Certificate) {
	height := r.findHeight(entry.Ballot.Height)
	// While the request was in flight, this node may have halted, or learned that its record lacks a vote that the ballot contradicts.
	if height == nil || !r.canSignAt(height) {
		return
	}
	vote := protocol.Vote{Ballot: entry.Ballot, ValidatorIndex: uint16(height.current.SelfIndex()), Signature: entry.Signature}
	switch {
	case entry.Early != nil && entry.Early.ParentHash != height.head.Hash:
		return // The block has become an orphan.
	case height.current == r.next:
		if r.canSignEarly(r.child) {
			r.sendEarlyBallot(r.child, entry, vote)
		}
		return
	}
	switch message := entry.Message.(type) {
	case wire.Proposal:
		if message.Vote = vote; height == r.heightState && vote.Round == r.machine.Round() {
			r.sendProposal(height, message)
		}
	case wire.Vote:
		if message.Vote = vote; height == r.heightState {
			r.sendVote(message, storedLock)
		} else if vote.BlockHash == r.head.Hash {
			// The vote keeps this validator's turn to propose. Its body is durable in the block log.
			r.broadcastOwnVote(height, vote, message)
		}
	}
}
