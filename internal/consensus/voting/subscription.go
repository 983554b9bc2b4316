package voting

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const (
	// subscriptionSize is how many collectors a validator uses at once, so that the failure of one costs no time.
	subscriptionSize = 2
	// replyTimeout plus a round trip is how long the collectors may all stay silent after a bundle, before they are replaced.
	replyTimeout = 200 * time.Millisecond
	// In a large set, each silence after the first at a height doubles replyTimeout, at most maxReplyDoublingCount times. A new
	// collector answers with all statements of the height, so a fixed timeout would keep saturated collectors saturated.
	maxReplyDoublingCount = 4
	// retryDelay is how long after a vote or a complaint a validator begins to submit it to further collectors,
	// unless the height has advanced. That bypasses collectors that answer but share nothing.
	retryDelay = 300 * time.Millisecond
	// Collectors count as equally near within roundTripTolerance plus half of the round trip, which spreads the subscribers.
	roundTripTolerance = 15 * time.Millisecond
	// failurePenalty is how often each live collector is selected before one that seems to have failed.
	failurePenalty = 2
)

// subscription is the state of this node as a client of the collectors.
type subscription struct {
	// collectors is empty while none is connected. Every message then goes directly to every validator.
	collectors      []*peers.Peer
	selectionCounts map[*peers.Peer]int
	// roundTrip is that to the first of collectors.
	roundTrip time.Duration
	// progressAt is when a bundle last held a new vote.
	progressAt time.Duration
	// replyDeadline is zero once a collector has sent a bundle after this node's last.
	replyDeadline time.Duration
	// silenceCount is how often replyDeadline has passed in a large set.
	silenceCount int
	// submittedCertificate has been sent with the latest timeout. repetitionCount counts the repetitions that could have carried it again.
	submittedCertificate *protocol.VerifiedCertificate
	repetitionCount      int
	// votedAt is the time of the latest new vote or complaint. retryAt is zero before the first.
	votedAt, retryAt time.Duration
}

func (s *subscription) scheduleRetry(now time.Duration) { s.votedAt, s.retryAt = now, now+retryDelay }

// newSubscription begins with the collectors of this node's group, which deliver to it unasked.
func (e *Exchange) newSubscription() subscription {
	s := subscription{selectionCounts: map[*peers.Peer]int{}}
	for _, other := range e.groupCollectors {
		if other != e.view.Self() && e.canCollect(other) {
			s.collectors, s.selectionCounts[other] = append(s.collectors, other), 1
		}
	}
	return s
}

// AdvanceSubscription replaces failed collectors. While the round is stalled, it sends this
// node's votes to further ones in a large set, and to every validator in a smaller one.
func (e *Exchange) AdvanceSubscription(now time.Duration) (effects effect.List) {
	s := &e.subscription
	if e.collectors == nil || !e.relaysAll && (e.state.CommitCertificate() != nil || e.state.Round() > 0) {
		return nil
	}
	isSilent := s.replyDeadline != 0 && now >= s.replyDeadline
	if isSilent && e.view.IsLarge() {
		s.silenceCount++
	}
	if isSilent || !slices.ContainsFunc(s.collectors, e.canCollect) {
		effects = e.replaceCollectors(now)
	} else if s.replyDeadline != 0 {
		effects.Add(effect.Wake{At: s.replyDeadline})
	}
	if s.retryAt == 0 || e.state.CommitCertificate() != nil {
		return effects
	}
	if !e.relaysAll {
		return append(effects, e.advanceFallback(now)...)
	}
	if now >= s.retryAt {
		s.retryAt = now + min(max((now-s.votedAt)/3, minRepairInterval), maxRepairInterval)
		if further := e.selectCollectors(now, s.collectors); len(further) > 0 {
			effects.Send(e.buildOwnBundle(wire.BundleSubmit, e.selectCertificate(e.findTimeoutCertificate())), listKeys(further)...)
		}
	}
	return append(effects, effect.Wake{At: s.retryAt})
}

func (e *Exchange) replaceCollectors(now time.Duration) (effects effect.List) {
	s := &e.subscription
	previous := s.collectors
	s.collectors, s.replyDeadline = e.selectCollectors(now, nil), 0
	if ended := slices.DeleteFunc(previous, func(other *peers.Peer) bool { return slices.Contains(s.collectors, other) }); len(ended) > 0 {
		effects.Send(wire.Bundle{Height: e.view.Height(), Stage: wire.BundleSubmit}, listKeys(ended)...)
	}
	return append(effects, e.sendToSubscription(now, e.buildOwnBundle(wire.BundleSubscribe, e.findTimeoutCertificate()))...)
}

// canCollect reports whether other is connected, and uses collectors in a set such as this.
func (e *Exchange) canCollect(other *peers.Peer) bool {
	return other.Supports(wire.CapabilityCollectors) && (e.relaysAll || other.Supports(wire.CapabilityHeartbeats))
}

// selectCollectors returns the nearest of the collectors that it has returned least often.
func (e *Exchange) selectCollectors(now time.Duration, excluded []*peers.Peer) (selected []*peers.Peer) {
	counts := e.subscription.selectionCounts
	remaining := slices.DeleteFunc(slices.Clone(e.collectors), func(other *peers.Peer) bool {
		return other == e.view.Self() || !e.canCollect(other) || slices.Contains(excluded, other) || now < e.config.PenaltyEnds[other]
	})
	computeCost := func(other *peers.Peer) int {
		if index, _ := e.view.FindIndex(other); e.view.IsOffering(index) && e.view.IsVotingSteadily(index) && e.view.HasVotedAtParent(index) {
			return counts[other]
		}
		return counts[other] + failurePenalty
	}
	roundTrips := measureRoundTrips(remaining)
	slices.SortStableFunc(remaining, func(a, b *peers.Peer) int {
		return cmp.Or(cmp.Compare(computeCost(a), computeCost(b)), cmp.Compare(roundTrips[a], roundTrips[b]))
	})
	random := rand.New(rand.NewPCG(e.view.Height(), uint64(e.view.SelfIndex())))
	for range min(subscriptionSize, len(remaining)) {
		best, equalCount := remaining[0], 1
		for equalCount < len(remaining) && computeCost(remaining[equalCount]) == computeCost(best) &&
			roundTrips[remaining[equalCount]] <= roundTrips[best]*3/2+roundTripTolerance {
			equalCount++
		}
		position := random.IntN(equalCount)
		counts[remaining[position]]++
		selected = append(selected, remaining[position])
		remaining = slices.Delete(remaining, position, position+1)
	}
	return selected
}

func (e *Exchange) sendToSubscription(now time.Duration, bundle wire.Bundle) effect.List {
	s := &e.subscription
	if len(s.collectors) == 0 {
		return nil
	}
	s.roundTrip = s.collectors[0].RoundTrip()
	timeout := replyTimeout << min(max(s.silenceCount-1, 0), maxReplyDoublingCount)
	s.replyDeadline = cmp.Or(s.replyDeadline, now+timeout+s.roundTrip)
	return append(effect.SendTo(bundle, listKeys(s.collectors)...), effect.Wake{At: s.replyDeadline})
}

// selectCertificate returns certificate if the next bundle must carry it, and otherwise nil. It has 44 kB at 1,000 validators,
// so only one in View.NetworkScale repetitions does. The validators take turns, and any one of them informs a collector.
func (e *Exchange) selectCertificate(certificate *protocol.VerifiedCertificate) *protocol.VerifiedCertificate {
	s := &e.subscription
	if certificate == nil {
		return nil
	}
	if certificate != s.submittedCertificate {
		s.submittedCertificate = certificate
		return certificate
	}
	if s.repetitionCount++; (s.repetitionCount+e.view.SelfIndex())%e.view.NetworkScale() != 0 {
		return nil
	}
	return certificate
}

// buildOwnBundle returns this node's latest statement of each type. certificate may be nil.
func (e *Exchange) buildOwnBundle(stage wire.BundleStage, certificate *protocol.VerifiedCertificate) wire.Bundle {
	var own outbox
	for _, message := range e.ownVotes {
		if vote, isVote := message.(wire.Vote); isVote && (e.relaysAll || vote.Vote.Round == 0 && vote.Vote.Type != protocol.VoteTimeout) {
			own.addVote(vote.Vote, false)
		}
	}
	for noticeType := range wire.NoticeAcknowledgement + 1 {
		if notice, found := e.findOwnNotice(noticeType); found {
			own.addNotice(notice)
		}
	}
	return own.buildBundle(e.view.Height(), stage, certificate)
}

func measureRoundTrips(collectors []*peers.Peer) map[*peers.Peer]time.Duration {
	roundTrips := make(map[*peers.Peer]time.Duration, len(collectors))
	for _, other := range collectors {
		roundTrips[other] = other.RoundTrip()
	}
	return roundTrips
}

func listKeys(collectors []*peers.Peer) []protocol.PublicKey {
	keys := make([]protocol.PublicKey, len(collectors))
	for position, other := range collectors {
		keys[position] = other.Key()
	}
	return keys
}
