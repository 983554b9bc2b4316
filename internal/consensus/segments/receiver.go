package segments

import (
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus"
	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/flowcontrol"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// Receiver holds the segments of the current and the next height. It relays and verifies them, and pulls what does not arrive.
type Receiver struct {
	config Config
	store  *segmentStore
	state  consensus.State
	// pulls holds the proposals of the current height whose segments have been missing.
	pulls []*segmentPull
	// backloggedUntil holds the validators whose replies would wait behind shards of earlier heights.
	backloggedUntil map[*peers.Peer]time.Duration
	// announcedHeight is the head that this node's last vote or AnnounceArrival implied.
	announcedHeight uint64
}

// NewReceiver returns an empty Receiver. BeginHeight must precede any other event.
func NewReceiver(config Config) *Receiver {
	return &Receiver{config: config, store: &segmentStore{config: config}, backloggedUntil: map[*peers.Peer]time.Duration{}}
}

// BeginHeight keeps only the segments that arrived for current ahead of time.
func (r *Receiver) BeginHeight(current, next *peers.View, state consensus.State) {
	r.store.beginHeight(current, next)
	r.state, r.pulls = state, nil
}

// CountUnits returns how much of the proposer's block of the current height has arrived. A withheld block counts nothing.
func (r *Receiver) CountUnits(proposerIndex uint16) (units int) {
	for _, held := range r.store.current.ordered {
		switch header := held.collector.Header(); {
		case header.ProposerIndex != proposerIndex:
		case held.decoding == effect.TaskDone:
			units += flowcontrol.CountUnits(held.transactions...)
		default:
			const packedTransferSize = 128
			units += len(held.collector.Shards()) * header.ComputeShardSize() / packedTransferSize
		}
	}
	return units
}

// HandleShard takes a shard of a round that has begun, or of round 0 of the next height.
func (r *Receiver) HandleShard(now time.Duration, message wire.Shard) effect.List {
	header := &message.Header
	set := r.store.findSet(header.Height)
	if set == nil {
		return nil
	}
	id := header.ComputeID(r.config.Genesis)
	held := set.byID[id]
	if held == nil {
		if !r.acceptsSegment(set, id, header) {
			return nil
		}
		held = &segment{id: id, collector: broadcast.NewCollector(*header)}
		set.addSegment(held)
		set.addUsage(header.ProposerIndex, header.GetListSize())
	}
	return set.addShard(now, held, message, r.listShardRecipients)
}

// acceptsSegment bounds the work that other validators can cause: only a
// plausible proposer's segments are verified, and only one block's worth.
func (r *Receiver) acceptsSegment(set *segmentSet, id protocol.Hash, header *broadcast.SegmentHeader) bool {
	if int(header.ProposerIndex) >= set.view.Len() || !set.hasCapacity(header.ProposerIndex, header.GetListSize()) {
		return false
	}
	isPulled := set == r.store.current && slices.ContainsFunc(r.pulls, func(pull *segmentPull) bool {
		return pull.AttemptCount() > 0 && requiresSegment(pull.proposal, id, header.ProposerIndex)
	})
	return (isPulled || r.config.Schedule.IsPlausible(set.view, header.Round, header.ProposerIndex)) &&
		set.view.At(int(header.ProposerIndex)).Key().VerifyAsValidator(id, header.Signature)
}

// AdvanceSegments runs one verification and prefetch at a time. Segments of the next
// height wait while the current block isExecuting, which is on the latency path,
// and those of a decided height are skipped, which lets a slow node keep up.
func (r *Receiver) AdvanceSegments(now time.Duration, isExecuting bool) (effects effect.List) {
	current, next := r.store.current, r.store.next
	if r.state.CommitCertificate() == nil {
		effects = r.store.verifySegments(now, current, func(held *segment) bool {
			return r.isFromAcceptedProposer(current.view, r.state.Round(), held) || r.isInAcceptedProposal(held)
		})
	}
	if !isExecuting {
		effects.Add(r.store.verifySegments(now, next, func(held *segment) bool { return r.isFromAcceptedProposer(next.view, 0, held) })...)
	}
	return effects
}

// isFromAcceptedProposer reports whether held may be part of a block that this node proposes or prevotes
// in round. Any other segment waits, because a faulty validator's invalid signatures take seconds.
func (r *Receiver) isFromAcceptedProposer(view *peers.View, round uint32, held *segment) bool {
	index := held.collector.Header().ProposerIndex
	return int(index) == view.SelfIndex() || r.config.Schedule.IsAccepted(view, round, index)
}

// isInAcceptedProposal covers an undisputed subset, which names the segments of an earlier proposer.
func (r *Receiver) isInAcceptedProposal(held *segment) bool {
	for proposed := range r.config.Assembler.Proposals {
		if requiresSegment(&proposed, held.id, held.collector.Header().ProposerIndex) && r.config.Assembler.IsAccepted(proposed) {
			return true
		}
	}
	return false
}

// requiresSegment trusts a copy only for the proposer's own segments, so that a third validator cannot cause work for others.
func requiresSegment(proposed *dissemination.Proposal, id protocol.Hash, signerIndex uint16) bool {
	return (!proposed.IsCopy || signerIndex == proposed.Vote.ValidatorIndex) && slices.Contains(proposed.Segments, id)
}

// IsShardObsolete takes a queued message of the current height.
func (r *Receiver) IsShardObsolete(recipient protocol.PublicKey, subject wire.Subject) bool {
	view, round := r.store.current.view, r.state.Round()
	index, isValidator := view.Validators().FindIndex(recipient)
	if subject.Kind != wire.KindShard || !isValidator {
		return false
	}
	if certificate := r.state.LeadingCertificate(); certificate != nil {
		prevoted, found := r.state.FindVote(index, certificate.Ballot().Round, protocol.VotePrevote)
		return found && prevoted == certificate.Ballot().BlockHash
	}
	// A proposer that gets another round proposes its earlier segments again.
	return subject.Round != round && !r.config.Schedule.IsAccepted(view, round, subject.ProposerIndex)
}
