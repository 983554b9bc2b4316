package download

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

func TestWindowFollowsTheReplyRate(t *testing.T) {
	var scheduler Scheduler
	scheduler.AddPeer(protocol.PublicKey{0}, 0)
	scheduler.AddPeer(protocol.PublicKey{1}, 0)
	policy := testPolicy
	policy.UsesWindow, policy.MaxRequestsPerPeer = true, itemCount
	var now time.Duration
	planRequests := func(items []Item) (requests []*Request) {
		for index := range items {
			request, err := scheduler.PlanRequest(now, &items[index], policy)
			require.NoError(t, err)
			if request != nil {
				requests = append(requests, request)
			}
		}
		return requests
	}
	for _, expectedCount := range []int{1, 1, 2, 4, 8, 16} {
		requests := planRequests(make([]Item, itemCount))
		require.Len(t, requests, expectedCount)
		now += 200 * time.Millisecond
		for _, request := range requests {
			scheduler.RecordReply(now, request)
			request.Close(now)
		}
	}

	items := make([]Item, itemCount)
	requests := planRequests(items)
	require.Len(t, requests, 32)
	now += maxQueueingDelay
	for _, request := range requests {
		request.RecordFailure(now)
	}
	require.Len(t, planRequests(items), 1, "failed requests are repeated within the smaller window")
	now += policy.HedgeDelay + hedgeLatencyFactor*maxQueueingDelay
	require.Len(t, planRequests(items), 1, "an unanswered request does not block the window")
}
