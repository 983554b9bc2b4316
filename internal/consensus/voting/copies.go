package voting

import (
	"errors"
	"iter"
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// Copies holds the new, verified statements that a peer passed on for their signers.
type Copies struct {
	// Votes begins with the timeouts, because they may open the round of the others.
	Votes   []protocol.VerifiedVote
	Notices []SignedNotice
	// Certificate is a new prevote certificate, or nil.
	Certificate *protocol.VerifiedCertificate
	// MaxHoldDuration bounds the time for which a correct sender has held the statements back.
	MaxHoldDuration time.Duration
}

// acceptCopies accepts nothing if any signature is invalid, which bounds the cost of a false message.
// A collector passes the result to its subscribers and, if isSubmitted, to the other collectors.
func (e *Exchange) acceptCopies(
	sender *peers.Peer, votes iter.Seq[protocol.Vote], notices []wire.Signed[wire.Notice], certificate *protocol.Certificate, isSubmitted bool,
) (copies Copies, isValid bool) {
	var voteErr, noticeErr, certificateErr error
	copies.Votes, voteErr = e.verifyNewVotes(votes)
	copies.Notices, noticeErr = e.verifyNewNotices(notices)
	if certificate != nil {
		copies.Certificate, certificateErr = e.verifyNewCertificate(certificate)
	}
	if err := errors.Join(voteErr, noticeErr, certificateErr); err != nil {
		e.config.Logger.Debug("rejected relayed votes", "peer", sender.Key(), "error", err)
		return Copies{}, false
	}
	for _, verified := range copies.Votes {
		// The message may hold several votes of one key.
		if vote := verified.Vote(); e.isNewVote(vote) {
			e.collector.queueVote(vote, e.findHeld(vote).recordVote(verified), isSubmitted)
		}
	}
	for _, notice := range copies.Notices {
		if e.isNewNotice(notice) {
			e.recordNotice(notice, isSubmitted)
		}
	}
	return copies, true
}

func (e *Exchange) verifyNewVotes(votes iter.Seq[protocol.Vote]) ([]protocol.VerifiedVote, error) {
	var timeouts, others []protocol.Vote
	for vote := range votes {
		switch {
		case !e.isNewVote(vote):
		case vote.Type == protocol.VoteTimeout:
			timeouts = append(timeouts, vote)
		default:
			others = append(others, vote)
		}
	}
	return protocol.VerifyVotes(e.config.Genesis, e.view.Validators(), append(timeouts, others...))
}

// isNewVote reports whether vote is another validator's latest of its type, or the first that conflicts with that.
func (e *Exchange) isNewVote(vote protocol.Vote) bool {
	if signer, found := e.FindSigner(vote); !found || signer == e.view.Self() || vote.Type == protocol.VoteProposal {
		return false
	}
	held := e.heldByKey[voteKey{vote.ValidatorIndex, vote.Type}]
	if held == nil {
		return true
	}
	ballot := held.verified.Vote().Ballot
	return ballot.Type == 0 || vote.Round > ballot.Round || vote.Round == ballot.Round && vote.BlockHash != ballot.BlockHash && !held.hasConflict
}

func (e *Exchange) verifyNewNotices(groups []wire.Signed[wire.Notice]) (notices []SignedNotice, err error) {
	var batch protocol.SignatureBatch
	for _, group := range groups {
		digest := group.Statement.ComputeDigest(e.config.Genesis, e.view.Height())
		for _, entry := range group.Signatures {
			if notice := (SignedNotice{group.Statement, entry}); e.isNewNotice(notice) {
				batch.Add(e.view.At(int(entry.ValidatorIndex)).Key(), digest, entry.Signature)
				notices = append(notices, notice)
			}
		}
	}
	if !batch.AreAllValid() {
		return nil, errors.New("a notice has an invalid signature")
	}
	return notices, nil
}

// isNewNotice includes the notices of this node's key, so that it exceeds the sequences of an earlier process.
func (e *Exchange) isNewNotice(notice SignedNotice) bool {
	held, _ := e.notices.findStatement(getNoticeKey(notice.ValidatorIndex, notice.Statement.Type))
	return int(notice.ValidatorIndex) < e.view.Len() && notice.Statement.Sequence > held.Statement.Sequence
}

func (e *Exchange) recordNotice(notice SignedNotice, isSubmitted bool) {
	e.notices.putStatement(getNoticeKey(notice.ValidatorIndex, notice.Statement.Type), notice)
	e.collector.queueNotice(notice, isSubmitted)
}
