package replica

import (
	"fmt"
	"slices"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// segment is a run of transactions that a proposer disseminates ahead of its
// proposal, so that signature checks and disk reads precede the cutoff.
type segment struct {
	id        protocol.Hash
	collector *broadcast.Collector
	// Decoding sets transactions and err, then verification sets invalidIndexes.
	decoding, verification taskState
	transactions           protocol.Transactions
	hints                  []sigverify.Hints
	invalidIndexes         []int
	err                    error
}

// segmentUsage is what one proposer has sent at one height.
type segmentUsage struct{ count, size int }

func (u segmentUsage) add(size int) segmentUsage {
	return segmentUsage{count: u.count + 1, size: u.size + size}
}

// hasSegmentCapacity reports whether a proposer may send another segment of size bytes.
func (h *height) hasSegmentCapacity(proposerIndex uint16, size int) bool {
	used := h.segmentUsage[proposerIndex].add(size)
	return used.count <= broadcast.MaxSegments && used.size <= protocol.MaxPayloadSize
}

func (h *height) addSegment(id protocol.Hash, header broadcast.SegmentHeader) *segment {
	h.segmentUsage[header.ProposerIndex] = h.segmentUsage[header.ProposerIndex].add(int(header.Size))
	h.segments[id] = &segment{id: id, collector: broadcast.NewCollector(header)}
	return h.segments[id]
}

// sendSegment disseminates transactions as this node's next segment of h.
func (r *Replica) sendSegment(h *height, round uint32, transactions sigverify.HintedList) *segment {
	header := broadcast.SegmentHeader{
		Height: h.Height(), Round: round, ProposerIndex: uint16(h.SelfIndex()), Sequence: uint16(h.segmentUsage[uint16(h.SelfIndex())].count),
	}
	seed := h.Height()*broadcast.MaxSegments + uint64(header.Sequence)
	header.Relays, header.DataShardCount = r.selectRelays(h, seed, transactions.ComputeSize())
	id, shards, err := broadcast.EncodeSegment(r.genesis, r.config.Key, header, transactions)
	if err != nil {
		panic(fmt.Sprintf("replica: own segment violates a limit: %v", err))
	}
	sent := h.addSegment(id, shards[0].Header)
	sent.decoding = taskDone
	sent.transactions, sent.hints = transactions.Unzip()
	h.unverifiedSegments = append(h.unverifiedSegments, sent)
	for index, shard := range shards {
		sent.collector.Add(shard)
		if relay := h.peers[header.Relays[index]]; relay != r.self {
			r.environment.Send(wire.Shard{Shard: shard}, relay.Key())
		}
	}
	return sent
}

// selectRelays samples from the validators that voted recently, without the lagging ones if enough
// remain, or else from the connected ones. A lone validator names itself.
func (r *Replica) selectRelays(h *height, seed uint64, size int) (relays []uint16, dataShardCount uint16) {
	const minOfferingCount = 16
	var offering, voting, connected []uint16
	for _, key := range slices.Backward(h.OtherKeys()) {
		if index, _ := h.Validators().FindIndex(key); h.peers[index].IsConnected() {
			connected = append(connected, uint16(index))
			if h.IsVotingSteadily(index) {
				voting = append(voting, uint16(index))
				if h.peers[index].Status().ProposeFrom <= h.Height() {
					offering = append(offering, uint16(index))
				}
			}
		}
	}
	if len(offering) >= max(minOfferingCount, len(h.peers)/2) {
		voting = offering
	}
	for _, eligible := range [][]uint16{voting, connected} {
		if len(eligible) > 0 {
			relays, count := broadcast.SelectRelays(eligible, seed, size)
			return relays, uint16(count)
		}
	}
	return []uint16{uint16(h.SelfIndex())}, 1
}

func (r *Replica) handleShard(sender *peer, message wire.Shard) {
	header := &message.Header
	h := r.findHeight(header.Height)
	if header.Height > r.next.Height() || (h != nil && header.Round > 0 && (h == r.next || header.Round > h.machine.Round())) {
		r.deferMessage(sender, message)
		return
	}
	if h == nil {
		return
	}
	id := header.ComputeID(r.genesis)
	held := h.segments[id]
	if held == nil {
		if !r.acceptsSegment(h, id, header) {
			return
		}
		held = h.addSegment(id, *header)
	}
	if !held.collector.Add(message.Shard) {
		return
	}
	if int(header.Relays[message.Index]) == h.SelfIndex() {
		proposerKey := h.peers[header.ProposerIndex].Key()
		r.environment.Send(message, slices.DeleteFunc(slices.Clone(h.OtherKeys()), func(key protocol.PublicKey) bool { return key == proposerKey })...)
	}
	if held.decoding == taskPending && held.collector.IsComplete() {
		r.decodeSegment(h, held)
	}
}

// acceptsSegment bounds the work that other validators can cause: only a
// plausible proposer's segments are verified, and only one block's worth.
func (r *Replica) acceptsSegment(h *height, id protocol.Hash, header *broadcast.SegmentHeader) bool {
	if int(header.ProposerIndex) >= len(h.peers) || !h.hasSegmentCapacity(header.ProposerIndex, int(header.Size)) {
		return false
	}
	isPulled := slices.ContainsFunc(h.proposals, func(proposed *proposal) bool {
		return proposed.segmentPull.attemptCount > 0 && slices.Contains(proposed.Segments, id)
	})
	return (isPulled || r.ranksWithin(plausibleProposerCount, h, header.Round, header.ProposerIndex)) &&
		h.peers[header.ProposerIndex].Key().Verify(id, header.Signature)
}

func (r *Replica) handleSegmentRequest(sender *peer, request wire.SegmentRequest) {
	held := r.current.segments[request.Hash]
	if held == nil || !held.collector.IsComplete() || !r.chargePullAllowance(sender, int(held.collector.Header().Size)) {
		return
	}
	for _, shard := range held.collector.Shards()[:held.collector.Header().DataShardCount] {
		r.environment.Send(wire.Shard{Shard: shard}, sender.Key())
	}
}
