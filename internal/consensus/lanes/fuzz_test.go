package lanes

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// attacker sends well-formed messages of any meaning with the key of one validator.
type attacker struct {
	*network
	random *rand.Rand
	index  int
	forged []wire.Batch
}

// drawBatch returns a batch that the attacker has signed or that any validator has received.
func (a *attacker) drawBatch() wire.Batch {
	if batch, isBatch := drawElement(a.random, a.delivered...).message.(wire.Batch); isBatch && a.random.IntN(2) == 0 {
		return batch
	}
	return drawElement(a.random, a.forged...)
}

func (a *attacker) drawPosition() wire.Position {
	position := a.drawBatch().Position
	position.Lane.Nonce += drawElement[uint32](a.random, 0, 0, 0, 1, 5)
	position.Sequence = min(position.Sequence+drawElement[uint32](a.random, 0, 0, 1, 1, 2, 70, wire.MaxRangeLength, 1<<30), math.MaxInt32)
	return position
}

func (a *attacker) forgeNext() wire.Batch {
	previous := a.forged[len(a.forged)-1]
	header := wire.BatchHeader{Position: previous.Position, Previous: previous.ComputeHash(protocol.Hash{}), CutAtMs: a.random.Uint32(), Limit: wire.LaneLimit(a.random.IntN(2))}
	if header.Sequence = min(header.Sequence, math.MaxInt32-1) + 1; a.random.IntN(8) == 0 {
		header.Position = a.drawPosition()
		header.Lane.Owner, header.Previous = uint16(a.index), drawElement(a.random, header.Previous, protocol.Hash{})
	}
	header.Settled = drawElement(a.random, 0, header.Sequence/2, header.Sequence-1)
	list := a.createTransfers(1)
	if a.random.IntN(50) == 0 {
		list = a.createForgery()
	}
	a.forged = append(a.forged, a.forgeHeader(header, list))
	return a.forged[len(a.forged)-1]
}

func (a *attacker) sendRandomMessage() {
	batch, recipients := a.drawBatch(), a.random.Perm(len(a.planes))[:1+a.random.IntN(len(a.planes))]
	message := drawElement[wire.Message](a.random, batch, nil, nil, wire.LaneForward{PackedList: batch.PackedList},
		wire.BatchRequest{Position: a.drawPosition()}, wire.BatchUnavailable{Position: a.drawPosition()},
		wire.BatchAcknowledgement{Position: a.drawPosition(), BacklogMs: math.MaxUint16}, wire.Tips{Positions: []wire.Position{a.drawPosition(), a.drawPosition()}})
	if message == nil {
		message = a.forgeNext()
	}
	for _, recipient := range recipients {
		a.sendMessage(a.index, recipient, message)
	}
}

// proposeRandomRange names any batch as a tip, and fails that round. correct begins with validator 2.
func (a *attacker) proposeRandomRange(correct []*Plane) {
	tip, resolved := a.drawBatch(), []string(nil)
	ranges := wire.Ranges{{Position: tip.Position, Count: uint16(1 + a.random.Uint32N(min(tip.Sequence, 4))), Tip: tip.ComputeHash(protocol.Hash{})}}
	for index, plane := range correct {
		a.perform(2+index, plane.RequireRanges(a.now, Source{Proposer: a.keys[a.index].PublicKey()}, ranges))
	}
	a.runFor(500 * time.Millisecond)
	for _, plane := range correct {
		if plane.CountReady(ranges, true) == 1 {
			var ids []string
			for _, part := range plane.ListParts(ranges, 0) {
				ids = append(ids, listIDs(part.Transactions)...)
			}
			require.True(a.t, resolved == nil || slices.Equal(resolved, ids), "ranges %v resolve to %v and to %v", ranges, resolved, ids)
			resolved = ids
		}
		plane.EnterRound()
	}
}

// FuzzFaultyValidator requires that no message causes a panic, makes validators resolve
// ranges differently, closes a correct owner's lane, or keeps a transaction from committing.
func FuzzFaultyValidator(f *testing.F) {
	f.Add(uint64(0))
	f.Add(uint64(1))
	f.Fuzz(func(t *testing.T, seed uint64) {
		n := newNetwork(t, 6, listRegionNames(3, 3))
		a := &attacker{network: n, random: rand.New(rand.NewPCG(seed, 0)), index: int(seed % 2)}
		a.forged = []wire.Batch{*n.forgeBatch(uint16(a.index), nil, n.createTransfers(1))}
		correct := n.planes[2:]
		n.submitTransfers(2, 1)
		n.runFor(100 * time.Millisecond)
		for height := range 18 {
			for step := 0; step < 8 && height < 6; step++ {
				n.submitTransfers(2+a.random.IntN(len(correct)), 1)
				a.sendRandomMessage()
				n.runFor(30 * time.Millisecond)
			}
			a.proposeRandomRange(correct)
			n.commitBlock(2 + height%len(correct))
		}
		for index, plane := range correct {
			require.Zero(t, plane.GetStatus().PendingUnits, "validator %d", 2+index)
			for _, held := range plane.store.lanes {
				require.False(t, held.ownership.isFaulty && int(held.id.Owner) != a.index, "validator %d has closed lane %v", 2+index, held.id)
			}
		}
	})
}
