package node

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/nodeinfo"
)

func TestSmallRequestsShareBatchesAndAnIdleNodeAddsNoDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batchSizes := make(chan int, 1)
		sharer := &signatureSharer{slots: newSignatureSlots(), verify: func(entries []*submission) { batchSizes <- len(entries) }}
		requireOneBatch := func(requestCount int, expectedDelay time.Duration) {
			t.Helper()
			startedAt := time.Now()
			var requests sync.WaitGroup
			for range requestCount {
				requests.Go(func() { sharer.checkEntries([]*submission{{}}, 1) })
			}
			requests.Wait()
			require.Equal(t, requestCount, <-batchSizes)
			require.Equal(t, expectedDelay, time.Since(startedAt))
		}
		requireOneBatch(1, 0)
		requireOneBatch(10, sharedBatchInterval)
		requireOneBatch(nodeinfo.FullSharedBatchSize, 0)
		time.Sleep(sharedBatchInterval)
		requireOneBatch(1, 0)
	})
}
