package replica

import (
	"slices"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/consensus/voting"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

func (r *Replica) advanceVoteRelay() {
	r.perform(r.exchange.AdvanceSubscription(r.now()))
	r.perform(r.exchange.AdvanceCollector(r.now()))
	if r.parent != nil {
		r.perform(r.parent.exchange.AdvanceCollector(r.now()))
	}
	if r.child != nil {
		r.perform(r.child.exchange.AdvanceSubscription(r.now()))
		r.perform(r.child.exchange.AdvanceCollector(r.now()))
	}
	r.perform(r.exchange.AdvanceRepair(r.now(), r.pacemaker.GetScheduledCutoff()))
}

// performBroadcasts carries out effects whose messages go to every validator.
func (r *Replica) performBroadcasts(effects effect.List) {
	r.perform(r.exchange.RouteBroadcasts(r.now(), effects))
}

func (r *Replica) listResends(recipients ...protocol.PublicKey) effect.List {
	if r.isStopped() {
		return nil
	}
	return slices.Concat(r.exchange.ResendVotes(recipients...), r.pacemaker.ResendComplaint(recipients...))
}

func (r *Replica) resendVotes(recipient protocol.PublicKey) {
	r.perform(r.exchange.OmitRelayed(r.listResends(recipient)))
}

func (r *Replica) handleVoteRequest(sender *peers.Peer, request wire.VoteRequest) {
	height := r.heightState
	if request.Height < r.current.Height() {
		height = r.parent
		r.perform(r.table.SendStatus(sender.Key()))
	}
	if height != nil {
		r.perform(height.exchange.ServeVotes(r.now(), sender, request))
	}
}

// handleVotes stops at the first part that does not count, which bounds the cost of a false reply.
func (r *Replica) handleVotes(sender *peers.Peer, reply wire.Votes) {
	copies, isValid := r.exchange.HandleReply(sender, reply)
	r.addCopies(r.heightState, copies)
	for _, proposal := range reply.Proposals {
		signer, found := r.exchange.FindSigner(proposal.Vote)
		if !isValid || r.isStopped() || r.isEarly(proposal) ||
			!found || signer == r.table.Self() || !r.addVote(r.heightState, signer, proposal.Vote, proposal.Certificate) {
			return
		}
		r.recordLastVote(signer, proposal.Vote)
		if r.performMachineEffects(); !r.isStopped() {
			r.perform(r.assembler.AddProposalCopy(r.now(), proposal))
		}
	}
}

func (r *Replica) handleBundle(sender *peers.Peer, bundle wire.Bundle) {
	height := r.findHeight(bundle.Height)
	if height == nil {
		if bundle.Height < r.current.Height() && bundle.Stage == wire.BundleSubscribe {
			r.perform(r.table.SendStatus(sender.Key()))
		}
		return
	}
	copies, effects := height.exchange.HandleBundle(r.now(), sender, bundle)
	r.perform(effects)
	now := r.now()
	for _, verified := range copies.Votes {
		signer, _ := height.exchange.FindSigner(verified.Vote())
		// A vote is late only if the time for which its collector may have held it does not explain that.
		r.traceVoteAt(max(now-copies.MaxHoldDuration, 1), signer, verified.Vote())
		r.table.RecordMessage(now, signer.Key())
	}
	r.addCopies(height, copies)
}

// addCopies counts the statements that a third validator supplied. Those of the parent height only show who is live.
func (r *Replica) addCopies(height *heightState, copies voting.Copies) {
	exchange, isOpen := height.exchange, height != r.parent
	if isOpen && copies.Certificate != nil {
		height.machine.AddCertificate(copies.Certificate)
		r.requestAdvance()
	}
	for _, verified := range copies.Votes {
		signer, _ := exchange.FindSigner(verified.Vote())
		if r.recordLastVote(signer, verified.Vote()); isOpen {
			height.machine.AddVote(verified)
		}
	}
	r.perform(exchange.AdvanceCollector(r.now()))
	if height.current == r.next {
		r.traceCertificates(height)
	} else if height == r.heightState {
		r.performMachineEffects()
		for _, notice := range copies.Notices {
			r.handleNotice(r.current.At(int(notice.ValidatorIndex)), notice.Statement)
		}
	}
}

func (r *Replica) handleNotice(signer *peers.Peer, notice wire.Notice) {
	if signer == r.table.Self() {
		return
	}
	now := r.now()
	r.table.RecordMessage(now, signer.Key())
	switch notice.Type {
	case wire.NoticeComplaint:
		r.perform(r.pacemaker.HandleComplaint(now, signer, wire.Complaint{Height: notice.Height, Round: notice.Round}))
	case wire.NoticeProposalIntent:
		// Every collector gets the proposal intent, but two faulty ones can hide the votes that make its signer the proposer.
		if notice.Height == r.current.Height() {
			r.table.RecordProposalIntent(signer, notice.Height)
		}
		r.pacemaker.HandleProposalIntent(now, signer, wire.ProposalIntent{Height: notice.Height})
	case wire.NoticeAcknowledgement:
		r.perform(r.prober.HandleAcknowledgements(now, signer, r.current.Height(), wire.Bitmap(notice.Acknowledged)))
	case wire.NoticeKeepalive:
	}
}
