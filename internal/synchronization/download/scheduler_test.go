package download

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

const (
	itemCount, windowSize = 200, 16
	tick                  = 10 * time.Millisecond
)

var testPolicy = Policy{
	IsSource:   func(protocol.PublicKey) bool { return true },
	HedgeDelay: time.Second, IdleTimeout: 10 * time.Second, MaxRequestsPerPeer: 8, MaxAttemptsPerPeer: math.MaxInt,
}

type peerModel struct {
	delay       time.Duration
	lossPercent int
}

// simulateDownload fetches itemCount items through a local link that needs transferTime for each reply.
func simulateDownload(t *testing.T, seed uint64, transferTime time.Duration, peers []peerModel) (now time.Duration, requestCount int) {
	type reply struct {
		*Request
		index     int
		arrivesAt time.Duration
	}
	var scheduler Scheduler
	for index := range peers {
		scheduler.AddPeer(protocol.PublicKey{byte(index)}, 0)
	}
	var items [itemCount]Item
	var isDelivered [itemCount]bool
	var replies []reply
	var linkFreeAt time.Duration
	for random := rand.New(rand.NewPCG(seed, 0)); slices.Contains(isDelivered[:], false); now += tick {
		require.Less(t, now, time.Hour)
		if position := slices.IndexFunc(replies, func(r reply) bool { return r.arrivesAt <= now }); position >= 0 && now >= linkFreeAt {
			scheduler.RecordReply(now, replies[position].Request)
			replies[position].RecordValidReply(now)
			items[replies[position].index].CancelRequests(now)
			isDelivered[replies[position].index], linkFreeAt = true, now+transferTime
			replies = slices.Delete(replies, position, position+1)
		}
		first := slices.Index(isDelivered[:], false)
		for index := first; first >= 0 && index < min(first+windowSize, itemCount); index++ {
			if isDelivered[index] {
				continue
			}
			if request, _ := scheduler.PlanRequest(now, &items[index], testPolicy); request != nil {
				if requestCount++; random.IntN(100) >= peers[request.Peer[0]].lossPercent {
					replies = append(replies, reply{request, index, now + peers[request.Peer[0]].delay})
				}
			}
		}
	}
	return now, requestCount
}

func TestSimulatedDownloads(t *testing.T) {
	near, lossy := peerModel{delay: 50 * time.Millisecond}, peerModel{delay: 50 * time.Millisecond, lossPercent: 5}
	for name, test := range map[string]struct {
		transferTime, maxDuration time.Duration
		peers                     []peerModel
		maxRepeatedCount          int
	}{
		"correct peers":        {tick, 2100 * time.Millisecond, []peerModel{near, near, near}, 0},
		"stalled peer":         {tick, 3500 * time.Millisecond, []peerModel{{lossPercent: 100}, near, near}, 8},
		"slow peer":            {tick, 3500 * time.Millisecond, []peerModel{{delay: 5 * time.Second}, near, near}, 8},
		"slow local link":      {2 * time.Second, 420 * time.Second, []peerModel{near, near, near}, 8},
		"peers that lose some": {tick, 15 * time.Second, []peerModel{lossy, lossy, lossy}, 25},
	} {
		for seed := range uint64(3) {
			duration, requestCount := simulateDownload(t, seed, test.transferTime, test.peers)
			t.Log(name, duration, requestCount)
			require.LessOrEqual(t, duration, test.maxDuration, name)
			require.LessOrEqual(t, requestCount-itemCount, test.maxRepeatedCount, name)
		}
	}
}

func TestRefusalsExhaustTheSources(t *testing.T) {
	var scheduler Scheduler
	var item Item
	scheduler.AddPeer(protocol.PublicKey{0}, 0)
	scheduler.AddPeer(protocol.PublicKey{1}, time.Second)
	policy := testPolicy
	policy.MaxAttemptsPerPeer = 2
	for _, expected := range []byte{0, 1, 0, 1} {
		request, err := scheduler.PlanRequest(0, &item, policy)
		require.NoError(t, err)
		require.Equal(t, protocol.PublicKey{expected}, request.Peer)
		request.RecordFailure(0)
	}
	_, err := scheduler.PlanRequest(0, &item, policy)
	require.ErrorIs(t, err, ErrNoSource)
}
