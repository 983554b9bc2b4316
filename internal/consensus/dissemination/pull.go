package dissemination

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// pullInterval separates the requests for a missing segment, body or result.
const pullInterval = 250 * time.Millisecond

// backlogTimeout is how long a shard of an old height, or an unanswered probe, shows that its link has a backlog.
const backlogTimeout = 5 * time.Second

// slowLinkPullDelay replaces pullInterval on a slow link, where one shard can take that long. It leaves a reply 1 s of the round.
const slowLinkPullDelay = 1500 * time.Millisecond

// pacedPullDelay replaces pullInterval if this node's uplink is paced. The shards then probably wait in the queues of their relays.
const pacedPullDelay = pullInterval + maxUploadBacklog

// Pull is the retry state of a request for missing data of a block. The zero value is due at once.
type Pull struct {
	nextAt       time.Duration
	attemptCount int
	// holder is the recipient of the last attempt.
	holder *peers.Peer
}

// AttemptCount returns how often the request was sent.
func (p *Pull) AttemptCount() int { return p.attemptCount }

// Advance sends requests, when due, to the next of holders, which are validator indexes in view.
func (p *Pull) Advance(now time.Duration, view *peers.View, holders []int, requests ...wire.Message) effect.List {
	if now < p.nextAt {
		return effect.WakeAt(p.nextAt)
	}
	if len(holders) == 0 {
		return nil
	}
	// Starting at the own index spreads the requests of all validators.
	p.holder = view.At(holders[(view.SelfIndex()+1+p.attemptCount)%len(holders)])
	// The answers may be queued on a saturated link, so the third and later requests wait twice as long.
	p.nextAt = now + pullInterval<<min(p.attemptCount, 1)
	p.attemptCount++
	return p.sendRequests(requests)
}

func (p *Pull) sendRequests(requests []wire.Message) (effects effect.List) {
	for _, request := range requests {
		effects.Send(request, p.holder.Key())
	}
	return effects
}

// ListHolders returns the indexes of the other connected validators that voted for or proposed the block.
func (a *Assembler) ListHolders(blockHash protocol.Hash) []int {
	var holders []int
	if certificate := a.state.LeadingCertificate(); certificate != nil && certificate.Ballot().BlockHash == blockHash {
		for _, entry := range certificate.Certificate().Signatures {
			holders = append(holders, int(entry.ValidatorIndex))
		}
	}
	for _, proposed := range a.proposals {
		if proposed.Vote.BlockHash == blockHash {
			holders = append(holders, int(proposed.Vote.ValidatorIndex))
			holders = append(holders, a.state.ListPrevoters(proposed.Vote.Round, blockHash)...)
		}
	}
	slices.Sort(holders)
	view := a.store.current.view
	return slices.DeleteFunc(slices.Compact(holders), func(index int) bool { return index == view.SelfIndex() || !view.At(index).IsConnected() })
}

// RecordShardHeight notes whether the link from sender still delivers the shards of an earlier height.
// Each reply to a pull would lengthen that queue, and a faulty sender can only exclude itself.
func (a *Assembler) RecordShardHeight(now time.Duration, sender *peers.Peer, height uint64) {
	if height < a.store.current.view.Height() {
		a.backloggedUntil[sender] = now + backlogTimeout
	} else {
		delete(a.backloggedUntil, sender)
	}
}

// pullSegments first requests only the last missing segment, as a probe. On a slow link the reply
// follows the queued shards of the other segments, so it shows that those still missing were lost.
func (a *Assembler) pullSegments(now time.Duration, proposed *Proposal, hasSlowLink bool) effect.List {
	set := a.store.current
	var requests []wire.Message
	for _, id := range proposed.Segments {
		if held := set.byID[id]; held == nil || held.decoding == effect.TaskPending {
			requests = append(requests, wire.SegmentRequest{Reference: wire.Reference{Height: set.view.Height(), Hash: id}})
		}
	}
	if proposed.hasAllShards = len(requests) == 0; proposed.hasAllShards {
		return nil
	}
	if proposed.probe != nil && !proposed.isProbeAnswered && !slices.Contains(requests, proposed.probe) {
		proposed.isProbeAnswered = true
		return append(proposed.segmentPull.sendRequests(requests), effect.Wake{At: now + pullInterval})
	}
	// While shards arrive, the link is the limit, and a pull would put copies ahead of the rest.
	if stalledAt := set.progressAt + pullInterval; set.progressAt != 0 && now < stalledAt {
		return effect.WakeAt(max(stalledAt, proposed.segmentPull.nextAt))
	}
	if pullAt := max(proposed.ReceivedAt, set.progressAt) + pacedPullDelay; a.store.link.isPaced() && now < pullAt {
		return effect.WakeAt(pullAt)
	}
	slowDelay := slowLinkPullDelay << min(proposed.segmentPull.attemptCount, 2)
	if pullAt := max(proposed.ReceivedAt, set.progressAt) + slowDelay; hasSlowLink && now < pullAt {
		return effect.WakeAt(pullAt)
	}
	holders := a.ListHolders(proposed.Vote.BlockHash)
	holders = slices.DeleteFunc(holders, func(index int) bool {
		return now < a.backloggedUntil[set.view.At(index)] || !proposed.isProbeAnswered && now < proposed.probedUntil[set.view.At(index)]
	})
	// Relays that withhold their shards are the first to prevote, so they may be nearly all other holders.
	if proposerIndex := int(proposed.Vote.ValidatorIndex); proposed.segmentPull.attemptCount == 1 && slices.Contains(holders, proposerIndex) {
		holders = []int{proposerIndex}
	}
	if proposed.isProbeAnswered {
		return proposed.segmentPull.Advance(now, set.view, holders, requests...)
	}
	probe := requests[len(requests)-1]
	attemptCount := proposed.segmentPull.attemptCount
	effects := proposed.segmentPull.Advance(now, set.view, holders, probe)
	// The first request may be repeated once, in case it was lost.
	if proposed.segmentPull.attemptCount > max(attemptCount, 1) {
		proposed.probedUntil[proposed.segmentPull.holder] = now + backlogTimeout
	}
	if proposed.segmentPull.attemptCount > 0 {
		proposed.probe = probe
	}
	return effects
}

// FindCompleteSegment returns the shards of a segment of the current height, or nil if too few have arrived.
func (a *Assembler) FindCompleteSegment(id protocol.Hash) *broadcast.Collector {
	if held := a.store.current.byID[id]; held != nil && held.collector.IsComplete() {
		return held.collector
	}
	return nil
}

// PullCertifiedBody requests the block of the leading certificate, which the caller lacks, unless its segments are here.
func (a *Assembler) PullCertifiedBody(now time.Duration) effect.List {
	certificate := a.state.LeadingCertificate()
	if certificate == nil {
		return nil
	}
	view, hash := a.store.current.view, certificate.Ballot().BlockHash
	if slices.ContainsFunc(a.proposals, func(proposed *Proposal) bool {
		return proposed.Vote.BlockHash == hash && (proposed.hasAllShards || proposed.assembly == effect.TaskRunning)
	}) {
		return nil
	}
	if !a.WasBodyMissing() {
		a.bodyPull.nextAt = now + pullInterval/2
	}
	return a.bodyPull.Advance(now, view, a.ListHolders(hash), wire.BodyRequest{Reference: wire.Reference{Height: view.Height(), Hash: hash}})
}

// WasBodyMissing reports whether dissemination failed to deliver a certified block of the current height.
func (a *Assembler) WasBodyMissing() bool { return a.bodyPull.nextAt != 0 }

// HandleBody accepts the block of the leading certificate.
func (a *Assembler) HandleBody(message wire.Body) effect.List {
	if certificate := a.state.LeadingCertificate(); certificate != nil && certificate.Ballot().BlockHash == message.Header.ComputeHash() {
		return effect.List{Assembled{Block: message.Block}}
	}
	return nil
}
