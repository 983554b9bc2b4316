package snapshot

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/benchmarks/rejoin/fixture"
	"nerova.example/ledger/internal/config"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/internal/storage/state"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/trie"
)

func TestSnapshotBeforeAtAndAfterEachTransitionContinuesTheChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		growing := newSource(t, shortHistory, 0)
		for height := range uint64(shortHistory) {
			require.NoError(t, growing.generator.ExtendTo(t.Context(), height))
			node := newReceiver(t, 0)
			require.NoError(t, node.synchronize(t, growing, keepReply, keepReply, keepReply))
			actual := node.requireEqualHead(t, growing)

			require.NoError(t, growing.generator.ExtendTo(t.Context(), height+1))
			next, err := growing.Log().ReadRecord(height + 1)
			require.NoError(t, err)
			_, err = actual.Validate(actual.Head(), &protocol.Block{Header: next.Header, Transactions: next.Transactions})
			require.NoError(t, err, "height %d", height+1)
		}
		require.Len(t, growing.listTransitions(t), fixture.TransitionCount)
	})
}

func TestSnapshotFromPrunedPeerKeepsReplayProtection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, node := newCompleteSource(t, longHistory, 0), newReceiver(t, 0)
		require.NoError(t, from.Log().Prune(longHistory, ""))
		require.Greater(t, from.Log().EarliestHeight(), uint64(100))
		node.settings = config.Default().Sync
		require.NoError(t, node.synchronize(t, from, keepReply))
		actual := node.requireEqualHead(t, from)

		unexpired, err := from.Log().ReadRecord(longHistory - 140)
		require.NoError(t, err)
		_, err = actual.Execute(actual.Head(), rules.Input{
			TimeMs: actual.Head().Header.TimeMs + 1, NextVersion: 3, Transactions: unexpired.Transactions[:1],
		})
		require.ErrorContains(t, err, "is already committed")
		_, err = actual.Log().ReadRecord(1)
		require.ErrorIs(t, err, blocklog.ErrPruned)
	})
}

func TestNoBlockIsSkippedInShortGapOrOnArchiveNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from := newCompleteSource(t, longHistory, 0)
		for _, settings := range []config.Sync{config.Default().Sync, {AllowSnapshots: false}} {
			node := newReceiver(t, 0)
			node.settings = settings
			require.NoError(t, node.synchronize(t, from, keepReply))
			require.EqualValues(t, 1, node.requireEqualHead(t, from).Log().EarliestHeight())
		}
		require.NoError(t, from.Log().Prune(longHistory, ""))
		archive, emptyArchive := newReceiver(t, 0), newReceiver(t, 0)
		archive.settings.AllowSnapshots, emptyArchive.settings.AllowSnapshots = false, false
		shorter := newSource(t, longHistory, 0)
		require.NoError(t, shorter.generator.ExtendTo(t.Context(), 1))
		require.NoError(t, archive.synchronize(t, shorter, keepReply))
		require.ErrorIs(t, archive.synchronize(t, from, keepReply), context.DeadlineExceeded)

		require.NoError(t, emptyArchive.synchronize(t, from, keepReply))
		emptyArchive.requireEqualHead(t, from)
	})
}

func TestSigningRecordIsMarkedStaleIfItMayLackVotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from := newCompleteSource(t, longHistory, 0)
		for name, testCase := range map[string]struct {
			validatorIndex       int
			skipsBlocks, isStale bool
			lastSignedHeight     uint64
		}{
			"no own vote in any certificate":      {validatorIndex: 0},
			"own vote in a certificate":           {validatorIndex: 3, isStale: true},
			"certificates are skipped":            {validatorIndex: 0, skipsBlocks: true, isStale: true},
			"the key has never been a validator":  {validatorIndex: 1000, skipsBlocks: true},
			"the record is above those skipped":   {validatorIndex: 3, skipsBlocks: true, lastSignedHeight: longHistory + 1},
			"own vote above the record in window": {validatorIndex: 3, skipsBlocks: true, lastSignedHeight: longHistory - 1, isStale: true},
		} {
			node := newReceiver(t, testCase.validatorIndex)
			node.settings.AllowSnapshots = testCase.skipsBlocks
			if testCase.lastSignedHeight > 0 {
				record := node.openSigner(t, from)
				_, err := record.Execute(signer.Request{Ballots: []protocol.Ballot{{Version: 3, Height: testCase.lastSignedHeight, Type: protocol.VoteTimeout}}})
				require.NoError(t, err)
				require.NoError(t, record.Close())
			}
			require.NoError(t, node.synchronize(t, from, keepReply), name)
			node.fs.Crash(0)
			require.Equal(t, testCase.isStale, node.openSigner(t, from).Record().IsStale, name)
		}
	})
}

func TestSnapshotCompletesAfterPowerLossAtEveryOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from := newCompleteSource(t, shortHistory, 0)
		for operationCount := 0; ; operationCount++ {
			node := newReceiver(t, 3)
			node.fs.FailAfter(operationCount)
			if node.synchronize(t, from, keepReply, keepReply, keepReply) == nil {
				require.Greater(t, operationCount, shortHistory)
				return
			}
			node.fs.Crash(uint64(operationCount))
			require.NoError(t, node.synchronize(t, from, keepReply, keepReply, keepReply), "operation %d", operationCount)
			node.requireEqualHead(t, from)
			require.True(t, node.openSigner(t, from).Record().IsStale)
		}
	})
}

func TestSnapshotMovesToNewerRootAfterLosingItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, node := newCompleteSource(t, shortHistory, manyBalances), newReceiver(t, 0)
		chunkCount, droppedRoot := 0, from.Head().Header.StateRoot
		require.NoError(t, node.synchronize(t, from, func(reply wire.Message) wire.Message {
			chunk, isChunk := reply.(wire.Chunk)
			if !isChunk {
				return reply
			}
			if chunkCount++; chunkCount == 2 {
				require.NoError(t, from.generator.ExtendTo(t.Context(), shortHistory+1))
			}
			if chunkCount >= 2 && chunk.Chunk.Verify(droppedRoot) == nil {
				return wire.SnapshotRefusal{RequestID: chunk.RequestID}
			}
			return reply
		}))
		require.EqualValues(t, shortHistory+1, node.requireEqualHead(t, from).Head().Header.Height)
	})
}

func TestNewerRootTransfersOnlyChangedLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, node := newCompleteSource(t, shortHistory, manyBalances), newReceiver(t, 0)
		receivedSize := 0
		measureReplies := modifyReplies(func(reply *wire.Chunk) { receivedSize += len(reply.Chunk.Entries) })
		require.NoError(t, node.synchronize(t, from, measureReplies))
		require.NoError(t, from.generator.ExtendTo(t.Context(), 2*shortHistory))

		receivedSize = 0
		omitEveryLeaf := modifyReplies(func(reply *wire.Chunk) {
			reply.Chunk.Entries, reply.Omitted = nil, bytes.Repeat([]byte{0xff}, wire.MaxKnownLeaves/8)
		})
		dropEntries := modifyReplies(func(reply *wire.Chunk) { reply.Chunk.Entries = nil })
		require.ErrorIs(t, node.synchronize(t, from, omitEveryLeaf, dropEntries), context.DeadlineExceeded)
		require.NoError(t, node.synchronize(t, from, measureReplies))
		node.requireEqualHead(t, from)
		require.Positive(t, receivedSize)
		require.Less(t, receivedSize, 2*activeAccountCount*trie.MaxLeafSize)
	})
}

func TestSnapshotKeepsItsRootAndChunksThroughOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, node := newCompleteSource(t, shortHistory, manyBalances), newReceiver(t, 0)
		var mutex sync.Mutex
		var outageEnd time.Time
		deliveryCounts := map[trie.Prefix]int{}
		require.NoError(t, node.synchronize(t, from, func(reply wire.Message) wire.Message {
			mutex.Lock()
			defer mutex.Unlock()
			if time.Now().Before(outageEnd) {
				return nil
			}
			if chunk, isChunk := reply.(wire.Chunk); isChunk {
				if deliveryCounts[chunk.Chunk.Prefix]++; outageEnd.IsZero() {
					outageEnd = time.Now().Add(time.Minute)
					require.NoError(t, from.generator.ExtendTo(t.Context(), shortHistory+5))
				}
			}
			return reply
		}))
		require.EqualValues(t, shortHistory, *node.resumeHeight)
		require.Greater(t, len(deliveryCounts), 1)
		for prefix, count := range deliveryCounts {
			require.Equal(t, 1, count, "chunk %s", prefix)
		}
	})
}

func TestUnsupportedVersionLeavesStateUntouched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newReceiver(t, 0)
		node.maxVersion = 2
		require.ErrorIs(t, node.synchronize(t, newCompleteSource(t, shortHistory, 0), keepReply), rules.ErrUnsupportedVersion)
		_, err := state.Open(node.fs, "/state", state.Options{})
		require.ErrorIs(t, err, state.ErrNotInitialized)
	})
}

func TestRetentionBoundsCountAndAgeOfViews(t *testing.T) {
	from, now := newSource(t, shortHistory, 0), time.Now()
	retained := newRetention(from.Chain)
	for height := range uint64(maxRetainedViews + 2) {
		require.NoError(t, from.generator.ExtendTo(t.Context(), height))
		retained.retainHead(now)
		retained.setLease(protocol.PublicKey{byte(height + 1)}, height+1, now)
	}
	require.Nil(t, retained.findView(0), "no peer leased it")
	require.Len(t, retained.listHeaders(), maxRetainedViews)

	retained.setLease(protocol.PublicKey{1}, 2, now.Add(maxViewLifetime))
	retained.releaseExpired(now)
	require.Nil(t, retained.findView(1), "a peer holds one lease")
	retained.releaseExpired(now.Add(leaseDuration))
	require.Nil(t, retained.findView(3))
	require.NotNil(t, retained.findView(2))
	retained.releaseExpired(now.Add(maxViewLifetime))
	require.Empty(t, retained.listHeaders())
}

func TestRemainingTimeIgnoresTheResumedPart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var client Client
		client.progress.beginStage(StageState)
		for percent := 51; percent <= 75; percent++ {
			time.Sleep(time.Second)
			client.progress.recordProgress(float64(percent)/100, 1)
		}
		require.InDelta(t, 25, client.GetProgress().Remaining.Seconds(), 0.01)
	})
}
