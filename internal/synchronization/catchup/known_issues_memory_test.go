package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

// The window is sized for the last block, and the size of a requested block is unknown until it arrives.
func TestDownloadWindowFitsTheHeapIfLargeBlocksFollowSmallOnes(t *testing.T) {
	const heapSize, previousBlockSize, blockSize = 128 << 20, 1 << 20, 36 << 20
	downloader := NewDownloader(func() bool { return false })
	downloader.heapSize, downloader.deliveryCount, downloader.lastBlockSize = heapSize, maxWindowBlocks, previousBlockSize
	downloader.SetPeerRange(protocol.PublicKey{1}, 1, 100, 0)

	requestedSize := len(downloader.PlanRequests(0, 1)) * blockSize
	require.Positive(t, requestedSize)
	knownissue.ExpectFailure(t, "the requested blocks exceed the heap", func(t require.TestingT) {
		require.Less(t, requestedSize, heapSize, "the requested blocks exceed the heap")
	})
}
