package lanes

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/broadcast"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// forgeHeader signs a batch with any header, and with valid relays.
func (n *network) forgeHeader(header wire.BatchHeader, list sigverify.HintedList) wire.Batch {
	header.Relays = n.layout.chooseRelays(header.Lane.Owner, header.Sequence, n, isNeverSlow)
	batch, err := signBatch(&n.planes[header.Lane.Owner].config, header, wire.PackList(list, broadcast.FormatPacked))
	require.NoError(n.t, err)
	return batch
}

func TestRequestsOfFaultyValidatorsLeaveRepliesForOthers(t *testing.T) {
	n := newRegionalNetwork(t)
	n.submitTransfers(2, 40)
	n.runFor(time.Second)
	holder, request := n.planes[3], wire.BatchRequest{Position: wire.Position{Sequence: 1}}
	servedCounts := map[int]int{}
	for step := range 1000 {
		requesters := []int{5, 6, 7}
		if step%100 == 50 {
			requesters = append(requesters, 8)
		}
		n.isDropped = func(sent envelope) bool {
			if sent.message.Kind() == wire.KindBatch {
				servedCounts[sent.to]++
			}
			return true
		}
		for _, index := range requesters {
			n.perform(3, holder.HandleMessage(n.now, n.keys[index].PublicKey(), request))
		}
		n.runFor(10 * time.Millisecond)
	}
	require.Equal(t, 10, servedCounts[8], "the correct validator has made 10 requests")
	require.Less(t, 40*(servedCounts[5]+servedCounts[6]+servedCounts[7]), 10*testMinRate*3/2, "the replies to the others exceed the budgets of 10 s")
}

func TestFalseStampsOfOneOwnerCauseNoQueueing(t *testing.T) {
	n := newRegionalNetwork(t)
	// Validator 2 is assigned in all three terms.
	n.setTerms(n.layout, NewLayout(1<<termShift, n.validators, listRegionNames(4, 4, 4)), NewLayout(2<<termShift, n.validators, listRegionNames(4, 4, 4)))
	receiver := n.planes[3]
	for _, id := range []wire.LaneID{{Owner: 0}, {Owner: 4}, {Owner: 2}, {Term: 1 << termShift, Owner: 2}, {Term: 2 << termShift, Owner: 2}} {
		header := wire.BatchHeader{Position: wire.Position{Lane: id}, CutAtMs: 1 << 20}
		for range delaySampleCount {
			if header.Sequence++; id.Owner == 2 {
				header.CutAtMs -= 1000
			}
			batch := n.forgeHeader(header, n.createTransfers(1))
			receiver.HandleMessage(n.now, n.keys[id.Owner].PublicKey(), batch)
			header.Previous = batch.ComputeHash(protocol.Hash{})
		}
	}
	require.Len(t, receiver.ListTips(), 5)
	require.Zero(t, receiver.store.queueing)
}

func TestOriginLeavesOwnerThatCommitsOnlyEarlierBatches(t *testing.T) {
	const chainLength = 50
	for name, hasGap := range map[string]bool{"after_a_gap": true, "after_a_chain": false} {
		t.Run(name, func(t *testing.T) {
			n := newRegionalNetwork(t)
			origin := n.planes[3]
			n.isDropped = func(envelope) bool { return true }
			submitted := n.submitTransfers(3, 5)
			chain := []*wire.Batch{n.forgeBatch(0, nil, n.createTransfers(1))}
			for len(chain) < chainLength {
				chain = append(chain, n.forgeBatch(0, chain[len(chain)-1], n.createTransfers(1)))
			}
			received := append(slices.Clone(chain), n.forgeBatch(0, chain[chainLength-1], submitted))
			if hasGap {
				received = slices.Delete(received, chainLength-1, chainLength)
				origin.SetBlockLimit(2) // Every block counts as full.
			}
			for _, batch := range received {
				origin.HandleMessage(n.now, n.keys[0].PublicKey(), *batch)
			}
			require.Zero(t, origin.GetStatus().BacklogUnits)
			for _, batch := range chain[:4] {
				n.finishHeight(Commit{Transactions: batch.Transactions, Ranges: wire.Ranges{{Position: batch.Position, Count: 1, Tip: batch.ComputeHash(protocol.Hash{})}}})
			}
			require.EqualValues(t, len(submitted), origin.config.Statistics.ResentTransactions.Load())
		})
	}
}

func TestInventedBatchesDelayNoPullOfAProposal(t *testing.T) {
	var positions []wire.Position
	var ranges wire.Ranges
	for nonce := range uint32(maxSelectedLanes) {
		position := wire.Position{Lane: wire.LaneID{Owner: 4, Nonce: nonce}, Sequence: 1000}
		positions, ranges = append(positions, position), append(ranges, wire.Range{Position: position, Count: 1000, Tip: protocol.Hash{1}})
	}
	for name, invent := range map[string]func(*network){
		"tips": func(n *network) { n.sendMessage(7, 3, wire.Tips{Positions: positions}) },
		"ranges": func(n *network) {
			n.perform(3, n.planes[3].RequireRanges(n.now, Source{Proposer: n.keys[7].PublicKey()}, ranges))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newRegionalNetwork(t)
			var tip *wire.Batch
			for range 30 {
				tip = n.forgeBatch(0, tip, n.createTransfers(1))
				n.planes[5].HandleMessage(n.now, n.keys[0].PublicKey(), *tip)
			}
			invent(n)
			n.runFor(testRoundTrip)
			n.planes[3].EnterRound()
			n.perform(3, n.planes[3].RequireRanges(n.now, Source{Proposer: n.keys[5].PublicKey()}, n.selectRanges(5, false)))
			n.runFor(500 * time.Millisecond)
			require.Equal(t, 1, n.planes[3].CountReady(n.selectRanges(5, false), true))
			n.runFor(time.Second)
			n.delivered = nil
			n.runFor(time.Second)
			require.Zero(t, n.countDelivered(wire.KindBatchRequest), "the invented batches are still requested")
		})
	}
}

func TestOwnerThatFailedARoundIsProposedOnlyFromReports(t *testing.T) {
	n := newRegionalNetwork(t)
	chain := []*wire.Batch{n.forgeBatch(0, nil, n.createTransfers(1))}
	for len(chain) < 200 {
		chain = append(chain, n.forgeBatch(0, chain[len(chain)-1], n.createTransfers(1)))
	}
	feedProposer := func(proposer int) {
		for _, batch := range chain {
			n.planes[proposer].HandleMessage(n.now, n.keys[0].PublicKey(), *batch)
		}
	}
	feedProposer(5)
	voter, ranges := n.planes[3], n.selectRanges(5, false)
	invented := wire.Ranges{{Position: wire.Position{Lane: wire.LaneID{Owner: 4}, Sequence: 9}, Count: 9, Tip: protocol.Hash{1}}}
	n.perform(3, voter.RequireRanges(n.now, Source{Proposer: n.keys[6].PublicKey()}, invented))
	n.runFor(200 * time.Millisecond)
	require.False(t, voter.HasWithheldRanges(), "an invented range accuses its owner")
	n.perform(3, voter.RequireRanges(n.now, Source{Proposer: n.keys[5].PublicKey()}, ranges))
	n.runFor(100 * time.Millisecond)
	require.True(t, voter.HasWithheldRanges())
	voter.EnterRound()
	n.finishHeight(Commit{})
	feedProposer(3)
	require.Empty(t, n.selectRanges(3, false))
	n.finishHeight(Commit{TimeMs: minSuspicionMs})
	require.Len(t, n.selectRanges(3, false), 1)
}
