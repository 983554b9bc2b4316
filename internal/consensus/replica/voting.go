package replica

import (
	"fmt"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// advanceVoting starts voting at the current height, from the signing record if
// an earlier process already voted there.
func (r *Replica) advanceVoting() {
	h := r.current
	if h.machine.IsVoting() || !r.canSign() || r.table.NetworkHeight() >= h.Height() {
		return
	}
	if timeout, isRequired := r.guard.FindRequiredTimeout(h.Height(), r.head.System.Version); isRequired {
		r.signBallot(timeout, nil)
	}
	record := r.config.Signer.Record()
	var last *protocol.Ballot
	if len(record.Ballots) > 0 && record.Ballots[0].Height >= h.Height() {
		last = &record.Ballots[len(record.Ballots)-1]
	}
	var lock *protocol.VerifiedCertificate
	if last != nil {
		if last.Height > h.Height() {
			return
		}
		var err error
		if lock, err = r.restoreLock(record.Lock); err != nil {
			r.fail(fmt.Errorf("resume height %d from the signing record: %w", h.Height(), err))
			return
		}
	}
	h.machine.StartVoting(last, lock)
	if last != nil {
		for _, ballot := range record.Ballots {
			if ballot.Type != protocol.VoteProposal && (lock != nil || !r.confirmsUnsupportedVersion(ballot)) {
				r.castVote(consensus.CastVote{Ballot: ballot, Lock: lock})
			}
		}
	}
	r.announceOffer()
	r.performEffects()
	h.round.isResumed = last != nil && last.Round == h.machine.Round()
}

// confirmsUnsupportedVersion reports whether a release that has since been rolled back recorded
// ballot. It may never have been sent, and must not help to activate that version now.
func (r *Replica) confirmsUnsupportedVersion(ballot protocol.Ballot) bool {
	voted := r.current.findCandidate(ballot.BlockHash)
	return voted != nil && voted.block.Header.NextVersion != ballot.Version && !r.isReadyForDueUpgrade(r.self)
}

// restoreLock verifies the recorded lock and loads the saved block bodies.
func (r *Replica) restoreLock(lock *protocol.Certificate) (*protocol.VerifiedCertificate, error) {
	blocks, err := r.config.Signer.LoadBlocks(r.current.Height())
	if err != nil {
		return nil, err
	}
	for _, block := range blocks {
		r.addCandidate(block).saving = taskDone
	}
	if lock == nil {
		return nil, nil
	}
	return lock.Verify(r.genesis, r.current.Validators())
}

func (r *Replica) handleVote(sender *peer, message wire.Vote) {
	h, vote := r.current, message.Vote
	if vote.Height > h.Height() {
		r.deferMessage(sender, message)
		return
	}
	if vote.Height < h.Height() && vote.Type == protocol.VoteTimeout {
		// The sender missed a commit, and would otherwise learn of it only after its next resend.
		r.environment.Send(r.self.Status(), sender.Key())
	}
	if r.addVote(sender, vote, message.Certificate) {
		r.performEffects()
	}
}

// addVote verifies the sender's own vote of the current height, and the
// certificate that accompanies it, and passes them to the machine.
func (r *Replica) addVote(sender *peer, vote protocol.Vote, certificate *protocol.Certificate) bool {
	h := r.current
	if vote.Height != h.Height() || vote.Version != r.head.System.Version || !h.isSender(sender, vote.ValidatorIndex) {
		return false
	}
	verified, err := r.verifyVote(sender, vote)
	if err == nil && certificate != nil {
		err = r.addPrevoteCertificate(certificate)
	}
	if err != nil {
		r.logger.Debug("rejected a vote", "peer", sender.Key(), "error", err)
		return false
	}
	h.machine.AddVote(verified)
	return true
}

// verifyVote checks a signature once, however often a stalled round repeats the vote.
func (r *Replica) verifyVote(sender *peer, vote protocol.Vote) (verified protocol.VerifiedVote, err error) {
	if verified = sender.verifiedVotes[vote.Type]; verified.Vote() != vote {
		verified, err = vote.Verify(r.genesis, r.current.Validators())
		sender.verifiedVotes[vote.Type] = verified
	}
	return verified, err
}

func (r *Replica) addPrevoteCertificate(certificate *protocol.Certificate) error {
	h := r.current
	if certificate.Type != protocol.VotePrevote || certificate.Height != h.Height() {
		return fmt.Errorf("certificate is for a %s at height %d, expected a prevote at %d", certificate.Type, certificate.Height, h.Height())
	}
	if round, isKnown := h.machine.FindCertifiedRound(certificate.BlockHash); isKnown && round >= certificate.Round {
		return nil
	}
	verified, err := certificate.Verify(r.genesis, h.Validators())
	if err == nil {
		h.machine.AddCertificate(verified)
		r.requestAdvance()
	}
	return err
}

func (r *Replica) performEffects() {
	for !r.isStopped() {
		effect, exists := r.current.machine.NextEffect()
		if !exists {
			return
		}
		switch effect := effect.(type) {
		case consensus.CastVote:
			r.castVote(effect)
		case consensus.EnterRound:
			r.enterRound(effect.Round)
		case consensus.Commit:
			r.current.decidedAt = r.environment.Now()
			if r.current.machine.Step() == protocol.VotePrecommit {
				r.observeSince(StagePrecommit, r.current.round.votedAt)
			}
			r.requestAdvance()
		case consensus.ReportEvidence:
			r.saveEvidence(effect.Evidence)
		}
	}
}

func (r *Replica) castVote(effect consensus.CastVote) {
	h := r.current
	var lock *protocol.Certificate
	if effect.Ballot.Type == protocol.VotePrecommit {
		lock = new(effect.Lock.Certificate())
		r.observeSince(StagePrevote, h.round.votedAt)
	}
	vote, isSigned := r.signBallot(effect.Ballot, lock)
	if !isSigned {
		return
	}
	message := wire.Vote{Vote: vote}
	if highest := h.machine.HighestCertificate(); highest != nil && vote.Type == protocol.VoteTimeout {
		message.Certificate = new(highest.Certificate())
	}
	h.round.votedAt = r.environment.Now()
	r.broadcastOwnVote(vote, message)
	r.addVote(r.self, vote, nil)
}

// signBallot returns a vote only after the signing record that covers it is durable.
func (r *Replica) signBallot(ballot protocol.Ballot, lock *protocol.Certificate) (protocol.Vote, bool) {
	if !r.canSign() {
		return protocol.Vote{}, false
	}
	startedAt := r.environment.Now()
	signature, err := r.config.Signer.Sign(ballot, lock)
	if err != nil {
		r.fail(fmt.Errorf("sign the %s of height %d, round %d: %w", ballot.Type, ballot.Height, ballot.Round, err))
		return protocol.Vote{}, false
	}
	r.observeSince(StageVoteSync, startedAt)
	return protocol.Vote{Ballot: ballot, ValidatorIndex: uint16(r.current.SelfIndex()), Signature: signature}, true
}

func (r *Replica) broadcastOwnVote(vote protocol.Vote, message wire.Message) {
	r.current.ownVotes[vote.Type] = message
	r.environment.Send(message, r.current.OtherKeys()...)
	r.recordLastVote(r.self, vote)
}

// sendOwnVotes repeats the latest vote of each type. The timeout goes first,
// because it may open the round of the others.
func (r *Replica) sendOwnVotes(recipients ...protocol.PublicKey) {
	for _, voteType := range [...]protocol.VoteType{protocol.VoteTimeout, protocol.VoteProposal, protocol.VotePrevote, protocol.VotePrecommit} {
		if message := r.current.ownVotes[voteType]; message != nil {
			r.environment.Send(message, recipients...)
		}
	}
}
