package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func TestDownloadWindowFitsASmallMemoryLimit(t *testing.T) {
	for heapSize, expectedCount := range map[int64]int{200 << 20: 10, 512 << 20: 24} {
		downloader := NewDownloader(func() bool { return false })
		downloader.heapSize, downloader.deliveryCount, downloader.lastBlockSize = heapSize, maxWindowBlocks, 4<<20-1
		for index := range byte(maxWindowBlocks) {
			downloader.SetPeerRange(protocol.PublicKey{index + 1}, 1, 100, 0)
		}
		require.Len(t, downloader.PlanRequests(0, 1), expectedCount)
	}
}

func TestDownloadWindowOfLargeBlocksFitsTheHeap(t *testing.T) {
	const heapSize, blockSize = 128 << 20, 36 << 20
	downloader := NewDownloader(func() bool { return false })
	downloader.heapSize, downloader.lastBlockSize = heapSize, blockSize
	for index := range byte(maxWindowBlocks) {
		downloader.SetPeerRange(protocol.PublicKey{index + 1}, 1, 100, 0)
	}

	requestedSize := len(downloader.PlanRequests(0, 1)) * blockSize
	require.Positive(t, requestedSize)
	require.Less(t, requestedSize, heapSize, "the requested blocks exceed the heap")
	downloader.deliveryCount = maxWindowBlocks
	require.Empty(t, downloader.PlanRequests(0, 1), "deliveries of large blocks do not open the window")
}

func TestFirstDownloadWindowFitsTheHeapAtAnyBlockSize(t *testing.T) {
	for heapSize, expectedCount := range map[int64]int{32 << 20: 1, 200 << 20: 2, 512 << 20: minWindowBlocks} {
		downloader := NewDownloader(func() bool { return false })
		downloader.heapSize = heapSize
		downloader.SetPeerRange(protocol.PublicKey{1}, 1, 100, 0)
		require.Len(t, downloader.PlanRequests(0, 1), expectedCount)
	}
}
