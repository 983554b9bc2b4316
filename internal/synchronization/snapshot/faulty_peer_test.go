package snapshot

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/synchronization/catchup"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
)

// offerHistory returns a peer that presents transitions and head as its chain, and offers head.
func offerHistory(transitions []protocol.Checkpoint, head protocol.CertifiedHeader) fault {
	return modifyReplies(func(offer *wire.SnapshotOffer) {
		offer.Transitions, transitions = transitions, nil
		offer.Head, offer.Snapshots = head, []protocol.CertifiedHeader{head}
	})
}

// forgeHead returns a block far above the real chain, certified by the set that after names.
func (s source) forgeHead(t *testing.T, after protocol.Checkpoint) protocol.CertifiedHeader {
	t.Helper()
	version := after.Header.NextVersion
	return s.certifyHeader(t, protocol.Header{
		Version: version, NextVersion: version, Height: 1 << 40, NextValidatorsHash: after.NextValidators.Hash(),
	}, after.NextValidators)
}

func (s source) forgeValidators(t *testing.T) *protocol.ValidatorSet {
	t.Helper()
	forgedSet, err := protocol.NewValidatorSet(s.Genesis().NextValidators.Validators()[:1])
	require.NoError(t, err)
	return forgedSet
}

func dropReplies[Reply wire.Message](reply wire.Message) wire.Message {
	if _, isDropped := reply.(Reply); isDropped {
		return nil
	}
	return reply
}

func listFaults(t *testing.T, from source) map[string]fault {
	t.Helper()
	transitions, forgedSet := from.listTransitions(t), from.forgeValidators(t)
	modifySnapshots := func(modify func(*protocol.Header)) fault {
		return modifyReplies(func(offer *wire.SnapshotOffer) {
			offer.Snapshots = []protocol.CertifiedHeader{offer.Head}
			modify(&offer.Snapshots[0].Header)
		})
	}
	backdated := protocol.Checkpoint{NextValidators: forgedSet, CertifiedHeader: from.certifyHeader(t,
		protocol.Header{Version: 1, NextVersion: 1, Height: transitions[1].Header.Height, NextValidatorsHash: forgedSet.Hash()}, transitions[0].NextValidators)}
	return map[string]fault{
		"backdated set":       offerHistory([]protocol.Checkpoint{transitions[0], backdated}, from.forgeHead(t, backdated)),
		"false height":        modifyReplies(func(offer *wire.SnapshotOffer) { offer.Head.Header.Height += 1000 }),
		"forged set":          offerHistory(nil, from.forgeHead(t, protocol.Checkpoint{CertifiedHeader: from.Genesis().CertifiedHeader, NextValidators: forgedSet})),
		"retired set":         offerHistory(transitions[:1], from.forgeHead(t, transitions[0])),
		"omitted transition":  offerHistory(slices.Delete(slices.Clone(transitions), 2, 3), *from.Head().CertifiedHeader),
		"altered root":        modifySnapshots(func(header *protocol.Header) { header.StateRoot[0]++ }),
		"altered version":     modifySnapshots(func(header *protocol.Header) { header.NextVersion-- }),
		"altered next set":    modifySnapshots(func(header *protocol.Header) { header.NextValidatorsHash = forgedSet.Hash() }),
		"altered entry":       modifyReplies(func(reply *wire.Chunk) { reply.Chunk.Entries[len(reply.Chunk.Entries)-1]++ }),
		"empty chunk":         modifyReplies(func(reply *wire.Chunk) { reply.Chunk.Entries = nil }),
		"altered prefix":      modifyReplies(func(reply *wire.Chunk) { reply.Chunk.Prefix.Bits[0] ^= 0x80 }),
		"altered result":      modifyReplies(func(reply *wire.Record) { reply.Results[0].Code++ }),
		"omitted result":      modifyReplies(func(reply *wire.Record) { reply.Results = reply.Results[1:] }),
		"omitted transaction": modifyReplies(func(reply *wire.Record) { reply.Transactions = reply.Transactions[1:] }),
		"record of other set": modifyReplies(func(reply *wire.Record) {
			reply.Block, reply.NextValidators = from.certifyHeader(t, reply.Block.Header, forgedSet), forgedSet
		}),
		"altered set contents": modifyReplies(func(reply *wire.Record) { reply.NextValidators = forgedSet }),
		"stalled offers":       dropReplies[wire.SnapshotOffer],
		"stalled chunks":       dropReplies[wire.Chunk],
		"stalled records":      dropReplies[wire.Record],
	}
}

func TestSnapshotCompletesBesideFaultyPeer(t *testing.T) {
	from := newCompleteSource(t, shortHistory, 0)
	for name, applyFault := range listFaults(t, from) {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var wasApplied atomic.Bool
				node := newReceiver(t, 0)
				node.settings.MinSnapshotGap = longHistory
				require.NoError(t, node.synchronize(t, from, delayReply, func(reply wire.Message) wire.Message {
					original := codec.Encode(reply)
					if reply = applyFault(reply); reply == nil || !bytes.Equal(original, codec.Encode(reply)) {
						wasApplied.Store(true)
					}
					return reply
				}))
				require.True(t, wasApplied.Load())
				require.EqualValues(t, 1, node.requireEqualHead(t, from).Log().EarliestHeight())
			})
		})
	}
}

func TestHistoryForgedByRetiredQuorumStopsUnlessCheckpointExcludesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from := newCompleteSource(t, shortHistory, 0)
		transitions, forgedSet := from.listTransitions(t), from.forgeValidators(t)
		realHeight := transitions[1].Header.Height
		for _, height := range []uint64{realHeight - 1, realHeight, realHeight + 1} {
			forged := protocol.Checkpoint{NextValidators: forgedSet, CertifiedHeader: from.certifyHeader(t, protocol.Header{
				Version: 1, NextVersion: 1, Height: height, TimeMs: transitions[1].Header.TimeMs + height - realHeight, NextValidatorsHash: forgedSet.Hash(),
			}, transitions[0].NextValidators)}
			newForger := func() fault {
				return offerHistory([]protocol.Checkpoint{transitions[0], forged}, from.forgeHead(t, forged))
			}
			node := newReceiver(t, 0)
			require.ErrorAs(t, node.synchronize(t, from, newForger(), newForger(), newForger(), delayReply), new(*catchup.ConflictError))

			node.settings.CheckpointHeight, node.settings.CheckpointValidatorsHash = shortHistory, from.Head().Header.ValidatorsHash
			require.NoError(t, node.synchronize(t, from, newForger(), newForger(), newForger(), delayReply))
			node.requireEqualHead(t, from)
		}
	})
}

func TestCheckpointBlockExcludesForkWithTheSameValidators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from := newCompleteSource(t, shortHistory, 0)
		header := from.Head().Header
		header.StateRoot[0]++
		abandoned := from.certifyHeader(t, header, from.Head().System.Validators)
		offerFork := offerHistory(from.listTransitions(t), abandoned)
		serveFork := func(reply wire.Message) wire.Message {
			if record, isRecord := reply.(wire.Record); isRecord {
				record.Block = abandoned
				return record
			}
			return offerFork(reply)
		}
		node := newReceiver(t, 0)
		node.settings.CheckpointHeight, node.settings.CheckpointValidatorsHash = shortHistory, header.ValidatorsHash
		require.ErrorAs(t, node.synchronize(t, from, serveFork, delayReply), new(*catchup.ConflictError))

		node.settings.CheckpointBlockHash = &from.Head().Hash
		require.NoError(t, node.synchronize(t, from, serveFork, delayReply))
		node.requireEqualHead(t, from)
	})
}

func TestTwoCertifiedHeadsAtOneHeightStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from := newCompleteSource(t, shortHistory, 0)
		header := from.Head().Header
		header.StateRoot[0]++
		forger := offerHistory(from.listTransitions(t), from.certifyHeader(t, header, from.Head().System.Validators))
		require.ErrorAs(t, newReceiver(t, 0).synchronize(t, from, keepReply, forger), new(*catchup.ConflictError))
	})
}
