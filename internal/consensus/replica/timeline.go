package replica

import (
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/execution"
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
	if recorder := r.config.Timeline; recorder != nil {
		recorder.EnterRound(r.now(), r.current.Height(), r.machine.Round())
		r.traceCertificates(r.heightState)
	}
}

func (r *Replica) traceCertificates(height *heightState) {
	for _, certificate := range [...]*protocol.VerifiedCertificate{height.machine.HighestCertificate(), height.machine.CommitCertificate()} {
		if certificate != nil && r.config.Timeline != nil {
			r.config.Timeline.RecordCertificate(r.now(), certificate.Ballot())
		}
	}
}

func (r *Replica) traceChildStart() {
	if recorder := r.config.Timeline; recorder != nil {
		recorder.BeginNextHeight(r.now(), time.UnixMilli(int64(r.environment.WallTimeMs())))
	}
}

// traceChildSchedule records a cutoff no earlier than startedAt, because the proposer waits for the same certificate.
func (r *Replica) traceChildSchedule(child *childHeight) {
	if r.config.Timeline != nil {
		r.traceCutoff(child.current, 0, max(r.pacemaker.GetNextCutoff(), child.startedAt))
	}
}

func (r *Replica) traceCutoff(view *peers.View, round uint32, cutoffAt time.Duration) {
	proposerIndex := -1
	if proposer := r.pacemaker.ChooseProposer(view, round); proposer != nil {
		proposerIndex, _ = view.FindIndex(proposer)
	}
	r.config.Timeline.RecordSchedule(r.now(), view.Height(), round, cutoffAt, proposerIndex)
}

// traceSchedule records the cutoff and the expected proposer of a round that has no proposal yet.
func (r *Replica) traceSchedule() {
	if r.config.Timeline == nil || r.pacemaker.HasProposal() || !r.pacemaker.IsProposerChosen() {
		return
	}
	r.traceCutoff(r.current, r.machine.Round(), r.pacemaker.GetScheduledCutoff())
}

// traceProposals records the progress of the accepted proposals.
func (r *Replica) traceProposals() {
	if r.config.Timeline == nil {
		return
	}
	for proposed := range r.assembler.Proposals {
		if r.pacemaker.AcceptsProposal(proposed.Vote) {
			r.traceProposal(proposed, r.pipeline)
		}
	}
}

func (r *Replica) traceProposal(proposed dissemination.Proposal, pipeline *execution.Pipeline) {
	if recorder := r.config.Timeline; recorder != nil {
		block, hasPayload := pipeline.FindCandidate(proposed.Vote.BlockHash)
		recorder.RecordProposal(r.now(), timeline.Proposal{Vote: proposed.Vote, ReceivedAt: proposed.ReceivedAt, HasPayload: hasPayload, IsExecuted: block.Executed != nil})
	}
}
