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
