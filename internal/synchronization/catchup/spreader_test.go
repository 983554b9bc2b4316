package catchup_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/synchronization/catchup"
	"nerova.example/ledger/protocol"
)

const returningCount, survivorCount = 49, 101

func newValidatorDownloader(nonce int) *catchup.Downloader {
	downloader := catchup.NewDownloader(isNeverBusy)
	downloader.SetValidatorCount(returningCount+survivorCount, uint64(nonce))
	return downloader
}

// countMaxRequests returns the most requests that one peer gets, if each returning validator learns the claims one by one.
func countMaxRequests(t *testing.T, claimedHeight uint64, plansAfterEachClaim bool) int {
	t.Helper()
	counts, requestCount := map[protocol.PublicKey]int{}, 0
	for nonce := range returningCount {
		downloader := newValidatorDownloader(nonce)
		for index := range survivorCount {
			// The first 11 peers are in the same region.
			downloader.SetPeerRange(protocol.PublicKey{byte(index)}, 1, claimedHeight, time.Duration(1+min(index/11, 1)*64)*time.Millisecond)
			if plansAfterEachClaim || index == survivorCount-1 {
				for _, request := range downloader.PlanRequests(time.Duration(index)*10*time.Millisecond, 1) {
					counts[request.Peer]++
					requestCount++
				}
			}
		}
	}
	require.Equal(t, returningCount*int(claimedHeight), requestCount)
	return slices.Max(slices.Collect(maps.Values(counts)))
}

func TestValidatorsDoNotAllRequestANewBlockFromItsFirstClaimant(t *testing.T) {
	require.LessOrEqual(t, countMaxRequests(t, 1, true), returningCount/4)
}

func TestValidatorsDoNotAllRequestTheirWindowsFromTheNearestPeer(t *testing.T) {
	require.LessOrEqual(t, countMaxRequests(t, 4, false), returningCount/2)
}

func TestBlockWithOneClaimantIsRequestedAfterADelay(t *testing.T) {
	downloader := newValidatorDownloader(0)
	downloader.SetPeerRange(correctPeer, 1, 1, 0)
	require.Empty(t, downloader.PlanRequests(time.Second, 1))
	require.True(t, downloader.IsAwaitingClaims())
	require.Equal(t, []catchup.Request{{Peer: correctPeer, Height: 1}}, downloader.PlanRequests(1250*time.Millisecond, 1))
	require.False(t, downloader.IsAwaitingClaims())
}

func TestBlockThatOnlyAnArchiveHoldsIsRequestedAtOnce(t *testing.T) {
	downloader := newValidatorDownloader(0)
	for index := range survivorCount {
		downloader.SetPeerRange(protocol.PublicKey{0, byte(index)}, 100, 200, 0)
	}
	downloader.SetPeerRange(correctPeer, 1, 200, 0)
	require.Contains(t, downloader.PlanRequests(0, 1), catchup.Request{Peer: correctPeer, Height: 1})
}
