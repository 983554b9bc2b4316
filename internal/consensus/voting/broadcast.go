package voting

import (
	"time"

	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// BroadcastVote sends message, which holds this node's vote of voteType, to the other validators.
func (e *Exchange) BroadcastVote(now time.Duration, voteType protocol.VoteType, message wire.Message) effect.List {
	if e.ownVotes[voteType] = message; voteType != protocol.VoteProposal {
		e.subscription.scheduleRetry(now)
	}
	if voteType == protocol.VoteTimeout {
		e.subscription.submittedCertificate = nil
	}
	return e.RouteBroadcasts(now, e.sendVote(message, e.view.OtherKeys()))
}

// AnnouncePrevote sends message, the prevote of the next proposer, past this node's own two
// collectors. If both are faulty they could hide it, and the others would await another proposer.
func (e *Exchange) AnnouncePrevote(message wire.Message) effect.List {
	vote, isVote := message.(wire.Vote)
	if !e.relaysAll || !isVote {
		return e.bypassCollectors(message)
	}
	var own outbox
	own.addVote(vote.Vote, false)
	return effect.SendTo(own.buildBundle(e.view.Height(), wire.BundleShare, nil), e.otherCollectorKeys...)
}

// sendVote omits the acknowledgements of message for the recipients that lack the capability.
func (e *Exchange) sendVote(message wire.Message, recipients []protocol.PublicKey) (effects effect.List) {
	vote, _ := message.(wire.Vote)
	if len(vote.Acknowledged) == 0 {
		return effect.SendTo(message, recipients...)
	}
	capable, others := e.view.SplitByCapability(wire.CapabilityAcknowledgements, recipients)
	if len(capable) > 0 {
		effects.Send(vote, capable...)
	}
	if vote.Acknowledged = nil; len(others) > 0 {
		effects.Send(vote, others...)
	}
	return effects
}

// ResendVotes repeats the latest vote of each type, for RouteBroadcasts or OmitRelayed.
// The timeout goes first, because it may open the round of the others. A large set leaves a lost
// proposal to AdvanceRepair: with a certificate, one broadcast to 1,000 validators takes 44 MB.
func (e *Exchange) ResendVotes(recipients ...protocol.PublicKey) (effects effect.List) {
	for _, voteType := range [...]protocol.VoteType{protocol.VoteTimeout, protocol.VoteProposal, protocol.VotePrevote, protocol.VotePrecommit} {
		switch message := e.ownVotes[voteType]; {
		case message == nil:
		case voteType == protocol.VoteProposal && len(recipients) > 1 && e.view.IsLarge():
			effects.Add(e.sendVote(message, e.view.SelectDirect(recipients))...)
		default:
			effects.Add(e.sendVote(message, recipients)...)
		}
	}
	return effects
}

// RouteBroadcasts takes effects whose messages go to every validator. It passes those
// that collectors carry to them, and keeps only their direct recipients.
func (e *Exchange) RouteBroadcasts(now time.Duration, broadcasts effect.List) effect.List {
	effects := append(e.AdvanceSubscription(now), e.omitRelayedRecipients(broadcasts)...)
	if len(e.subscription.collectors) == 0 {
		return effects
	}
	var own outbox
	isSent := false
	addNotice := func(now time.Duration, signed SignedNotice) effect.List {
		if !isSent {
			own.addNotice(signed)
			return nil
		}
		return e.sendToSubscription(now, e.buildNoticeBundle(signed, wire.BundleSubscribe))
	}
	var certificate *protocol.VerifiedCertificate
	for _, requested := range broadcasts {
		send, _ := requested.(effect.Send)
		if !e.isRelayed(send.Message) {
			continue
		}
		switch message := send.Message.(type) {
		case wire.Vote:
			own.addVote(message.Vote, false)
			e.collector.queueVote(message.Vote, false, true)
			// A smaller set acknowledges votes in its heartbeats.
			previous, _ := e.findOwnNotice(wire.NoticeAcknowledgement)
			if e.relaysAll && len(message.Acknowledged) > 0 && previous.Statement.Acknowledged != string(message.Acknowledged) {
				effects.Add(e.signNotice(now, wire.Notice{Type: wire.NoticeAcknowledgement, Acknowledged: string(message.Acknowledged)}, addNotice)...)
			}
			if message.Certificate != nil {
				certificate = e.selectCertificate(e.state.HighestCertificate())
			}
		case wire.Complaint:
			if previous, found := e.findOwnNotice(wire.NoticeComplaint); !found || previous.Statement.Round < message.Round {
				e.subscription.scheduleRetry(now)
			}
			effects.Add(e.signNotice(now, wire.Notice{Type: wire.NoticeComplaint, Height: message.Height, Round: message.Round}, addNotice)...)
		case wire.Status:
			effects.Add(e.signNotice(now, wire.Notice{Type: wire.NoticeKeepalive}, addNotice)...)
		case wire.ProposalIntent:
			// A retry would come too late to save the round, so every collector gets the proposal intent.
			effects.Add(e.signNotice(now, wire.Notice{Type: wire.NoticeProposalIntent, Height: message.Height}, func(_ time.Duration, signed SignedNotice) effect.List {
				return effect.SendTo(e.buildNoticeBundle(signed, wire.BundleShare), e.otherCollectorKeys...)
			})...)
		}
	}
	if isSent = true; !own.isEmpty() {
		effects.Add(e.sendToSubscription(now, own.buildBundle(e.view.Height(), wire.BundleSubscribe, certificate))...)
	}
	return append(effects, e.AdvanceCollector(now)...)
}

// OmitRelayed takes effects for single peers. In a large set, it removes the recipients that get the same messages from the collectors.
func (e *Exchange) OmitRelayed(effects effect.List) effect.List {
	if !e.relaysAll {
		return effects
	}
	return e.omitRelayedRecipients(effects)
}

func (e *Exchange) omitRelayedRecipients(effects effect.List) (direct effect.List) {
	if len(e.subscription.collectors) == 0 {
		return effects
	}
	for _, requested := range effects {
		if send, _ := requested.(effect.Send); !e.isRelayed(send.Message) {
			direct.Add(requested)
		} else if recipients := e.selectDirect(send.Recipients); len(recipients) > 0 {
			direct.Send(send.Message, recipients...)
		}
	}
	return direct
}

func (e *Exchange) findOwnNotice(noticeType wire.NoticeType) (SignedNotice, bool) {
	return e.notices.findStatement(getNoticeKey(uint16(e.view.SelfIndex()), noticeType))
}

// signNotice needs no signing record, because no two notices conflict. A remote key calls send after signNotice has returned.
func (e *Exchange) signNotice(now time.Duration, notice wire.Notice, send func(time.Duration, SignedNotice) effect.List) effect.List {
	previous, _ := e.findOwnNotice(notice.Type)
	notice.Sequence = max(previous.Statement.Sequence, e.noticeSequences[notice.Type]) + 1
	e.noticeSequences[notice.Type] = notice.Sequence
	return effect.Sign(now, e.config.Key, notice.BuildStatement(e.config.Genesis, e.view.Height()), func(now time.Duration, signature protocol.Signature, isSigned bool) effect.List {
		if latest, _ := e.findOwnNotice(notice.Type); !isSigned || latest.Statement.Sequence >= notice.Sequence {
			return nil
		}
		signed := SignedNotice{notice, protocol.CertificateSignature{ValidatorIndex: uint16(e.view.SelfIndex()), Signature: signature}}
		e.recordNotice(signed, notice.Type != wire.NoticeProposalIntent)
		return send(now, signed)
	})
}

func (e *Exchange) buildNoticeBundle(notice SignedNotice, stage wire.BundleStage) wire.Bundle {
	var single outbox
	single.addNotice(notice)
	return single.buildBundle(e.view.Height(), stage, nil)
}
