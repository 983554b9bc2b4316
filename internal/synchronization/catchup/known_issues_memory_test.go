package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

func TestDownloadWindowOfLargeBlocksFitsTheHeap(t *testing.T) {
	const heapSize, blockSize = 128 << 20, 36 << 20
	downloader := NewDownloader(func() bool { return false })
	downloader.heapSize, downloader.lastBlockSize = heapSize, blockSize
	for index := range byte(maxWindowBlocks) {
		downloader.SetPeerRange(protocol.PublicKey{index + 1}, 1, 100, 0)
	}

	requestedSize := len(downloader.PlanRequests(0, 1)) * blockSize
	require.Positive(t, requestedSize)
	knownissue.ExpectFailure(t, "the requested blocks exceed the heap", func(t require.TestingT) {
		require.Less(t, requestedSize, heapSize, "the requested blocks exceed the heap")
	})
}
