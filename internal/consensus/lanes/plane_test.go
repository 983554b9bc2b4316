package lanes

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/effect"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

func TestEachValidatorReceivesEachBatchOnce(t *testing.T) {
	for _, sizes := range [][]int{{1}, {4}, {1, 1, 1, 1}, {6, 1, 6}, {20}, {200, 200, 200, 200, 200}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			names := listRegionNames(sizes...)
			n := newNetwork(t, len(names), names)
			submitted := slices.Concat(n.submitTransfers(0, 3), n.submitTransfers(len(names)-1, 3))
			n.requireCommitted(submitted, n.commitBlock(len(names)/2))
			batchCount := 0
			for _, held := range n.planes[0].store.lanes {
				batchCount += int(held.settled)
			}
			require.Equal(t, batchCount*(len(names)-1), n.countDelivered(wire.KindBatch))
			require.Zero(t, n.countDelivered(wire.KindBatchRequest))
		})
	}
}

func TestFailedRoundsSendNothingAgain(t *testing.T) {
	n := newRegionalNetwork(t)
	submitted := n.submitTransfers(2, 100)
	n.runFor(time.Second)
	messageCount := len(n.delivered)
	for proposer := range 5 {
		require.Len(t, n.proposeBlock(proposer).Transactions, 100)
		n.runFor(2 * time.Second)
	}
	n.requireCommitted(submitted, n.commitBlock(7))
	require.Len(t, n.delivered, messageCount)
}

func TestWithheldBatchesArePulledOnce(t *testing.T) {
	n := newRegionalNetwork(t)
	n.isDropped = func(sent envelope) bool { return sent.from == 6 && sent.message.Kind() == wire.KindBatch }
	var submitted sigverify.HintedList
	for range 9 {
		submitted = append(submitted, n.submitTransfers(2, 1)...)
		n.runFor(100 * time.Millisecond)
	}
	n.requireCommitted(submitted, n.commitBlock(0))
	require.NotZero(t, n.countDelivered(wire.KindBatchRequest))
	require.Equal(t, 9*11, n.countDelivered(wire.KindBatch))
}

func TestOwnerSkipsRelayThatDoesNotAcknowledge(t *testing.T) {
	n := newRegionalNetwork(t)
	relayedCount := 0
	n.isDropped = func(sent envelope) bool {
		if sent.from == 0 && sent.to == 6 && sent.message.Kind() == wire.KindBatch {
			relayedCount++
		}
		return sent.from == 6
	}
	for range 20 {
		n.submitTransfers(2, 1)
		n.runFor(100 * time.Millisecond)
	}
	require.Equal(t, 1, relayedCount)
}

func TestQueueingDelaysRequestsAndLowersTheAssumedRate(t *testing.T) {
	n := newRegionalNetwork(t)
	receiver, relay := n.planes[3], n.keys[1].PublicKey()
	var batch *wire.Batch
	for index := range delaySampleCount {
		// Each batch has the same stamp, and so has been queued for longer than the last.
		batch = n.forgeBatch(0, batch, n.createTransfers(1))
		batch.Relays[0] = 1
		batch.Signature = n.keys[0].Sign(batch.ComputeHash(protocol.Hash{}))
		receiver.HandleMessage(n.now+time.Duration(index)*20*time.Millisecond, relay, *batch)
	}
	require.Equal(t, 140*time.Millisecond-testRoundTrip, receiver.store.queueing)
	require.Equal(t, 800*time.Millisecond, receiver.GetStatus().RepairDelay)
	for timeMs := range uint64(2) {
		receiver.FinishHeight(n.now+time.Second, Commit{TimeMs: 1 + 1000*timeMs})
		receiver.store.window.recordQueueing(receiver.store.queueing)
	}
	receiver.store.window.wasCongested = false
	require.InDelta(t, testMinRate*(1-floorDecay), receiver.store.window.sendRate, 1)
	receiver.FinishHeight(n.now+transitTimeout+time.Second, Commit{TimeMs: 2001})
	require.Equal(t, minRepairDelay, receiver.GetStatus().RepairDelay)
	require.Greater(t, receiver.store.window.sendRate, testMinRate*(1-floorDecay))
}

func TestOwnerCutsNothingThatWaitedThroughItsPause(t *testing.T) {
	n := newRegionalNetwork(t)
	n.planes[0].RecordPause(n.now)
	for _, expectedCount := range []uint64{0, 1} {
		n.sendMessage(2, 0, wire.LaneForward{PackedList: wire.PackList(n.createTransfers(1), broadcast.FormatPacked)})
		n.runFor(resumptionDuration)
		require.Equal(t, expectedCount, n.planes[0].config.Statistics.CutBatches.Load())
	}
}

func TestOriginLeavesSilentOwner(t *testing.T) {
	n := newRegionalNetwork(t)
	n.isDropped = func(sent envelope) bool { return sent.to == 0 && sent.message.Kind() == wire.KindLaneForward }
	submitted := n.submitTransfers(2, 5)
	n.requireCommitted(submitted, n.commitBlock(3))
	require.NotZero(t, n.planes[3].store.laneByID[wire.LaneID{Owner: 1}].settled)
}

func TestRestartedOwnerContinuesAtOnceButOnlyAFewTimes(t *testing.T) {
	n := newRegionalNetwork(t)
	for nonce := range uint32(2 * maxLanesPerOwner) {
		n.planes[0] = n.newPlane(0, nonce)
		submitted := n.submitTransfers(2, 5)
		n.requireCommitted(submitted, n.commitBlock(3))
		require.Equal(t, nonce < maxLanesPerOwner, n.planes[3].store.laneByID[wire.LaneID{Nonce: nonce}] != nil, "nonce %d", nonce)
	}
	require.False(t, n.planes[3].store.openOwnership(0, 0).isFaulty)
}

func TestOriginSendsNothingAgainWhileAllLanesAreSlow(t *testing.T) {
	n := newRegionalNetwork(t)
	var forwardDelay time.Duration
	n.isDropped = func(sent envelope) bool {
		if sent.message.Kind() == wire.KindLaneForward {
			n.scheduleCall(n.now+forwardDelay, func() {
				n.delivered = append(n.delivered, sent)
				n.perform(sent.to, n.planes[sent.to].HandleMessage(n.now, n.keys[sent.from].PublicKey(), sent.message))
			})
		}
		return sent.message.Kind() == wire.KindLaneForward
	}
	var submitted sigverify.HintedList
	for _, forwardDelay = range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond} {
		submitted = append(submitted, n.submitTransfers(2, 40)...)
		n.runFor(time.Second)
	}
	n.requireCommitted(submitted, n.commitBlock(3))
	require.Equal(t, 2, n.countDelivered(wire.KindLaneForward))
}

func TestProposerIncludesWhatEveryOwnerCensors(t *testing.T) {
	n := newRegionalNetwork(t)
	n.isDropped = func(sent envelope) bool {
		return sent.message.Kind() == wire.KindLaneForward && n.layout.isAssigned(uint16(sent.to))
	}
	for _, plane := range n.planes {
		plane.SetProposers(n.now+time.Second, 0, []protocol.PublicKey{n.keys[7].PublicKey()})
	}
	submitted := n.submitTransfers(2, 5)
	n.requireCommitted(submitted, n.commitBlock(7))
}

func TestLateBatchOfAProposerIsStoredForABoundedTime(t *testing.T) {
	const proposer = 7
	for delay, isStored := range map[time.Duration]bool{time.Second: true, lateBatchDuration: false} {
		n := newRegionalNetwork(t)
		proposers := []protocol.PublicKey{n.keys[proposer].PublicKey()}
		for _, plane := range n.planes {
			plane.SetProposers(n.now, 0, proposers)
		}
		n.runFor(proposerLaneDuration + delay)
		n.finishHeight(Commit{})
		// Only the proposer still counts its lane as active.
		n.planes[proposer].SetProposers(n.now, 0, proposers)
		forward := wire.LaneForward{Term: n.layout.Term(), PackedList: wire.PackList(n.createTransfers(1), n.planes[2].store.batching.getFormat())}
		n.sendMessage(2, proposer, forward)
		n.runFor(2 * FlushInterval)
		for index, plane := range n.planes {
			require.Equal(t, isStored || index == proposer, len(plane.selector.listProposable()) == 1, "validator %d, delay %s", index, delay)
		}
	}
}

func TestOriginLeavesOwnerThatEchoesOnlyToIt(t *testing.T) {
	n := newRegionalNetwork(t)
	n.isDropped = func(sent envelope) bool { return sent.from == 0 }
	submitted := n.submitTransfers(0, 5)
	n.runFor(time.Second)
	for range 4 {
		n.finishHeight(Commit{})
	}
	n.isDropped = func(envelope) bool { return false }
	n.requireCommitted(submitted, n.commitBlock(3))
}

func TestExcludedTransactionIsSentAgainUntilItExpires(t *testing.T) {
	n := newRegionalNetwork(t)
	n.submitTransfers(2, 1)
	for _, timeMs := range []uint64{1, 2, testExpiryMs} {
		n.runFor(time.Second)
		block := n.proposeBlock(3)
		require.Len(t, block.Transactions, 1)
		n.finishHeight(Commit{TimeMs: timeMs, Ranges: block.ranges})
	}
	require.Zero(t, n.planes[2].GetStatus().PendingUnits)
}

func TestHandOverLosesNothing(t *testing.T) {
	n := newRegionalNetwork(t)
	next, submitted := NewLayout(1<<termShift, n.validators, listRegionNames(4, 4, 4)), n.submitTransfers(2, 5)
	n.runFor(time.Millisecond)
	n.setTerms(next, n.layout)
	submitted = append(submitted, n.submitTransfers(2, 5)...)
	n.requireCommitted(submitted, n.commitBlock(3))
	require.Equal(t, 2, n.countDelivered(wire.KindLaneForward))

	// A change of the set can close a term at once. The origins then send its transactions again.
	submitted = n.submitTransfers(2, 5)
	n.runFor(time.Second)
	n.setTerms(NewLayout(2, n.validators, nil))
	n.requireCommitted(submitted, n.commitBlock(3))
}

func TestEquivocationResolvesToProposersVersion(t *testing.T) {
	n := newRegionalNetwork(t)
	named, other := n.createTransfers(2), n.createTransfers(2)
	n.isDropped = func(sent envelope) bool { return sent.from != 0 }
	for index := 1; index < len(n.planes); index++ {
		list := other
		if index == 3 {
			list = named
		}
		first := n.forgeBatch(0, nil, list[:1])
		n.sendMessage(0, index, first)
		n.sendMessage(0, index, n.forgeBatch(0, first, list[1:]))
	}
	n.runFor(time.Second)
	n.isDropped = func(envelope) bool { return false }
	n.requireCommitted(named, n.commitBlock(3))
	require.True(t, n.planes[5].store.laneByID[wire.LaneID{}].ownership.isFaulty)
}

func TestBrokenChainIsNotProposed(t *testing.T) {
	n := newRegionalNetwork(t)
	n.sendMessage(0, 3, n.forgeBatch(0, nil, n.createTransfers(1)))
	n.sendMessage(0, 3, n.forgeBatch(0, n.forgeBatch(0, nil, n.createTransfers(1)), n.createTransfers(1)))
	n.runFor(testRoundTrip)
	require.Empty(t, n.selectRanges(3, false))
}

func TestInvalidSignatureIsReportedAndClosesLane(t *testing.T) {
	n := newRegionalNetwork(t)
	n.sendMessage(0, 3, n.forgeBatch(0, nil, slices.Concat(n.createTransfers(2), n.createForgery())))
	n.runFor(testRoundTrip)
	require.Equal(t, []int{2}, n.proposeBlock(3).InvalidIndexes)
	require.Empty(t, n.selectRanges(5, false))
}

func TestOwnerDropsInvalidSignatureAndBansItsOrigin(t *testing.T) {
	n := newRegionalNetwork(t)
	n.sendMessage(3, 0, wire.LaneForward{PackedList: wire.PackList(n.createForgery(), broadcast.FormatPacked)})
	n.runFor(time.Second)
	n.sendMessage(3, 0, wire.LaneForward{PackedList: wire.PackList(n.createTransfers(1), broadcast.FormatPacked)})
	submitted := n.submitTransfers(2, 1)
	n.requireCommitted(submitted, n.commitBlock(5))
	require.False(t, n.planes[5].store.laneByID[wire.LaneID{}].ownership.isFaulty)
}

func TestUnauthorizedBatchesAreIgnored(t *testing.T) {
	n := newRegionalNetwork(t)
	wronglySigned, misrouted := n.forgeBatch(0, nil, n.createTransfers(1)), n.forgeBatch(4, nil, n.createTransfers(1))
	wronglySigned.Signature[0] ^= 1
	misrouted.Relays[0] = misrouted.Relays[1]
	misrouted.Signature = n.keys[4].Sign(misrouted.ComputeHash(protocol.Hash{}))
	for _, batch := range []*wire.Batch{wronglySigned, misrouted, n.forgeBatch(7, nil, n.createTransfers(1))} {
		n.sendMessage(0, 3, batch)
	}
	n.runFor(time.Second)
	require.Empty(t, n.planes[3].ListTips())
}

func TestFloodingOwnerIsBoundedByWindow(t *testing.T) {
	n := newRegionalNetwork(t)
	n.isDropped = func(sent envelope) bool { return sent.from != 0 }
	list := n.createTransfers(100)
	var batch *wire.Batch
	for range 100 {
		batch = n.forgeBatch(0, batch, list)
		batch.Settled = batch.Sequence - 1
		batch.Signature = n.keys[0].Sign(batch.ComputeHash(protocol.Hash{}))
		n.sendMessage(0, 3, batch)
	}
	n.runFor(time.Second)
	store := n.planes[3].store
	require.Len(t, store.laneByID[wire.LaneID{}].byHash, store.window.getReceiveLimit(n.layout)/100)
}

func TestDistantSequencesCauseBoundedGaps(t *testing.T) {
	n := newRegionalNetwork(t)
	distant := &wire.Batch{BatchHeader: wire.BatchHeader{Position: wire.Position{Sequence: wire.MaxRangeLength - 1}}}
	n.sendMessage(0, 3, n.forgeBatch(0, distant, n.createTransfers(1)))
	invented := wire.Ranges{{Position: wire.Position{Lane: wire.LaneID{Owner: 4}, Sequence: wire.MaxRangeLength}, Count: wire.MaxRangeLength, Tip: protocol.Hash{1}}}
	n.perform(3, n.planes[3].RequireRanges(n.now, Source{Proposer: n.keys[7].PublicKey()}, invented))
	n.runFor(time.Second)
	require.Len(t, n.planes[3].repairer.gaps, 2*maxScanLength+1)
	require.Zero(t, n.planes[3].CountReady(invented, false))
	n.finishHeight(Commit{})
	require.Len(t, n.planes[3].repairer.gaps, maxScanLength)
}

func TestRepliesToOnePeerAreBounded(t *testing.T) {
	n := newRegionalNetwork(t)
	n.submitTransfers(2, 40)
	n.runFor(time.Second)
	n.delivered = nil
	for range 100 {
		n.sendMessage(7, 3, wire.BatchRequest{Position: wire.Position{Sequence: 1}})
	}
	n.sendMessage(8, 3, wire.BatchRequest{Position: wire.Position{Sequence: 1}})
	n.runFor(time.Second)
	require.Equal(t, 5+1, n.countDelivered(wire.KindBatch), "half of a budget of 375 units is 5 batches")
}

func TestFailedRoundNamesOnlyMajorityTips(t *testing.T) {
	n := newRegionalNetwork(t)
	n.submitTransfers(2, 1)
	n.runFor(time.Second)
	n.isDropped = func(sent envelope) bool { return sent.message.Kind() == wire.KindBatch }
	n.submitTransfers(0, 1)
	n.runFor(100 * time.Millisecond)
	fed := n.planes[0].store.laneByID[wire.LaneID{}].bySequence[2].Batch
	n.perform(3, n.planes[3].HandleMessage(n.now, n.keys[0].PublicKey(), fed))
	for index, plane := range n.planes {
		require.Equal(t, index > 6, len(n.selectRanges(3, true)) > 0, "after %d reports", index)
		n.planes[3].HandleMessage(n.now, n.keys[index].PublicKey(), wire.Tips{Positions: plane.ListTips()})
	}
	require.EqualValues(t, 1, n.selectRanges(3, true)[0].Sequence)
	require.EqualValues(t, 2, n.selectRanges(3, false)[0].Sequence)
}

func TestProposerPullsReportedTips(t *testing.T) {
	n := newRegionalNetwork(t)
	n.isDropped = func(sent envelope) bool { return sent.to == 7 }
	submitted := n.submitTransfers(2, 5)
	n.runFor(time.Second)
	n.isDropped = func(envelope) bool { return false }
	n.sendMessage(2, 7, wire.Tips{Positions: n.planes[2].ListTips()})
	n.requireCommitted(submitted, n.commitBlock(7))
}

func TestProposerPublishesEquivocationThatOnlyItHasSeen(t *testing.T) {
	n := newRegionalNetwork(t)
	n.submitTransfers(2, 5)
	n.runFor(time.Second)
	n.isDropped = func(sent envelope) bool { return sent.from == 7 }
	n.sendMessage(0, 7, n.forgeBatch(0, nil, n.createTransfers(1)))
	n.runFor(testRoundTrip)
	require.Empty(t, n.selectRanges(7, false))
	require.Len(t, n.planes[3].ListOverdue(n.now), 1)
	n.isDropped = func(envelope) bool { return false }
	n.perform(7, n.planes[7].PublishEvidence([]protocol.PublicKey{n.keys[3].PublicKey()}))
	n.runFor(testRoundTrip)
	require.Empty(t, n.planes[3].ListOverdue(n.now))
}

func TestSelectionContinuesParentAndPrefix(t *testing.T) {
	n := newRegionalNetwork(t)
	limits, proposer := SelectionLimits{MaxUnits: 5, Validators: n.validators}, n.planes[3]
	for _, count := range []int{1, 2, 3, 4} {
		n.submitTransfers(2, count)
		n.runFor(time.Second)
		if count == 1 {
			limits.Parent, _ = proposer.SelectRanges(limits)
		} else {
			limits.Prefix, _ = proposer.SelectRanges(limits)
			proposer.RequireRanges(n.now, Source{}, limits.Prefix)
		}
	}
	parts := proposer.ListParts(limits.Prefix, 0)
	require.Len(t, limits.Prefix, 2, "MaxUnits includes the prefix")
	require.Equal(t, []int{2, 3}, []int{len(parts[0].Transactions), len(parts[1].Transactions)})
}

func TestBlockWithUnknownRangesSettlesItsBatches(t *testing.T) {
	n := newRegionalNetwork(t)
	committed, _ := n.submitTransfers(2, 5).Unzip()
	n.runFor(time.Second)
	remaining := n.submitTransfers(2, 5)
	n.runFor(time.Second)
	n.finishHeight(Commit{Transactions: committed})
	n.requireCommitted(remaining, n.commitBlock(3))
}

func TestLaneThatFeedsOnlyProposersIsAvoided(t *testing.T) {
	n := newRegionalNetwork(t)
	var batch *wire.Batch
	feedProposer := func(proposer int) {
		n.isDropped = func(sent envelope) bool { return sent.from != 0 }
		for range 8 {
			batch = n.forgeBatch(0, batch, n.createTransfers(1))
			n.sendMessage(0, proposer, batch)
		}
		n.runFor(testRoundTrip)
		n.isDropped = func(envelope) bool { return false }
	}
	feedProposer(3)
	require.Len(t, n.commitBlock(3), 8)
	feedProposer(7)
	submitted := n.submitTransfers(2, 1)
	n.requireCommitted(submitted, n.commitBlock(7))
}

func TestLaggingValidatorPullsSettledBatchBySequence(t *testing.T) {
	n := newRegionalNetwork(t)
	n.submitTransfers(2, 1)
	for _, expectedCount := range []int{1, 1, 0} {
		n.commitBlock(3)
		n.delivered = nil
		n.sendMessage(7, 3, wire.BatchRequest{Position: wire.Position{Sequence: 1}})
		n.runFor(testRoundTrip)
		require.Equal(t, expectedCount, n.countDelivered(wire.KindBatch))
	}
}

func TestValidatorRejoinsLaneAfterDownloadedBlock(t *testing.T) {
	n := newRegionalNetwork(t)
	n.submitTransfers(2, 1)
	n.commitBlock(3)
	n.planes[7] = n.newPlane(7, 1)
	n.planes[7].FinishHeight(n.now, Commit{TimeMs: 1})
	submitted := n.submitTransfers(2, 1)
	n.requireCommitted(submitted, n.commitBlock(7))
	require.Zero(t, n.countDelivered(wire.KindBatchRequest))
}

func TestOverloadRefusesPaymentsAndServesOriginsInTurn(t *testing.T) {
	n := newRegionalNetwork(t)
	submitted := n.submitTransfers(2, 12_000)
	n.runFor(4 * time.Second)
	for _, held := range n.planes[5].store.lanes {
		require.Less(t, held.ownership.unsettledUnits, n.planes[5].store.window.getSendLimit(n.layout, maxBoost)+minBatchUnits)
	}
	require.Zero(t, n.planes[2].CountFreeUnits(n.now))

	urgent := n.createTransfers(1)
	n.planes[2].Submit(n.now, urgent[0], true)
	urgent = append(urgent, n.submitTransfers(3, 10)...)
	first, second := n.commitBlock(5), n.commitBlock(5)
	for _, transaction := range urgent {
		require.Contains(t, listIDs(second), transaction.ID().String())
	}
	n.requireCommitted(slices.Concat(submitted, urgent), slices.Concat(first, second, n.commitBlock(5), n.commitBlock(5)))
	require.Positive(t, n.planes[2].CountFreeUnits(n.now))
}

func TestAcknowledgementReportsVerificationBacklog(t *testing.T) {
	n := newRegionalNetwork(t)
	plane, first := n.planes[3], n.forgeBatch(0, nil, n.createTransfers(1))
	plane.HandleMessage(n.now, n.keys[0].PublicKey(), *first)
	plane.Advance(n.now + verificationDelay) // The task that this starts never ends.
	second := n.forgeBatch(0, first, n.createTransfers(1))
	require.Contains(t, plane.HandleMessage(n.now+verificationDelay+time.Second, n.keys[0].PublicKey(), *second),
		effect.Send{Message: wire.BatchAcknowledgement{Position: second.Position, BacklogMs: 1000}, Recipients: []protocol.PublicKey{n.keys[0].PublicKey()}})
}

func TestPacerIgnoresMinorityOfLateAcknowledgements(t *testing.T) {
	var paced pacer
	for index := range 2 * delaySampleCount {
		paced.recordDelay(time.Duration(index%3/2) * time.Hour)
	}
	require.Equal(t, pacingGain, paced.computeRate(1))
	for range delaySampleCount/2 + 1 {
		paced.recordDelay(time.Second)
	}
	require.Equal(t, minPacingGain, paced.computeRate(1))
}
