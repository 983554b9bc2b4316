package replica

import (
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/consensus/timeline"
	"nerova.example/ledger/protocol"
)

// These methods copy the replica's state to Config.Timeline, and change nothing else.

func (r *Replica) traceVote(signer *peers.Peer, vote protocol.Vote) {
	r.traceVoteAt(r.now(), signer, vote)
}

// traceVoteAt has no effect on a vote that is already recorded.
func (r *Replica) traceVoteAt(arrivedAt time.Duration, signer *peers.Peer, vote protocol.Vote) {
	if recorder := r.config.Timeline; recorder != nil {
		recorder.RecordVote(arrivedAt, signer.Key(), vote)
	}
}

// traceMachine records the machine's round and certificates.
func (r *Replica) traceMachine() {
	recorder := r.config.Timeline
	if recorder == nil {
		return
	}
	now := r.now()
	recorder.EnterRound(now, r.current.Height(), r.machine.Round())
	for _, certificate := range [...]*protocol.VerifiedCertificate{r.machine.HighestCertificate(), r.machine.CommitCertificate()} {
		if certificate != nil {
			recorder.RecordCertificate(now, certificate.Ballot())
		}
	}
}

// traceSchedule records the cutoff and the expected proposer of a round that has no proposal yet.
func (r *Replica) traceSchedule() {
	if r.config.Timeline == nil || r.pacemaker.HasProposal() || !r.pacemaker.IsProposerChosen() {
		return
	}
	round, proposerIndex := r.machine.Round(), -1
	if proposer := r.pacemaker.ChooseProposer(r.current, round); proposer != nil {
		proposerIndex, _ = r.current.Validators().FindIndex(proposer.Key())
	}
	r.config.Timeline.RecordSchedule(r.now(), r.current.Height(), round, r.pacemaker.GetScheduledCutoff(), proposerIndex)
}

// traceProposals records the progress of the accepted proposals.
func (r *Replica) traceProposals() {
	if r.config.Timeline == nil {
		return
	}
	for proposed := range r.assembler.Proposals {
		if vote := proposed.Vote; r.pacemaker.AcceptsProposal(vote) {
			block, hasPayload := r.pipeline.FindCandidate(vote.BlockHash)
			r.config.Timeline.RecordProposal(r.now(), timeline.Proposal{Vote: vote, ReceivedAt: proposed.ReceivedAt, HasPayload: hasPayload, IsExecuted: block.Executed != nil})
		}
	}
}
