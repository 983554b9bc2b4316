package segments

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

const pullInterval = dissemination.PullInterval

// backlogTimeout is how long a shard of an old height, or an unanswered probe, shows that its link has a backlog.
const backlogTimeout = 5 * time.Second

// slowLinkPullDelay replaces pullInterval on a slow link, where one shard can take that long. It leaves a reply 1 s of the round.
const slowLinkPullDelay = 1500 * time.Millisecond

// pacedPullDelay replaces pullInterval if this node's uplink is paced. The shards then probably wait in the queues of their relays.
const pacedPullDelay = pullInterval + maxUploadBacklog

// segmentPull is the progress of the requests for one proposal's segments.
type segmentPull struct {
	*dissemination.Pull
	proposal *dissemination.Proposal
	// probe is the only request until isProbeAnswered. It is nil before the first attempt.
	probe           wire.Message
	isProbeAnswered bool
	// probedUntil holds the time until which each recipient of a probe gets no other, because its reply may be queued.
	probedUntil map[*peers.Peer]time.Duration
}

// PullSegments requests the missing segments of proposed, and reports whether all have arrived.
func (r *Receiver) PullSegments(now time.Duration, proposed *dissemination.Proposal, hasSlowLink bool) (hasArrived bool, effects effect.List) {
	set := r.store.current
	var requests []wire.Message
	for _, id := range proposed.Segments {
		if held := set.byID[id]; held == nil || held.decoding == effect.TaskPending {
			requests = append(requests, wire.SegmentRequest{Reference: wire.Reference{Height: set.view.Height(), Hash: id}})
		}
	}
	if len(requests) == 0 {
		return true, nil
	}
	index := slices.IndexFunc(r.pulls, func(pull *segmentPull) bool { return pull.proposal == proposed })
	if index < 0 {
		index = len(r.pulls)
		r.pulls = append(r.pulls, &segmentPull{Pull: &proposed.PayloadPull, proposal: proposed, probedUntil: map[*peers.Peer]time.Duration{}})
	}
	return false, r.advancePull(now, r.pulls[index], requests, hasSlowLink)
}

// RecordShardHeight notes whether the link from sender still delivers the shards of an earlier height.
// Each reply to a pull would lengthen that queue, and a faulty sender can only exclude itself.
func (r *Receiver) RecordShardHeight(now time.Duration, sender *peers.Peer, height uint64) {
	if height < r.store.current.view.Height() {
		r.backloggedUntil[sender] = now + backlogTimeout
	} else {
		delete(r.backloggedUntil, sender)
	}
}

// advancePull first requests only the last missing segment, as a probe. On a slow link the reply
// follows the queued shards of the other segments, so it shows that those still missing were lost.
func (r *Receiver) advancePull(now time.Duration, pull *segmentPull, requests []wire.Message, hasSlowLink bool) effect.List {
	set, proposed := r.store.current, pull.proposal
	if pull.probe != nil && !pull.isProbeAnswered && !slices.Contains(requests, pull.probe) {
		pull.isProbeAnswered = true
		return append(pull.SendRequests(requests), effect.Wake{At: now + pullInterval})
	}
	// While shards arrive, the link is the limit, and a pull would put copies ahead of the rest.
	if stalledAt := set.progressAt + pullInterval; set.progressAt != 0 && now < stalledAt {
		return effect.WakeAt(max(stalledAt, pull.GetDueTime()))
	}
	if pullAt := max(proposed.ReceivedAt, set.progressAt) + pacedPullDelay; r.store.link.isPaced() && now < pullAt {
		return effect.WakeAt(pullAt)
	}
	slowDelay := slowLinkPullDelay << min(pull.AttemptCount(), 2)
	if pullAt := max(proposed.ReceivedAt, set.progressAt) + slowDelay; hasSlowLink && now < pullAt {
		return effect.WakeAt(pullAt)
	}
	holders := r.config.Assembler.ListHolders(proposed.Vote.BlockHash)
	holders = slices.DeleteFunc(holders, func(index int) bool {
		return now < r.backloggedUntil[set.view.At(index)] || !pull.isProbeAnswered && now < pull.probedUntil[set.view.At(index)]
	})
	// Relays that withhold their shards are the first to prevote, so they may be nearly all other holders.
	if proposerIndex := int(proposed.Vote.ValidatorIndex); pull.AttemptCount() == 1 && slices.Contains(holders, proposerIndex) {
		holders = []int{proposerIndex}
	}
	if pull.isProbeAnswered {
		return pull.Advance(now, set.view, holders, requests...)
	}
	probe := requests[len(requests)-1]
	attemptCount := pull.AttemptCount()
	effects := pull.Advance(now, set.view, holders, probe)
	// The first request may be repeated once, in case it was lost.
	if pull.AttemptCount() > max(attemptCount, 1) {
		pull.probedUntil[pull.GetHolder()] = now + backlogTimeout
	}
	if pull.AttemptCount() > 0 {
		pull.probe = probe
	}
	return effects
}

// FindCompleteSegment returns the shards of a segment of the current height, or nil if too few have arrived.
func (r *Receiver) FindCompleteSegment(id protocol.Hash) *broadcast.Collector {
	if held := r.store.current.byID[id]; held != nil && held.collector.IsComplete() {
		return held.collector
	}
	return nil
}
