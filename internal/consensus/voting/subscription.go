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
	// replyDeadline is zero once a collector has sent a bundle after this node's last.
	replyDeadline time.Duration
	// votedAt is the time of the latest new vote or complaint. retryAt is zero before the first.
	votedAt, retryAt time.Duration
}

func (s *subscription) scheduleRetry(now time.Duration) { s.votedAt, s.retryAt = now, now+retryDelay }

// AdvanceSubscription replaces failed collectors, and submits this node's votes to further ones while the round is stalled.
func (e *Exchange) AdvanceSubscription(now time.Duration) (effects effect.List) {
	s := &e.subscription
	if e.collectors == nil {
		return nil
	}
	if !slices.ContainsFunc(s.collectors, canCollect) || s.replyDeadline != 0 && now >= s.replyDeadline {
		previous := s.collectors
		s.collectors, s.replyDeadline = e.selectCollectors(nil), 0
		if ended := slices.DeleteFunc(previous, func(other *peers.Peer) bool { return slices.Contains(s.collectors, other) }); len(ended) > 0 {
			effects.Send(wire.Bundle{Height: e.view.Height(), Stage: wire.BundleSubmit}, listKeys(ended)...)
		}
		effects.Add(e.sendToSubscription(now, e.buildOwnBundle(wire.BundleSubscribe))...)
	} else if s.replyDeadline != 0 {
		effects.Add(effect.Wake{At: s.replyDeadline})
	}
	if s.retryAt == 0 || e.state.CommitCertificate() != nil {
		return effects
	}
	if now >= s.retryAt {
		s.retryAt = now + min(max((now-s.votedAt)/3, minRepairInterval), maxRepairInterval)
		if further := e.selectCollectors(s.collectors); len(further) > 0 {
			effects.Send(e.buildOwnBundle(wire.BundleSubmit), listKeys(further)...)
		}
	}
	return append(effects, effect.Wake{At: s.retryAt})
}

func canCollect(other *peers.Peer) bool { return other.Supports(wire.CapabilityCollectors) }

// selectCollectors returns the nearest of the collectors that it has returned least often.
func (e *Exchange) selectCollectors(excluded []*peers.Peer) (selected []*peers.Peer) {
	counts := e.subscription.selectionCounts
	remaining := slices.DeleteFunc(slices.Clone(e.collectors), func(other *peers.Peer) bool {
		return other == e.view.Self() || !canCollect(other) || slices.Contains(excluded, other)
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
	s.replyDeadline = cmp.Or(s.replyDeadline, now+replyTimeout+s.collectors[0].RoundTrip())
	return append(effect.SendTo(bundle, listKeys(s.collectors)...), effect.Wake{At: s.replyDeadline})
}

// buildOwnBundle returns this node's latest statement of each type.
func (e *Exchange) buildOwnBundle(stage wire.BundleStage) wire.Bundle {
	var own outbox
	for _, message := range e.ownVotes {
		if vote, isVote := message.(wire.Vote); isVote {
			own.addVote(vote.Vote, false)
		}
	}
	for noticeType := range wire.NoticeAcknowledgement + 1 {
		if notice, found := e.findOwnNotice(noticeType); found {
			own.addNotice(notice)
		}
	}
	return own.buildBundle(e.view.Height(), stage, e.findTimeoutCertificate())
}

func listKeys(collectors []*peers.Peer) []protocol.PublicKey {
	keys := make([]protocol.PublicKey, len(collectors))
	for position, other := range collectors {
		keys[position] = other.Key()
	}
	return keys
}
