package lanes

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// impairedPeers reports the validators that a test has marked.
type impairedPeers struct {
	*network
	stopped, lagging []int
}

func (p *impairedPeers) hasKey(indexes []int, key protocol.PublicKey) bool {
	index, _ := p.validators.FindIndex(key)
	return slices.Contains(indexes, index)
}

func (p *impairedPeers) IsLive(key protocol.PublicKey) bool    { return !p.hasKey(p.stopped, key) }
func (p *impairedPeers) IsLagging(key protocol.PublicKey) bool { return p.hasKey(p.lagging, key) }

func (n *network) impairPeers() *impairedPeers {
	peers := &impairedPeers{network: n}
	for _, plane := range n.planes {
		plane.config.Peers = peers
	}
	return peers
}

// submitSteadily submits count transfers at origin in each FlushInterval of duration.
func (n *network) submitSteadily(origin, count int, duration time.Duration) (submitted sigverify.HintedList) {
	for range duration / FlushInterval {
		submitted = append(submitted, n.submitTransfers(origin, count)...)
		n.runFor(FlushInterval)
	}
	return submitted
}

func (n *network) listRecipients(sender int, kind wire.Kind) (recipients []int) {
	for _, sent := range n.delivered {
		if sent.from == sender && sent.message.Kind() == kind {
			recipients = append(recipients, sent.to)
		}
	}
	return recipients
}

func TestLateBlockTakesAllThatArrivedAtTheCommittedRate(t *testing.T) {
	n := newRegionalNetwork(t)
	n.commitBlock(0)
	submitted := n.submitSteadily(2, testMinRate*int(FlushInterval)/int(time.Second), 3500*time.Millisecond)
	n.runFor(4 * FlushInterval)
	require.Len(t, n.proposeBlock(5).Transactions, len(submitted))
}

func TestIdleOriginSendsABurstAtOnceUnlessItsLanesWereLate(t *testing.T) {
	n := newNetwork(t, 100, listRegionNames(50, 50))
	n.isDropped = func(envelope) bool { return true }
	n.submitTransfers(20, 2*maxBatchUnits)
	require.False(t, n.planes[20].GetStatus().HasQueued)
	n.runFor(promptDuration / 2)
	require.True(t, n.planes[20].GetStatus().HasQueued)
}

func TestIdleOriginSendsNoBurstToARegionWhoseBatchesHaveStopped(t *testing.T) {
	n := newNetwork(t, 100, listRegionNames(50, 50))
	n.submitSteadily(10, 1, 2*time.Second)
	n.runFor(300 * time.Millisecond)
	n.submitTransfers(20, maxBatchUnits)
	require.LessOrEqual(t, n.planes[20].origin.openRoute(0).unechoedUnits, burstCredit)
	require.False(t, n.planes[20].GetStatus().HasQueued)
}

func TestOriginPrefersAnOwnerThatDoesNotLag(t *testing.T) {
	n := newRegionalNetwork(t)
	peers := n.impairPeers()
	for _, peers.lagging = range [][]int{{0}, {0, 1, 2}} {
		n.requireCommitted(n.submitTransfers(3, 1), n.commitBlock(5))
	}
	require.Equal(t, []int{1, 0}, n.listRecipients(3, wire.KindLaneForward))
}

func TestOriginSendsAgainWhatAStoppedOwnerHasEchoedBehindAGap(t *testing.T) {
	n := newRegionalNetwork(t)
	peers := n.impairPeers()
	n.isDropped = func(sent envelope) bool {
		batch, isBatch := sent.message.(wire.Batch)
		return isBatch && batch.Lane.Owner == 0 && batch.Sequence == 1
	}
	submitted := n.submitSteadily(3, 1, 3*FlushInterval)
	n.runFor(2 * FlushInterval)
	peers.stopped = []int{0}
	n.requireCommitted(submitted, n.commitBlock(5))
}

func TestRepairAsksAnotherRegionAfterOneHolderIsSilent(t *testing.T) {
	n := newNetwork(t, 24, listRegionNames(8, 8, 8))
	requestCount := 0
	n.isDropped = func(sent envelope) bool {
		batch, isBatch := sent.message.(wire.Batch)
		isSilent := sent.from == 20 && sent.to < 8 && sent.message.Kind() == wire.KindBatchRequest
		if isSilent {
			requestCount++
		}
		return isSilent || isBatch && sent.to == 20 && batch.Sequence%2 == 1 && slices.Contains(batch.Relays, uint16(sent.from)) && sent.from >= 16
	}
	for range 4 {
		n.submitSteadily(10, 1, 2*FlushInterval)
		n.runFor(400 * time.Millisecond)
	}
	require.GreaterOrEqual(t, n.planes[20].config.Statistics.PulledBatches.Load(), uint64(3))
	require.Equal(t, 1, requestCount)
}
