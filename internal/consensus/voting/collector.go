package voting

import (
	"cmp"
	"math"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/election"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// A collector sends the other collectors a bundle at most every shareInterval, and its
	// subscribers every deliveryInterval, unless the bundle completes a quorum.
	shareInterval    = 25 * time.Millisecond
	deliveryInterval = 75 * time.Millisecond
	// minCollectorCount makes it unlikely, at 3^-24, that faulty validators supply all collectors of a height.
	minCollectorCount = 24
	// minBacklogInterval separates two complete copies of a height's statements for one subscriber.
	minBacklogInterval = 500 * time.Millisecond
)

// listCollectors returns the collectors of the height of view, the farthest first. They are drawn by power from the
// set and the height alone, so all validators agree on them. Their number grows with the square root
// of the set's size, which balances a collector's messages to other collectors and to subscribers.
func listCollectors(view *peers.View) (collectors []*peers.Peer) {
	if !view.HasCollectors() {
		return nil
	}
	validators, power := view.Validators(), uint64(0)
	for index := range (election.Schedule{}).NewRanking(validators, view.Height(), math.MaxUint32).All {
		collectors, power = append(collectors, view.At(index)), power+validators.At(index).Power
		if count := len(collectors); 2*count*count >= 3*view.Len() && (count >= minCollectorCount || validators.ExceedsOneThird(power)) {
			break
		}
	}
	roundTrips := measureRoundTrips(collectors)
	slices.SortStableFunc(collectors, func(a, b *peers.Peer) int { return cmp.Compare(roundTrips[b], roundTrips[a]) })
	return collectors
}

func measureRoundTrips(collectors []*peers.Peer) map[*peers.Peer]time.Duration {
	roundTrips := make(map[*peers.Peer]time.Duration, len(collectors))
	for _, other := range collectors {
		roundTrips[other] = other.RoundTrip()
	}
	return roundTrips
}

// collector is the state of this node as a collector of one height. It is nil at other heights.
type collector struct {
	// shared goes to the other collectors, and delivered to the subscribers.
	shared, delivered stream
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
	nextSendAt time.Duration
	// sentCertificate is the last prevote certificate that accompanied a bundle.
	sentCertificate *protocol.VerifiedCertificate
}

func (c *collector) queueVote(vote protocol.Vote, isConflicting, isSubmitted bool) {
	if c == nil {
		return
	}
	if c.delivered.addVote(vote, isConflicting); isSubmitted {
		c.shared.addVote(vote, isConflicting)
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
		isAccepted = e.subscription.selectionCounts[sender] > 0
	} else if e.collector == nil {
		isAccepted = false
	}
	if !isAccepted || bundle.Height != e.view.Height() {
		return Copies{}, nil
	}
	isSubmitted := bundle.Stage <= wire.BundleSubmit
	if isSubmitted {
		e.shareRepeatedVotes(uint16(senderIndex), bundle)
		effects = e.updateSubscriber(now, sender, bundle.Stage == wire.BundleSubscribe)
	} else if bundle.Stage == wire.BundleDeliver && slices.Contains(e.subscription.collectors, sender) {
		e.subscription.replyDeadline = 0
	}
	copies, _ = e.acceptCopies(sender, bundle.AllVotes, bundle.Notices, bundle.Certificate, isSubmitted)
	return copies, effects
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
func (e *Exchange) updateSubscriber(now time.Duration, subscriber *peers.Peer, isSubscribed bool) effect.List {
	c := e.collector
	if !isSubscribed {
		c.delivered.recipients = slices.DeleteFunc(c.delivered.recipients, func(key protocol.PublicKey) bool { return key == subscriber.Key() })
	}
	if !isSubscribed || slices.Contains(c.delivered.recipients, subscriber.Key()) {
		return nil
	}
	c.delivered.recipients = append(c.delivered.recipients, subscriber.Key())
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
	if round, certificate := e.state.Round(), e.state.LeadingCertificate(); round != c.deliveredRound || certificate != c.deliveredCertificate {
		c.deliveredRound, c.deliveredCertificate, c.delivered.nextSendAt = round, certificate, now
	}
	return append(e.advanceStream(now, &c.shared, wire.BundleShare, shareInterval), e.advanceStream(now, &c.delivered, wire.BundleDeliver, deliveryInterval)...)
}

func (e *Exchange) advanceStream(now time.Duration, s *stream, stage wire.BundleStage, interval time.Duration) effect.List {
	certificate := e.findTimeoutCertificate()
	if certificate == s.sentCertificate {
		certificate = nil
	}
	switch {
	case s.isEmpty() && certificate == nil:
		return nil
	case now < s.nextSendAt:
		return effect.WakeAt(s.nextSendAt)
	}
	bundle := s.buildBundle(e.view.Height(), stage, certificate)
	s.outbox, s.nextSendAt, s.sentCertificate = outbox{}, now+interval, cmp.Or(certificate, s.sentCertificate)
	if len(s.recipients) == 0 {
		return nil
	}
	return effect.SendTo(bundle, slices.Clone(s.recipients)...)
}

// findTimeoutCertificate returns the highest prevote certificate once any validator has timed out. Until then, the votes suffice.
func (e *Exchange) findTimeoutCertificate() *protocol.VerifiedCertificate {
	if !e.hasTimeout {
		return nil
	}
	return e.state.HighestCertificate()
}
