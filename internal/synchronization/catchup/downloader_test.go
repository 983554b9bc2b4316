package catchup_test

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/synchronization/catchup"
	"nerova.example/ledger/protocol"
)

var (
	faultyPeer, correctPeer = protocol.PublicKey{1}, protocol.PublicKey{2}
	firstBlock              = wire.Block{Block: &protocol.Block{Header: protocol.Header{Height: 1}}}
)

func isNeverBusy() bool { return false }

// newDownloader returns a downloader that has asked the faulty, nearer peer for height 1.
func newDownloader(t *testing.T) *catchup.Downloader {
	t.Helper()
	downloader := catchup.NewDownloader(isNeverBusy)
	downloader.SetPeerRange(faultyPeer, 1, math.MaxUint64, time.Millisecond)
	downloader.SetPeerRange(correctPeer, 1, 1, 200*time.Millisecond)
	require.Contains(t, downloader.PlanRequests(0, 1), catchup.Request{Peer: faultyPeer, Height: 1})
	require.Empty(t, downloader.PlanRequests(0, 1))
	return downloader
}

func TestStalledRequestMovesToAnotherPeer(t *testing.T) {
	downloader := newDownloader(t)
	require.False(t, downloader.AddBlock(0, correctPeer, firstBlock), "the block was not requested from this peer")
	require.Contains(t, downloader.PlanRequests(time.Second, 1), catchup.Request{Peer: correctPeer, Height: 1})
	require.True(t, downloader.AddBlock(time.Second, correctPeer, firstBlock))
	require.NotNil(t, downloader.PeekBlock(1))
	downloader.MarkCommitted(0, 1)
	require.Nil(t, downloader.PeekBlock(1))
}

func TestInvalidBlockIsRequestedFromAnotherPeer(t *testing.T) {
	downloader := newDownloader(t)
	require.True(t, downloader.AddBlock(0, faultyPeer, firstBlock))
	require.Equal(t, faultyPeer, downloader.RejectBlock(0, 1))
	require.Nil(t, downloader.PeekBlock(1))
	require.Contains(t, downloader.PlanRequests(0, 1), catchup.Request{Peer: correctPeer, Height: 1})
}

func TestDisconnectionDoesNotWaitForTimeout(t *testing.T) {
	downloader := newDownloader(t)
	downloader.SetPeerRange(faultyPeer, 0, 0, 0)
	require.Equal(t, []catchup.Request{{Peer: correctPeer, Height: 1}}, downloader.PlanRequests(0, 1))
}

func TestLostRequestsExpireAboveAHeightWithoutAFreeSource(t *testing.T) {
	downloader := catchup.NewDownloader(isNeverBusy)
	downloader.SetPeerRange(correctPeer, 1, 100, 200*time.Millisecond)
	// These deliveries open the window beyond MaxRequestsPerPeer.
	const missingHeight = 2 * catchup.MaxRequestsPerPeer
	for height := uint64(1); height < missingHeight; height++ {
		downloader.SetPeerRange(correctPeer, 1, height, 0)
		downloader.PlanRequests(0, height)
		require.True(t, downloader.AddBlock(0, correctPeer, wire.Block{Block: &protocol.Block{Header: protocol.Header{Height: height}}}))
		downloader.MarkCommitted(0, height)
	}
	downloader.SetPeerRange(correctPeer, 1, 100, 0)
	downloader.SetPeerRange(faultyPeer, 1, missingHeight, 0)
	requests := downloader.PlanRequests(0, missingHeight)
	require.Equal(t, catchup.Request{Peer: faultyPeer, Height: missingHeight}, requests[0])
	require.Len(t, requests, 1+catchup.MaxRequestsPerPeer)

	requests = downloader.PlanRequests(time.Minute, missingHeight)
	require.NotEmpty(t, requests)
	require.EqualValues(t, missingHeight, requests[0].Height)
}

func TestRequestsDoNotTimeOutWhileExecutionHasBacklog(t *testing.T) {
	const lateHeight = 6
	downloader := catchup.NewDownloader(isNeverBusy)
	// Five deliveries open the window to five blocks, from height 2 to lateHeight.
	for height := uint64(1); height < lateHeight; height++ {
		downloader.SetPeerRange(faultyPeer, 1, height, 0)
		downloader.PlanRequests(0, height)
		require.True(t, downloader.AddBlock(0, faultyPeer, wire.Block{Block: &protocol.Block{Header: protocol.Header{Height: height}}}))
	}
	downloader.MarkCommitted(0, 1)
	downloader.SetPeerRange(faultyPeer, 1, lateHeight, 0)
	require.Equal(t, []catchup.Request{{Peer: faultyPeer, Height: lateHeight}}, downloader.PlanRequests(0, 2))
	downloader.SetPeerRange(correctPeer, 1, lateHeight, 0)
	require.Empty(t, downloader.PlanRequests(time.Minute, 2))

	downloader.MarkCommitted(0, 2)
	require.Equal(t, []catchup.Request{{Peer: correctPeer, Height: lateHeight}}, downloader.PlanRequests(time.Minute, 3))
}

func TestBusyNodePostponesTimeouts(t *testing.T) {
	isBusy := true
	downloader := catchup.NewDownloader(func() bool { return isBusy })
	downloader.SetPeerRange(correctPeer, 1, 1, 0)
	require.Len(t, downloader.PlanRequests(0, 1), 1)
	require.Empty(t, downloader.PlanRequests(10*time.Second, 1), "the response may be unread")
	require.Len(t, downloader.PlanRequests(11*time.Second, 1), 1, "the postponement is bounded")
	isBusy = false
	require.Len(t, downloader.PlanRequests(12*time.Second, 1), 1)
}

// The peers with queued replies share the link equally, and no request is lost.
func TestSlowLinkCarriesFewDuplicates(t *testing.T) {
	const peerCount, blockCount, blockSize, bytesPerSecond, step = 6, 100, 400_000, 500_000, 10 * time.Millisecond
	downloader := catchup.NewDownloader(isNeverBusy)
	for index := range byte(peerCount) {
		downloader.SetPeerRange(protocol.PublicKey{index}, 1, blockCount, time.Millisecond)
	}
	// An empty transaction has a length prefix of 4 bytes.
	transactions := slices.Repeat(protocol.Transactions{{}}, blockSize/4)
	queues, sentSizes := map[byte][]uint64{}, map[byte]int{}
	height := uint64(1)
	for now := time.Duration(0); now < 3*blockCount*blockSize/bytesPerSecond*time.Second/2; now += step {
		for _, request := range downloader.PlanRequests(now, height) {
			queues[request.Peer[0]] = append(queues[request.Peer[0]], request.Height)
		}
		share := bytesPerSecond / int(time.Second/step) / max(1, len(queues))
		for _, index := range slices.Sorted(maps.Keys(queues)) {
			if sentSizes[index] += share; sentSizes[index] < blockSize {
				continue
			}
			block := &protocol.Block{Header: protocol.Header{Height: queues[index][0]}, Transactions: transactions}
			downloader.AddBlock(now, protocol.PublicKey{index}, wire.Block{Block: block})
			if sentSizes[index], queues[index] = 0, queues[index][1:]; len(queues[index]) == 0 {
				delete(queues, index)
			}
		}
		for ; downloader.PeekBlock(height) != nil; height++ {
			downloader.MarkCommitted(now, height)
		}
	}
	require.EqualValues(t, blockCount, height-1, "height after 1.5 times the transfer time")
}

func TestRepeatedlyRejectedBlockIsRequestedAfterADelay(t *testing.T) {
	downloader := newDownloader(t)
	var requests []catchup.Request
	for _, peer := range []protocol.PublicKey{faultyPeer, correctPeer} {
		require.True(t, downloader.AddBlock(0, peer, firstBlock))
		downloader.RejectBlock(0, 1)
		requests = downloader.PlanRequests(0, 1)
	}
	require.Empty(t, requests)
	require.EqualValues(t, 1, downloader.PlanRequests(time.Second, 1)[0].Height)
}

// replayRoundTrips returns the next height after roundTripCount round trips to one peer, whose blocks execute at once.
func replayRoundTrips(t *testing.T, downloader *catchup.Downloader, roundTripCount int) uint64 {
	downloader.SetPeerRange(correctPeer, 1, math.MaxUint64, 0)
	height := uint64(1)
	for range roundTripCount {
		for _, request := range downloader.PlanRequests(0, height) {
			require.True(t, downloader.AddBlock(0, correctPeer, wire.Block{Block: &protocol.Block{Header: protocol.Header{Height: request.Height}}}))
			downloader.MarkCommitted(0, height)
			height++
		}
	}
	return height
}

func TestRoundTripFetchesTheSameBlockTimeAtAnyInterval(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 250 * time.Millisecond, 100 * time.Millisecond} {
		downloader := catchup.NewDownloader(isNeverBusy)
		downloader.SetBlockInterval(interval)
		requests := downloader.PlanRequests(0, replayRoundTrips(t, downloader, 20))
		require.Equal(t, catchup.MaxRequestsPerPeer*time.Second, time.Duration(len(requests))*interval)
	}
}

func TestScaledWindowDropsBlocksThatHaveBecomeLarge(t *testing.T) {
	downloader := catchup.NewDownloader(isNeverBusy)
	downloader.SetBlockInterval(100 * time.Millisecond)
	firstHeight := replayRoundTrips(t, downloader, 20)
	key := protocol.NewKeyFromSeed(protocol.Hash{})
	transaction, err := protocol.NewBody(protocol.Hash{}, 1, 1, protocol.Transfer{}, key.PublicKey()).Sign(key)
	require.NoError(t, err)
	large := protocol.Transactions(slices.Repeat([]*protocol.Transaction{transaction}, 100_000))

	// One peer delivers MaxRequestsPerPeer blocks to an unscaled window, before their size is known.
	const maxWindowSize = 96 << 20
	var scaledSize int
	for _, request := range downloader.PlanRequests(0, firstHeight) {
		isBuffered := downloader.AddBlock(0, correctPeer, wire.Block{Block: &protocol.Block{Header: protocol.Header{Height: request.Height}, Transactions: large}})
		if request.Height < firstHeight+catchup.MaxRequestsPerPeer {
			require.True(t, isBuffered)
		} else if isBuffered {
			scaledSize += large.ComputeSize()
		}
	}
	require.LessOrEqual(t, scaledSize, maxWindowSize)
	lastHeight := firstHeight + 10*catchup.MaxRequestsPerPeer - 1
	require.Equal(t, catchup.Request{Peer: correctPeer, Height: lastHeight}, downloader.PlanRequests(0, lastHeight)[0])
}
