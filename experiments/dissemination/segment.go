package main

import (
	"math/rand/v2"
	"slices"
	"time"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	batchesPerInterval = 4
	// A batch of up to maxDirectBatchSize bytes goes to every validator uncoded,
	// which saves a hop. A larger one would saturate its origin's link.
	maxDirectBatchSize = 32 << 10
	// maxSegmentCount transfers fit in broadcast.MaxSegmentSize.
	maxSegmentCount = 20_000
)

// segmentID holds the origin's segment counter above the index of the origin.
type segmentID uint64

func (id segmentID) EncodeTo(w *codec.Writer) { w.Uint64(uint64(id)) }

func readSegmentID(r *codec.Reader) segmentID { return segmentID(r.Uint64()) }

// segment is a whole block, a part of a streamed one, or a validator's batch.
type segment struct {
	collector                          *broadcast.Collector
	transactions                       protocol.Transactions
	ownArrivalTimes                    []time.Duration
	isComplete, isVerified, isProposed bool
}

// getSegment requires t.mutex.
func (t *trial) getSegment(id segmentID) *segment {
	if t.segments[id] == nil {
		t.segments[id] = &segment{}
	}
	return t.segments[id]
}

// broadcastBatches times each interval's last batch to reach the proposer just before the cutoff.
func (t *trial) broadcastBatches() {
	isCoded := false
	for height := 1; height <= t.blockCount; height++ {
		deadline := t.computeDeadline(height)
		if isCoded {
			deadline -= t.findLongestRoundTrip() / 2
		}
		for remaining := batchesPerInterval - 1; remaining >= 0; remaining-- {
			t.sleepUntil(deadline - time.Duration(remaining)*t.interval/batchesPerInterval)
			arrived := t.takeArrivals()
			isCoded = arrived.ComputeSize() > maxDirectBatchSize
			t.sendSegments(arrived)
		}
	}
}

func (t *trial) findLongestRoundTrip() (longest time.Duration) {
	for _, key := range t.keys {
		path, _ := t.transport.GetPeerInfo(key)
		longest = max(longest, path.RoundTrip)
	}
	return longest
}

func (t *trial) sendSegments(transactions protocol.Transactions) (ids []segmentID) {
	for chunk := range slices.Chunk(transactions, maxSegmentCount) {
		t.mutex.Lock()
		t.sentSegmentCount++
		id := segmentID(t.sentSegmentCount<<originBitCount | uint64(t.index))
		s := t.getSegment(id)
		s.isComplete = true
		t.mutex.Unlock()
		t.sendShards(id, chunk)
		t.queueVerification(s, chunk)
		ids = append(ids, id)
	}
	return ids
}

func (t *trial) sendShards(id segmentID, transactions protocol.Transactions) {
	header := broadcast.SegmentHeader{Height: uint64(id), ProposerIndex: uint16(t.index), Relays: []uint16{uint16(t.index)}, DataShardCount: 1}
	// The variants are compared without hints, which are then sent as zeros.
	hinted := make(sigverify.HintedList, len(transactions))
	for index, transaction := range transactions {
		hinted[index].Transaction = transaction
	}
	size := hinted.ComputeSize()
	isCoded := t.design != designBatches || size > maxDirectBatchSize
	if isCoded {
		relays, dataShardCount := broadcast.SelectRelays(t.peerIndexes, rand.Uint64(), size)
		header.Relays, header.DataShardCount = relays, uint16(dataShardCount)
	}
	_, shards, err := broadcast.EncodeSegment(genesis, t.key, header, broadcast.FormatPlain.EncodePayload(hinted))
	for index, shard := range mustSucceed(shards, err) {
		if isCoded {
			t.send(kindShard, shard, header.Relays[index])
		} else {
			t.send(kindShard, shard, t.peerIndexes...)
		}
	}
}

func (t *trial) handleShard(sender int, shard *broadcast.Shard) {
	header := shard.Header
	if int(header.Relays[shard.Index]) == t.index {
		t.send(kindShard, shard, slices.DeleteFunc(slices.Clone(t.peerIndexes), func(index uint16) bool { return int(index) == sender })...)
	}
	if s, complete := t.collectShard(shard); complete != nil {
		if !t.keys[header.ProposerIndex].Verify(header.ComputeID(genesis), header.Signature) {
			panic("a correct validator produced an invalid segment signature")
		}
		transactions, _ := mustSucceed(complete.Decode()).Unzip()
		t.queueVerification(s, transactions)
	}
}

// collectShard returns a collector only for the shard that completes it.
func (t *trial) collectShard(shard *broadcast.Shard) (s *segment, complete *broadcast.Collector) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if s = t.getSegment(segmentID(shard.Header.Height)); s.isComplete {
		return s, nil
	}
	if s.collector == nil {
		s.collector = broadcast.NewCollector(shard.Header)
	}
	if s.collector.Add(shard); s.collector.IsComplete() {
		complete, s.collector, s.isComplete = s.collector, nil, true
	}
	return s, complete
}

func (t *trial) queueVerification(s *segment, transactions protocol.Transactions) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, transaction := range transactions {
		if getOrigin(transaction) == t.index && t.isMeasured(getArrivalTime(transaction)) {
			s.ownArrivalTimes = append(s.ownArrivalTimes, getArrivalTime(transaction))
		}
	}
	s.transactions, t.unverified = transactions, append(t.unverified, s)
	select {
	case t.hasUnverified <- struct{}{}:
	default:
	}
}

// verifySegments verifies all waiting segments together, which favors small batches.
func (t *trial) verifySegments(done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case <-t.hasUnverified:
		}
		t.mutex.Lock()
		segments := t.unverified
		t.unverified = nil
		t.mutex.Unlock()
		var transactions protocol.Transactions
		for _, s := range segments {
			transactions = append(transactions, s.transactions...)
		}
		if t.verifier.FindInvalid(transactions, nil) != nil {
			panic("generateLoad produced an invalid signature")
		}
		t.markVerified(segments)
	}
}

func (t *trial) markVerified(segments []*segment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range segments {
		s.isVerified, s.transactions = true, nil
	}
	for height := range t.heights {
		t.advanceHeight(height)
	}
}
