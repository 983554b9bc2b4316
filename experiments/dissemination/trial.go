package main

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

const (
	kindForward uint8 = iota
	kindShard
	kindProposal
	kindVote
	kindCertificate
	// kindCount kinds of the transport belong to each trial.
	kindCount
)

// trial is one validator's run of one variant. Cutoffs follow a fixed schedule,
// so a slow height does not reduce the offered load.
type trial struct {
	*validator
	variant
	firstKind uint8
	startTime time.Time
	unsent    protocol.Transactions
	// hasUnverified wakes verifySegments.
	hasUnverified chan struct{}

	mutex      sync.Mutex
	heights    []heightState // indexed by height, from 1
	segments   map[segmentID]*segment
	unverified []*segment
	// sentSegmentCount numbers this validator's segments.
	sentSegmentCount uint64
	result           result
}

type heightState struct {
	// draft holds the forwarded transactions that are in no segment yet.
	draft       protocol.Transactions
	proposal    *proposal
	hasBody     bool
	isCommitted bool
	prevotes    tally
	precommits  tally
}

func (t *trial) getCutoff(height int) time.Duration { return time.Duration(height) * t.interval }

func (t *trial) sleepUntil(offset time.Duration) { time.Sleep(time.Until(t.startTime.Add(offset))) }

// isMeasured excludes the first interval, which warms up, and the last, which has no load.
func (t *trial) isMeasured(offset time.Duration) bool {
	return offset > t.getCutoff(1) && offset <= t.getCutoff(t.blockCount-1)
}

// selectProposer gives every variant the same sequence of proposers.
func (t *trial) selectProposer(height int) int {
	return rand.New(rand.NewPCG(uint64(height), 1)).IntN(len(t.keys))
}

func (t *trial) run() result {
	var goroutines sync.WaitGroup
	done := make(chan struct{})
	goroutines.Go(func() { t.verifySegments(done) })
	goroutines.Go(t.proposeBlocks)
	if t.design == designBatches {
		goroutines.Go(t.broadcastBatches)
	} else {
		goroutines.Go(t.forwardArrivals)
	}
	t.sleepUntil(t.getCutoff(1))
	missingPeerCount, before := len(t.keys)-1-int(t.peerCount.Load()), t.readCounters()
	t.sleepUntil(t.getCutoff(t.blockCount - 1))
	measured := t.readCounters().computeUsage(before)
	t.sleepUntil(t.computeDuration(t.blockCount))
	close(done)
	goroutines.Wait()

	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.result.Variant, t.result.Usage, t.result.MissingPeerCount = t.name, measured, missingPeerCount
	t.result.Quorum.ExpectedCount = t.blockCount - 2
	return t.result
}

// send delivers a message to recipients, which may include this validator. The
// caller may hold t.mutex.
func (t *trial) send(kind uint8, message codec.Encoder, recipients ...uint16) {
	lane, payload := transport.LaneConsensus, codec.Encode(message)
	if kind == kindForward || kind == kindShard {
		lane = transport.LaneBulk
	}
	for _, recipient := range recipients {
		if int(recipient) == t.index {
			go t.handleMessage(t.index, kind, payload)
		} else {
			t.transport.Send(t.keys[recipient], lane, t.firstKind+kind, payload)
		}
	}
}

func (t *trial) handleMessage(sender int, kind uint8, payload []byte) {
	// The backlog of an overloaded variant must not slow the next one.
	if time.Since(t.startTime) > t.computeDuration(t.blockCount) {
		return
	}
	switch kind {
	case kindForward:
		t.handleForward(mustSucceed(codec.Decode(payload, readForward)))
	case kindShard:
		t.handleShard(sender, mustSucceed(codec.Decode(payload, broadcast.ReadShard)))
	case kindProposal:
		t.handleProposal(mustSucceed(codec.Decode(payload, readProposal)))
	case kindVote:
		t.handleVote(mustSucceed(codec.Decode(payload, protocol.ReadVote)))
	case kindCertificate:
		t.handleCertificate(mustSucceed(codec.Decode(payload, protocol.ReadCertificate)))
	}
}

// mustSucceed asserts the experiment's invariant that every validator is correct.
func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Errorf("a correct validator produced invalid data: %w", err))
	}
	return value
}
