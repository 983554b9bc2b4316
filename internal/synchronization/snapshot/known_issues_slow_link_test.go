package snapshot

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol/trie"
)

// Pings wait behind the requested chunks, and the transport closes a session that is silent for sessionTimeout.
func TestSnapshotKeepsItsSessionsWhenTheLinkSlowsDown(t *testing.T) {
	const sessionTimeout, fastChunkCount = 8 * time.Second, 4
	from := newCompleteSource(t, shortHistory, 2*manyBalances)
	link := slowLink{bytesPerSecond: 25_000_000, prefixes: map[trie.Prefix]bool{}}
	delayChunks := func(reply wire.Message) wire.Message {
		link.mutex.Lock()
		if link.chunkCount >= fastChunkCount {
			link.bytesPerSecond = 250_000
		}
		link.mutex.Unlock()
		return link.delayChunks(reply)
	}
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, newReceiver(t, 0).synchronize(t, from, slices.Repeat([]fault{delayChunks}, 4)...))
	})
	knownissue.ExpectFailure(t, "the queued chunks outlast the session timeout", func(t require.TestingT) {
		require.Less(t, link.maxDelay, sessionTimeout, "the queued chunks outlast the session timeout")
	})
}
