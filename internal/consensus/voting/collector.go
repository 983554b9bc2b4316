package voting

import (
	"cmp"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// A collector holds a submitted vote for shareDelayPerRecipient times the number of other collectors, so that
	// sharing takes a bounded part of its CPU time. That is 4.5 ms with five regions.
	shareDelayPerRecipient = 500 * time.Microsecond
	// deliveryDelay is how long it holds a vote for its subscribers, who need it at once only if it completes a quorum.
	deliveryDelay = 100 * time.Millisecond
	// urgentDeliveryInterval separates the bundles that hold a timeout, or a notice on which a timer depends.
	urgentDeliveryInterval = 75 * time.Millisecond
	// minBacklogInterval separates two complete copies of a height's statements for one subscriber.
	minBacklogInterval = 500 * time.Millisecond
	// penaltyDuration is how long a sender may pass on only its own statements after a bundle with an invalid signature,
	// which no correct validator sends. It can thus waste one batch verification in that time, at any block interval.
	penaltyDuration = 10 * time.Second
	// maxOwnStatementCount covers one vote and one notice of each type.
	maxOwnStatementCount = 7
)

// collector is the state of this node as a collector of one height. It is nil at other heights.
type collector struct {
	// shared goes to the other collectors, and delivered to the subscribers.
	shared, delivered stream
	// awaited holds the indexes of the live subscribers, and lastSubmitted the last vote that was queued for sharing.
	awaited       []int
	lastSubmitted protocol.Ballot
	// nextBacklogAt is by subscriber.
	nextBacklogAt map[*peers.Peer]time.Duration
	// The subscribers have the votes that led to deliveredRound and deliveredCertificate.
	deliveredRound       uint32
	deliveredCertificate *protocol.VerifiedCertificate
}

// stream sends the same bundles to all of its recipients.
type stream struct {
	outbox
	recipients []protocol.PublicKey
	// dueAt is zero until advanceStream finds the outbox not empty.
	dueAt, nextUrgentAt time.Duration
	// sentCertificate is the last prevote certificate that accompanied a bundle.
	sentCertificate *protocol.VerifiedCertificate
}

// newCollector subscribes its laggards and the members of this node's group, which saves each of them a message and its answer.
func (e *Exchange) newCollector() *collector {
	c := &collector{shared: stream{recipients: e.otherCollectorKeys}, nextBacklogAt: map[*peers.Peer]time.Duration{}}
	for _, index := range e.group {
		if member := e.view.At(index); member != e.view.Self() && e.canCollect(member) {
			c.delivered.recipients = append(c.delivered.recipients, member.Key())
			if e.view.HasVotedRecently(index) {
				c.awaited = append(c.awaited, index)
			}
		}
	}
	for _, laggard := range e.laggards {
		if e.canCollect(laggard) {
			c.delivered.recipients = append(c.delivered.recipients, laggard.Key())
		}
	}
	if slices.Index(e.groupCollectors, e.view.Self()) == 1 {
		// Each member is then in the first half of one collector's recipients.
		slices.Reverse(c.delivered.recipients)
	}
	return c
}

func (c *collector) queueVote(vote protocol.Vote, isConflicting, isSubmitted bool) {
	if c == nil {
		return
	}
	if c.delivered.addVote(vote, isConflicting); isSubmitted {
		c.shared.addVote(vote, isConflicting)
		c.lastSubmitted = vote.Ballot
	}
}

func (c *collector) queueNotice(notice SignedNotice, isSubmitted bool) {
	if c == nil {
		return
	}
	if c.delivered.addNotice(notice); isSubmitted {
		c.shared.addNotice(notice)
	}
}

// HandleBundle returns the statements of bundle that are new. AdvanceCollector must follow once the caller has counted the votes.
func (e *Exchange) HandleBundle(now time.Duration, sender *peers.Peer, bundle wire.Bundle) (copies Copies, effects effect.List) {
	senderIndex, isAccepted := e.view.FindIndex(sender)
	if bundle.Stage == wire.BundleDeliver {
		// The sender may have replaced a collector of the group that only this node considers live. Any other collector may count this node as a laggard.
		isAccepted = e.subscription.selectionCounts[sender] > 0 || isAccepted && slices.Contains(e.group, senderIndex) ||
			!e.relaysAll && slices.Contains(e.collectors, sender)
	} else if e.collector == nil {
		isAccepted = false
	}
	if !isAccepted || bundle.Height != e.view.Height() {
		return Copies{}, nil
	}
	if now < e.config.PenaltyEnds[sender] && !isOwnBundle(bundle, uint16(senderIndex)) {
		return Copies{}, nil
	}
	isSubmitted := bundle.Stage <= wire.BundleSubmit
	if isSubmitted {
		e.shareRepeatedVotes(uint16(senderIndex), bundle)
		effects = e.updateSubscriber(now, senderIndex, bundle.Stage == wire.BundleSubscribe)
	}
	copies, isValid := e.acceptCopies(sender, bundle.AllVotes, bundle.Notices, bundle.Certificate, isSubmitted)
	if !isValid {
		e.config.PenaltyEnds[sender] = now + penaltyDuration
		return Copies{}, effects
	}
	if len(copies.Votes) > 0 {
		e.subscription.progressAt = now
	}
	if bundle.Stage == wire.BundleDeliver {
		copies.MaxHoldDuration = deliveryDelay
		if slices.Contains(e.subscription.collectors, sender) {
			e.subscription.replyDeadline = 0
		}
	}
	return copies, effects
}

// isOwnBundle reports whether bundle holds only statements of the validator at senderIndex, which cost as much to check as its direct messages.
func isOwnBundle(bundle wire.Bundle, senderIndex uint16) bool {
	var signatures []protocol.CertificateSignature
	for _, signed := range bundle.Votes {
		signatures = append(signatures, signed.Signatures...)
	}
	for _, signed := range bundle.Notices {
		signatures = append(signatures, signed.Signatures...)
	}
	return bundle.Stage != wire.BundleDeliver && bundle.Certificate == nil && len(signatures) <= maxOwnStatementCount &&
		!slices.ContainsFunc(signatures, func(entry protocol.CertificateSignature) bool { return entry.ValidatorIndex != senderIndex })
}

// shareRepeatedVotes replaces the bundles that the other collectors may have missed, when a subscriber repeats its votes.
func (e *Exchange) shareRepeatedVotes(senderIndex uint16, bundle wire.Bundle) {
	for vote := range bundle.AllVotes {
		if held := e.heldByKey[voteKey{senderIndex, vote.Type}]; bundle.Stage == wire.BundleSubscribe && held != nil && held.verified.Vote() == vote {
			e.collector.shared.addVote(vote, false)
		}
	}
}

// updateSubscriber answers a new subscriber with all statements so far.
func (e *Exchange) updateSubscriber(now time.Duration, subscriberIndex int, isSubscribed bool) effect.List {
	c, subscriber := e.collector, e.view.At(subscriberIndex)
	if !isSubscribed {
		c.awaited = slices.DeleteFunc(c.awaited, func(index int) bool { return index == subscriberIndex })
		c.delivered.recipients = slices.DeleteFunc(c.delivered.recipients, func(key protocol.PublicKey) bool { return key == subscriber.Key() })
	}
	if !isSubscribed || slices.Contains(c.delivered.recipients, subscriber.Key()) {
		return nil
	}
	c.delivered.recipients, c.awaited = append(c.delivered.recipients, subscriber.Key()), append(c.awaited, subscriberIndex)
	if now < c.nextBacklogAt[subscriber] {
		return nil
	}
	c.nextBacklogAt[subscriber] = now + minBacklogInterval
	backlog := outbox{notices: e.notices}
	for held := range e.listHeld {
		if vote := held.verified.Vote(); vote.Type != protocol.VoteProposal {
			backlog.addVote(vote, false)
		}
	}
	return effect.SendTo(backlog.buildBundle(e.view.Height(), wire.BundleDeliver, e.findTimeoutCertificate()), subscriber.Key())
}

// AdvanceCollector sends the bundles that are due. It continues for one height after the commit, because late votes show who is live.
func (e *Exchange) AdvanceCollector(now time.Duration) effect.List {
	c := e.collector
	if c == nil {
		return nil
	}
	shareDelay, holdDuration := shareDelayPerRecipient*time.Duration(len(c.shared.recipients)), deliveryDelay
	if round, certificate := e.state.Round(), e.state.LeadingCertificate(); round != c.deliveredRound || certificate != c.deliveredCertificate {
		c.deliveredRound, c.deliveredCertificate = round, certificate
		shareDelay, holdDuration = 0, 0
	} else if e.hasAllSubmissions() {
		c.lastSubmitted, shareDelay = protocol.Ballot{}, 0
	}
	return append(e.advanceStream(now, &c.shared, wire.BundleShare, shareDelay), e.advanceStream(now, &c.delivered, wire.BundleDeliver, holdDuration)...)
}

// hasAllSubmissions reports whether the last vote to share completes its step for this node and every live subscriber.
func (e *Exchange) hasAllSubmissions() bool {
	step := e.collector.lastSubmitted
	if step.Type != protocol.VotePrevote && step.Type != protocol.VotePrecommit || e.ownVotes[step.Type] == nil {
		return false
	}
	return !slices.ContainsFunc(e.collector.awaited, func(index int) bool {
		held := e.heldByKey[voteKey{uint16(index), step.Type}]
		return held == nil || held.verified.Vote().Round != step.Round
	})
}

// advanceStream sends the outbox of s once its oldest statement has waited for holdDuration.
func (e *Exchange) advanceStream(now time.Duration, s *stream, stage wire.BundleStage, holdDuration time.Duration) effect.List {
	certificate := e.findTimeoutCertificate()
	if certificate == s.sentCertificate {
		certificate = nil
	}
	if s.isEmpty() && certificate == nil {
		return nil
	}
	s.dueAt = min(cmp.Or(s.dueAt, now+holdDuration), now+holdDuration)
	if stage == wire.BundleDeliver && s.isUrgent {
		s.dueAt = min(s.dueAt, max(now, s.nextUrgentAt))
	}
	if now < s.dueAt {
		return effect.WakeAt(s.dueAt)
	}
	bundle := s.buildBundle(e.view.Height(), stage, certificate)
	s.outbox, s.dueAt, s.nextUrgentAt, s.sentCertificate = outbox{}, 0, now+urgentDeliveryInterval, cmp.Or(certificate, s.sentCertificate)
	if len(s.recipients) == 0 {
		return nil
	}
	return effect.SendTo(bundle, slices.Clone(s.recipients)...)
}

// findTimeoutCertificate returns the highest prevote certificate once any validator has timed out. Until then, the
// votes suffice. In a smaller set, the direct timeouts carry it.
func (e *Exchange) findTimeoutCertificate() *protocol.VerifiedCertificate {
	if !e.hasTimeout || !e.relaysAll {
		return nil
	}
	return e.state.HighestCertificate()
}
