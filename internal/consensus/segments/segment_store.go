package segments

import (
	"errors"
	"slices"
	"time"

	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/platform/votingkey"
	"nerova.example/ledger/protocol"
)

// segment is a run of transactions that a proposer disseminates ahead of its
// proposal, so that signature checks and disk reads precede the cutoff.
type segment struct {
	id        protocol.Hash
	collector *broadcast.Collector
	// Decoding sets transactions and err, then verification sets invalidIndexes.
	decoding       effect.TaskState
	isVerified     bool
	transactions   protocol.Transactions
	hints          []sigverify.Hints
	invalidIndexes []int
	err            error
	// onVerified is set for this node's own segments.
	onVerified func(now time.Duration)
}

// segmentUsage is what one proposer has sent at one height.
type segmentUsage struct{ count, size int }

func (u segmentUsage) add(size int) segmentUsage {
	return segmentUsage{count: u.count + 1, size: u.size + size}
}

// segmentSet holds the segments of the height of view.
type segmentSet struct {
	view            *peers.View
	byID            map[protocol.Hash]*segment
	usageByProposer map[uint16]segmentUsage
	// ordered holds the values of byID in order of arrival.
	ordered []*segment
	prefix  reportedPrefix
	// unverified holds the decoded segments whose verification has not begun.
	unverified []*segment
	// decodedAt is when the last segment was decoded, and progressAt when the last needed shard arrived.
	decodedAt, progressAt time.Duration
}

func newSegmentSet(view *peers.View) *segmentSet {
	return &segmentSet{view: view, byID: map[protocol.Hash]*segment{}, usageByProposer: map[uint16]segmentUsage{}}
}

// hasCapacity reports whether a proposer may send another segment of size bytes.
func (s *segmentSet) hasCapacity(proposerIndex uint16, size int) bool {
	used := s.usageByProposer[proposerIndex].add(size)
	return used.count <= broadcast.MaxSegments && used.size <= protocol.MaxPayloadSize
}

func (s *segmentSet) addUsage(proposerIndex uint16, size int) {
	s.usageByProposer[proposerIndex] = s.usageByProposer[proposerIndex].add(size)
}

func (s *segmentSet) addSegment(added *segment) {
	s.byID[added.id], s.ordered = added, append(s.ordered, added)
}

// findPayload succeeds once all segments of contents are decoded and, if required,
// verified.
func (s *segmentSet) findPayload(contents wire.Contents, requiresVerification bool) (dissemination.Payload, bool) {
	var parts []dissemination.Part
	for _, id := range contents.Segments {
		held := s.byID[id]
		if held == nil || held.decoding != effect.TaskDone || (requiresVerification && !held.isVerified) {
			return dissemination.Payload{}, false
		}
		parts = append(parts, held.getPart())
	}
	return dissemination.NewPayload(contents, parts), true
}

func (s *segment) getPart() dissemination.Part {
	return dissemination.Part{Transactions: s.transactions, InvalidIndexes: s.invalidIndexes, Err: s.err}
}

// newValidPayload excludes the wrongly signed transactions of verified segments.
func newValidPayload(segments []*segment) dissemination.Payload {
	var contents wire.Contents
	var parts []dissemination.Part
	for _, held := range segments {
		contents.Segments, parts = append(contents.Segments, held.id), append(parts, held.getPart())
	}
	return dissemination.NewPayload(contents, parts).ExcludeInvalidSignatures()
}

// segmentStore holds the received and the own segments of the current and the next height.
type segmentStore struct {
	config        Config
	current, next *segmentSet
	isVerifying   bool
	link          linkBudget
}

func (s *segmentStore) beginHeight(current, next *peers.View) {
	if s.next == nil {
		s.next = newSegmentSet(current)
	} else {
		s.link.recordSegments(s.current)
	}
	s.current, s.next = s.next, newSegmentSet(next)
}

// findSet returns the segments of the current or the next height, or nil.
func (s *segmentStore) findSet(height uint64) *segmentSet {
	switch height {
	case s.current.view.Height():
		return s.current
	case s.next.view.Height():
		return s.next
	}
	return nil
}

// publishSegment disseminates transactions as this node's next segment of height. It returns
// nil if they do not fit. The segment has its ID and shards once the returned task has ended.
func (s *segmentStore) publishSegment(height uint64, round uint32, transactions sigverify.HintedList, isAfterCutoff bool) (*segment, effect.List) {
	set := s.findSet(height)
	selfIndex, format := uint16(set.view.SelfIndex()), dissemination.ChooseFormat(set.view)
	size := format.ComputeListSize(transactions)
	if !set.hasCapacity(selfIndex, size) {
		return nil, nil
	}
	header := broadcast.SegmentHeader{Height: height, Round: round, ProposerIndex: selfIndex, Sequence: uint16(set.usageByProposer[selfIndex].count)}
	set.addUsage(selfIndex, size)
	sent, candidates := &segment{decoding: effect.TaskDone}, listRelayCandidates(set.view)
	sent.transactions, sent.hints = transactions.Unzip()
	selectRelays := broadcast.SelectRelays
	if s.link.isPaced() {
		selectRelays = broadcast.SelectBalancedRelays
	} else if isAfterCutoff {
		selectRelays = broadcast.SelectFinalRelays
	}
	var id protocol.Hash
	var shards []*broadcast.Shard
	return sent, effect.List{effect.Run{Name: "encode segment", Work: func() (err error) {
		payload := format.EncodePayload(transactions)
		relays, dataShardCount := selectRelays(candidates, height*broadcast.MaxSegments+uint64(header.Sequence), len(payload.Data))
		header.Relays, header.DataShardCount = relays, uint16(dataShardCount)
		id, shards, err = broadcast.EncodeSegment(s.config.Genesis, s.config.Key, header, payload)
		if errors.Is(err, votingkey.ErrUnavailable) {
			return nil
		}
		return err
	}, Done: func(now time.Duration) (effects effect.List) {
		// Without a signature the segment stays unverified, so no proposal names it.
		if shards == nil {
			sent.onVerified(now)
			return nil
		}
		sent.id, sent.collector = id, broadcast.NewCollector(shards[0].Header)
		set.addSegment(sent)
		set.unverified = append(set.unverified, sent)
		for index, shard := range shards {
			sent.collector.Add(shard)
			if relayIndex := header.Relays[index]; relayIndex != selfIndex {
				effects.Send(wire.Shard{Shard: shard}, set.view.At(int(relayIndex)).Key())
			}
		}
		return effects
	}}}
}

// listRelayCandidates returns, nearest first, the validators that voted recently, without the
// lagging ones if enough remain, or else the connected ones. A lone validator names itself.
func listRelayCandidates(view *peers.View) []uint16 {
	// In a small set, omitting even two correct validators lets a faulty third withhold too many shards.
	const minOfferingCount = broadcast.MaxRelays
	var offering, steady, connected []uint16
	for _, key := range slices.Backward(view.OtherKeys()) {
		if index, _ := view.Validators().FindIndex(key); view.At(index).IsConnected() {
			connected = append(connected, uint16(index))
			if view.IsVotingSteadily(index) {
				steady = append(steady, uint16(index))
				if view.IsOffering(index) {
					offering = append(offering, uint16(index))
				}
			}
		}
	}
	if len(offering) >= max(minOfferingCount, view.Len()/2) {
		steady = offering
	}
	for _, eligible := range [][]uint16{steady, connected} {
		if len(eligible) > 0 {
			return eligible
		}
	}
	return []uint16{uint16(view.SelfIndex())}
}

// addShard passes on a new shard whose relay is this node, and decodes held once it is complete.
func (s *segmentSet) addShard(now time.Duration, held *segment, message wire.Shard, listRecipients func(*peers.View, *broadcast.Shard) []protocol.PublicKey) (effects effect.List) {
	if !held.collector.Add(message.Shard) {
		return nil
	}
	if held.decoding == effect.TaskPending {
		s.progressAt = now
	}
	if int(message.Header.Relays[message.Index]) == s.view.SelfIndex() {
		effects.Send(wire.Shard{Shard: message.Shard, Priority: sendqueue.PriorityRelay}, listRecipients(s.view, message.Shard)...)
	}
	if held.decoding == effect.TaskPending && held.collector.IsComplete() {
		effects.Add(s.decodeSegment(held))
	}
	return effects
}

func (s *segmentSet) decodeSegment(held *segment) effect.Run {
	held.decoding = effect.TaskRunning
	collector := held.collector.Snapshot()
	var transactions sigverify.HintedList
	var err error
	return effect.Run{Name: "decode segment", Work: func() error {
		transactions, err = collector.Decode()
		return nil
	}, Done: func(now time.Duration) effect.List {
		held.decoding, held.err, s.decodedAt = effect.TaskDone, err, now
		held.transactions, held.hints = transactions.Unzip()
		s.unverified = append(s.unverified, held)
		return nil
	}}
}

// verifySegments joins the needed segments of set, because a signature costs less in a
// larger batch. It does nothing while another verification is running.
func (s *segmentStore) verifySegments(startedAt time.Duration, set *segmentSet, isNeeded func(*segment) bool) effect.List {
	const efficientBatchCount = 4096
	if s.isVerifying {
		return nil
	}
	var joined []*segment
	var transactions protocol.Transactions
	var hints []sigverify.Hints
	set.unverified = slices.DeleteFunc(set.unverified, func(held *segment) bool {
		isJoined := len(transactions) < efficientBatchCount && isNeeded(held)
		if isJoined {
			joined, transactions, hints = append(joined, held), append(transactions, held.transactions...), append(hints, held.hints...)
		}
		return isJoined
	})
	if len(joined) == 0 {
		return nil
	}
	s.isVerifying = true
	var invalidIndexes []int
	return effect.List{effect.Prefetch{Transactions: transactions}, effect.Run{Name: "verify segments", Transactions: transactions, Work: func() error {
		invalidIndexes = s.config.Verifier.FindInvalid(transactions, hints)
		return nil
	}, Done: func(now time.Duration) effect.List {
		s.isVerifying = false
		markVerified(now, joined, invalidIndexes)
		return effect.List{effect.Observe{Stage: effect.StageSignatures, Duration: now - startedAt}}
	}}}
}

// markVerified assigns invalidIndexes, which ascend in the concatenation of joined, to their segments.
func markVerified(now time.Duration, joined []*segment, invalidIndexes []int) {
	offset := 0
	for _, held := range joined {
		for ; len(invalidIndexes) > 0 && invalidIndexes[0] < offset+len(held.transactions); invalidIndexes = invalidIndexes[1:] {
			held.invalidIndexes = append(held.invalidIndexes, invalidIndexes[0]-offset)
		}
		held.isVerified, offset = true, offset+len(held.transactions)
		if held.onVerified != nil {
			held.onVerified(now)
		}
	}
}
