package sim

import (
	"bytes"
	"math"
	"slices"

	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// These behaviors misuse the roles of the lanes. Before protocol version 6 they do nothing.
var (
	equivocatingOwner = behavior{name: "equivocate_batch", replace: equivocateBatch}
	censoringOwner    = behavior{name: "ignore_lane_forwards", drop: func(_ *host, message wire.Message) bool { return message.Kind() == wire.KindLaneForward }}
	junkOwner         = behavior{name: "send_invalid_batch", replace: sendInvalidBatch}
	floodingOwner     = behavior{name: "flood_lanes", replace: floodLanes}
	// proposerFeeder makes every other validator pull its batches, and proposerAvoider tries to have the proposers reported.
	proposerFeeder   = behavior{name: "send_batch_only_to_proposers", replace: newBatchFilter(true)}
	proposerAvoider  = behavior{name: "send_batch_to_all_but_proposers", replace: newBatchFilter(false)}
	withholdingRelay = behavior{name: "withhold_relayed_batch", replace: withholdRelayedBatch}
	falseLaneClaims  = behavior{name: "lie_about_lanes", replace: falsifyLaneClaims}
	invalidForwards  = behavior{name: "forward_invalid_to_lanes", replace: forwardInvalidToLanes}
	// withheldBatches fails the sender's own turns, whose blocks name batches that only it has.
	withheldBatches = behavior{name: "withhold_all_batches", replace: func(_ *process, message wire.Message, _ []protocol.PublicKey) bool {
		return message.Kind() == wire.KindBatch
	}}
	omittedRanges  = behavior{name: "omit_all_ranges", replace: newEmptyProposal(false)}
	excludedRanges = behavior{name: "exclude_all_ranges", replace: newEmptyProposal(true)}
)

// laneBehaviors must cost no round, and rangeBehaviors misuse a turn as proposer.
var (
	laneBehaviors = []behavior{
		equivocatingOwner, censoringOwner, junkOwner, floodingOwner, proposerFeeder, proposerAvoider, withholdingRelay, falseLaneClaims, invalidForwards,
	}
	rangeBehaviors = []behavior{withheldBatches, omittedRanges, excludedRanges}
)

// addLaneBehaviors extends a random schedule with Byzantine validators that reaches protocol version 6.
func (p *plan) addLaneBehaviors(r random) {
	if len(p.behaviors) > 0 && p.targetVersion >= int(rules.FirstRegionsVersion) {
		p.behaviors = append(p.behaviors, drawSubset(r, slices.Concat(laneBehaviors, rangeBehaviors), 25)...)
	}
}

// findOwnBatch returns message if it is a batch of its sender's lane.
func (p *process) findOwnBatch(message wire.Message) (batch wire.Batch, isOwn bool) {
	batch, isBatch := message.(wire.Batch)
	index, isValidator := p.simulation.ledger.system.Validators.FindIndex(p.host.key.PublicKey())
	return batch, isBatch && isValidator && int(batch.Lane.Owner) == index
}

func (p *process) forgeBatch(header wire.BatchHeader, transactions protocol.Transactions) wire.Batch {
	batch := wire.NewBatch(header, wire.PackList(sigverify.AttachHints(transactions...), broadcast.FormatPacked))
	batch.Signature = p.host.key.Sign(batch.ComputeHash(p.simulation.ledger.system.Genesis))
	return batch
}

// equivocateBatch gives the relays one version, and some validators another before that arrives.
func equivocateBatch(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	s := p.simulation
	batch, isOwn := p.findOwnBatch(message)
	if !isOwn || p.getAttackStream().drawBool(80) {
		return false
	}
	s.sendMessage(p, p.forgeBatch(batch.BatchHeader, append(slices.Clone(batch.Transactions), batch.Transactions[0])), p.splitRecipients(s.listKeys())[0])
	s.sendMessage(p, batch, recipients)
	return true
}

// sendInvalidBatch adds a transaction that no block may hold. The next batch does not link to the result.
func sendInvalidBatch(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	batch, isOwn := p.findOwnBatch(message)
	if !isOwn || p.getAttackStream().drawBool(80) {
		return false
	}
	p.simulation.sendMessage(p, p.forgeBatch(batch.BatchHeader, slices.Concat(p.createInvalidPayload(), batch.Transactions)), recipients)
	return true
}

// floodLanes accompanies some batches with a chain of repeated transactions in one of many further lanes.
func floodLanes(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	const batchCount, repeatCount = 4, 256
	s, r := p.simulation, p.getAttackStream()
	batch, isOwn := p.findOwnBatch(message)
	if !isOwn || r.drawBool(90) {
		return false
	}
	s.sendMessage(p, batch, recipients)
	header := wire.BatchHeader{Position: wire.Position{Lane: batch.Lane, Sequence: drawElement[uint32](r, 1, 1, 2, wire.MaxRangeLength-batchCount)}, Relays: batch.Relays}
	header.Lane.Nonce = r.Uint32()
	for range batchCount {
		junk := p.forgeBatch(header, slices.Repeat(batch.Transactions[:1], repeatCount))
		s.sendMessage(p, junk, s.listKeys())
		header.Sequence, header.Previous = header.Sequence+1, junk.ComputeHash(s.ledger.system.Genesis)
	}
	return true
}

// newBatchFilter sends the sender's batches directly, either to the proposers of the next
// two heights or to all others but the relays. It answers no request for them, unless that would fail its own turn.
func newBatchFilter(isForProposers bool) func(*process, wire.Message, []protocol.PublicKey) bool {
	return func(p *process, message wire.Message, _ []protocol.PublicKey) bool {
		s := p.simulation
		batch, isOwn := p.findOwnBatch(message)
		if !isOwn || batch.Priority == sendqueue.PriorityRepair {
			return isOwn && !p.isProposing()
		}
		proposers, validators := []*host{s.findFirstProposer(s.ledger.header.Height + 1), s.findFirstProposer(s.ledger.header.Height + 2)}, s.ledger.system.Validators
		s.sendMessage(p, batch, slices.DeleteFunc(s.listKeys(), func(key protocol.PublicKey) bool {
			index, _ := validators.FindIndex(key)
			return slices.Contains(proposers, s.hostsByKey[key][0]) != isForProposers || (!isForProposers && slices.Contains(batch.Relays, uint16(index)))
		}))
		return true
	}
}

// withholdRelayedBatch also answers no request, unless that would fail the sender's own turn.
func withholdRelayedBatch(p *process, message wire.Message, _ []protocol.PublicKey) bool {
	batch, isOwn := p.findOwnBatch(message)
	isServing := batch.Priority == sendqueue.PriorityRepair && p.isProposing()
	return !isOwn && !isServing && (message.Kind() == wire.KindBatch || message.Kind() == wire.KindBatchUnavailable)
}

func (p *process) isProposing() bool { return p.outlinedHeight == p.height+1 }

// falsifyLaneClaims reports tips, backlogs and prefixes that do not exist.
func falsifyLaneClaims(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	r := p.getAttackStream()
	switch forged := message.(type) {
	case wire.BatchAcknowledgement:
		forged.BacklogMs = math.MaxUint16
		message = forged
	case wire.Tips:
		forged.Positions = slices.Clone(forged.Positions)
		for index := range forged.Positions {
			forged.Positions[index].Sequence += drawElement[uint32](r, 1, 1000)
			forged.Positions[index].Lane.Nonce += r.Uint32N(2)
		}
		message = forged
	case wire.Outline:
		if len(forged.Ranges) == 0 {
			return false
		}
		future := forged.Ranges[0]
		future.Sequence, future.Count = future.Sequence+100, 100
		p.simulation.sendMessage(p, wire.Prefix{Height: forged.Height, ParentHash: p.simulation.ledger.header.ComputeHash(), Ranges: wire.Ranges{future}}, recipients)
		forged.Ranges = wire.Ranges{future}
		message = forged
	default:
		return false
	}
	p.simulation.sendMessage(p, message, recipients)
	return true
}

// forwardInvalidToLanes answers some batches with wrongly signed copies of their transactions, or with other invalid ones, for every owner.
func forwardInvalidToLanes(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
	s := p.simulation
	batch, isBatch := message.(wire.Batch)
	if !isBatch || p.getAttackStream().drawBool(90) {
		return false
	}
	invalid := drawElement(p.getAttackStream(), protocol.Transactions{corruptSignature(batch.Transactions[0])}, p.createInvalidPayload())
	s.sendMessage(p, wire.LaneForward{Term: batch.Lane.Term, PackedList: wire.PackList(sigverify.AttachHints(invalid...), broadcast.FormatPacked)}, s.listKeys())
	s.sendMessage(p, batch, recipients)
	return true
}

// newEmptyProposal replaces a block of ranges with a valid one without transactions. If namesRanges, it settles the batches all the same.
func newEmptyProposal(namesRanges bool) func(*process, wire.Message, []protocol.PublicKey) bool {
	return func(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
		s := p.simulation
		proposal, _ := message.(wire.Proposal)
		if header := proposal.Header; len(proposal.Ranges) > 0 && header.Height == s.ledger.header.Height+1 {
			empty, _, err := s.ledger.executeBlock(rules.Input{TimeMs: header.TimeMs, ProposerIndex: header.ProposerIndex, NextVersion: header.NextVersion})
			requireNoError(err)
			proposal.Vote.BlockHash = empty.Header.ComputeHash()
			forged := wire.Proposal{Vote: p.forgeVote(proposal.Vote.Ballot), Header: empty.Header}
			if namesRanges {
				forged.Ranges, forged.Excluded = proposal.Ranges, bytes.Repeat([]byte{0xff}, len(proposal.Excluded)+int(header.TransactionCount)/8+1)
			}
			s.sendMessage(p, forged, recipients)
		}
		return slices.Contains([]wire.Kind{wire.KindRangeProposal, wire.KindRangeOutline, wire.KindRangeVotes, wire.KindPrefix}, message.Kind())
	}
}

func (s *simulation) findFirstProposer(height uint64) *host {
	return s.findProposer(height, func(*host) bool { return true })
}

// findProposer returns the best-ranked validator of round 0 for which isOffering holds, if the set does not change until height.
func (s *simulation) findProposer(height uint64, isOffering func(*host) bool) *host {
	membership := s.ledger.system.GetMembership()
	getHost := func(index int) *host { return s.hostsByKey[membership.Validators.At(index).PublicKey][0] }
	index, _ := s.getElection().RankProposers(membership, s.ledger.system.Proposers, height, 0).FindFirst(func(index int) bool { return isOffering(getHost(index)) })
	return getHost(index)
}
