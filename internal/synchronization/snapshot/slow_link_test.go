package snapshot

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol/trie"
)

// slowLink is the receiver's link, which carries the chunks of all sources in turn.
type slowLink struct {
	bytesPerSecond            int
	mutex                     sync.Mutex
	busyUntil                 time.Time
	chunkCount                int
	maxDelay, maxTransferTime time.Duration
	prefixes                  map[trie.Prefix]bool
}

// delayChunks also drops the offers that would arrive after the timeout of their query.
func (l *slowLink) delayChunks(reply wire.Message) wire.Message {
	l.mutex.Lock()
	delay := max(time.Until(l.busyUntil), 0)
	chunk, isChunk := reply.(wire.Chunk)
	if isChunk {
		transferTime := time.Duration(len(chunk.Chunk.Entries)) * time.Second / time.Duration(l.bytesPerSecond)
		delay += transferTime
		l.maxDelay, l.maxTransferTime = max(l.maxDelay, delay), max(l.maxTransferTime, transferTime)
		l.busyUntil, l.chunkCount, l.prefixes[chunk.Chunk.Prefix] = time.Now().Add(delay), l.chunkCount+1, true
	}
	l.mutex.Unlock()
	if _, isOffer := reply.(wire.SnapshotOffer); isOffer && delay > minRequestTimeout {
		return nil
	}
	time.Sleep(delay)
	return reply
}

func TestSnapshotOverSlowLinkRepeatsFewChunks(t *testing.T) {
	from := newCompleteSource(t, shortHistory, 2*manyBalances)
	for _, sourceCount := range []int{1, 4} {
		t.Run(fmt.Sprint(sourceCount, " sources"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link := slowLink{bytesPerSecond: 50_000, prefixes: map[trie.Prefix]bool{}}
				sources, node := make([]fault, sourceCount), newReceiver(t, 0)
				for index := range sources {
					sources[index] = link.delayChunks
				}
				require.NoError(t, node.synchronize(t, from, sources...))
				node.requireEqualHead(t, from)
				require.Greater(t, len(link.prefixes), 3)
				// Until a source has answered, its latency is unknown, so each may get one repeated request.
				require.Less(t, link.chunkCount, len(link.prefixes)+sourceCount)
			})
		})
	}
}

func TestSnapshotQueuesOneChunkOnSlowLink(t *testing.T) {
	from := newCompleteSource(t, shortHistory, 2*manyBalances)
	synctest.Test(t, func(t *testing.T) {
		link, node := slowLink{bytesPerSecond: 500_000, prefixes: map[trie.Prefix]bool{}}, newReceiver(t, 0)
		require.NoError(t, node.synchronize(t, from, slices.Repeat([]fault{link.delayChunks}, 4)...))
		require.Greater(t, len(link.prefixes), 3)
		require.Equal(t, link.maxTransferTime, link.maxDelay)
	})
}

func TestSnapshotLoadsIfEachOfferTakesFourSeconds(t *testing.T) {
	from := newCompleteSource(t, shortHistory, 0)
	for _, delay := range []time.Duration{4 * time.Second, 15 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			delayOffers := modifyReplies(func(*wire.SnapshotOffer) { time.Sleep(delay) })
			require.NoError(t, newReceiver(t, 0).synchronize(t, from, delayOffers))
			require.NoError(t, newReceiver(t, 0).synchronize(t, from, delayOffers, delayOffers, func(wire.Message) wire.Message { return nil }))
		})
	}
}

func TestSnapshotLoadsIfTheCheckpointBlockTakesTenSeconds(t *testing.T) {
	from := newCompleteSource(t, shortHistory, 0)
	synctest.Test(t, func(t *testing.T) {
		node, head := newReceiver(t, 0), from.Head()
		node.settings.CheckpointHeight, node.settings.CheckpointValidatorsHash = shortHistory, head.Header.ValidatorsHash
		node.settings.CheckpointBlockHash = &head.Hash
		require.NoError(t, node.synchronize(t, from, modifyReplies(func(record *wire.Record) {
			if record.Block.Header.Height == shortHistory {
				time.Sleep(10 * time.Second)
			}
		})))
	})
}
