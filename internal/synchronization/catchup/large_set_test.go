package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

// newFullWindow returns a Downloader that has requested a whole window from peerCount peers, and a later call of PlanRequests.
func newFullWindow(tb testing.TB, peerCount int) (planRequests func()) {
	const firstHeight, now = 70, 5 * time.Second
	d := NewDownloader(func() bool { return false })
	d.SetValidatorCount(peerCount+1, 1)
	for index := range peerCount {
		d.SetPeerRange(protocol.PublicKey{byte(index), byte(index >> 8)}, 1, 250, time.Millisecond)
	}
	d.deliveryCount = maxWindowBlocks
	require.Len(tb, d.PlanRequests(now, firstHeight), maxWindowBlocks)
	return func() { d.PlanRequests(now+time.Millisecond, firstHeight) }
}

func TestAllocationsOfAFullWindowDoNotGrowWithThePeers(t *testing.T) {
	require.Less(t, testing.AllocsPerRun(10, newFullWindow(t, 999)), testing.AllocsPerRun(10, newFullWindow(t, 20))+maxWindowBlocks)
}

func BenchmarkFullWindowOfALargeSet(b *testing.B) {
	planRequests := newFullWindow(b, 999)
	for b.Loop() {
		planRequests()
	}
}
