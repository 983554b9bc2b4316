package lanes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/sendqueue"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// setUtilization gives every Plane a committed rate above the minimum, whose execution takes that share of the time.
func (n *network) setUtilization(utilization float64) {
	for _, plane := range n.planes {
		plane.store.window.rate = 2 * testMinRate
		plane.SetResources(sendqueue.Unlimited, plane.store.window.rate/utilization)
	}
}

// findForwardRecipient submits a transfer at origin, and returns the validator to which it is forwarded.
func (n *network) findForwardRecipient(origin int) int {
	n.delivered = nil
	n.submitTransfers(origin, 1)
	n.runFor(testRoundTrip / 2)
	for _, sent := range n.delivered {
		if sent.from == origin && sent.message.Kind() == (wire.LaneForward{}).Kind() {
			return sent.to
		}
	}
	require.FailNow(n.t, "the transfer was not forwarded")
	return -1
}

func TestStandbyReplacesAnOwnerThatProposesOnBusyProcessors(t *testing.T) {
	const owner, standby, origin = 0, 1, 7
	for name, row := range map[string]struct {
		utilization       float64
		proposers         []int
		expectedRecipient int
	}{
		"busy":             {busyUtilization, []int{5, owner}, standby},
		"idle":             {idleUtilization, []int{5, owner}, owner},
		"other proposers":  {busyUtilization, []int{5, 6}, owner},
		"frequent changes": {busyUtilization, []int{4, 5, owner}, owner},
	} {
		n := newNetwork(t, 12, listRegionNames(8, 4))
		n.setUtilization(row.utilization)
		var proposers []protocol.PublicKey
		for _, index := range row.proposers {
			proposers = append(proposers, n.keys[index].PublicKey())
		}
		n.planes[origin].SetProposers(n.now, n.now, proposers)
		require.Equal(t, row.expectedRecipient, n.findForwardRecipient(origin), name)
		n.runFor(proposerLaneDuration)
		require.Equal(t, owner, n.findForwardRecipient(origin), "%s, after the turn", name)
	}
}

func TestOriginAllowsForTheSchedulingDelayBeforeItSpills(t *testing.T) {
	const origin = 3
	for _, row := range []struct {
		utilization float64
		echoDelay   time.Duration
		isSpilled   bool
	}{{idleUtilization, 150 * time.Millisecond, true}, {busyUtilization, 150 * time.Millisecond, false}, {busyUtilization, 250 * time.Millisecond, true}} {
		n := newRegionalNetwork(t)
		n.setUtilization(row.utilization)
		n.isDropped = func(sent envelope) bool { return sent.from == 0 }
		require.Equal(t, 0, n.findForwardRecipient(origin))
		n.runFor(row.echoDelay)
		require.Equal(t, row.isSpilled, n.findForwardRecipient(origin) != 0, "%+v", row)
	}
}

func TestBoostGrowsDespiteTheSchedulingDelayButNotUnderOverload(t *testing.T) {
	for _, row := range []struct {
		utilization float64
		queueing    time.Duration
		isBoosted   bool
	}{{idleUtilization, 40 * time.Millisecond, false}, {busyUtilization, 40 * time.Millisecond, true}, {busyUtilization, neutralDelay, false}} {
		n := newRegionalNetwork(t)
		n.setUtilization(row.utilization)
		own := n.planes[0].openOwner(n.now, 0)
		own.pacer.recordDelay(row.queueing)
		own.handleForward(n.now, n.keys[3].PublicKey(), wire.LaneForward{PackedList: wire.PackList(n.createTransfers(3*minBatchUnits), own.store.batching.getFormat())})
		require.Equal(t, row.isBoosted, own.pacer.getBoost() > 1, "%+v", row)
	}
}

func TestOnlySmallForwardsOnBusyProcessorsAreReported(t *testing.T) {
	for _, row := range []struct {
		utilization float64
		count       int
		isReported  bool
	}{{busyUtilization, minForwardUnits - 1, true}, {busyUtilization, minForwardUnits, false}, {idleUtilization, 1, false}} {
		n := newRegionalNetwork(t)
		n.setUtilization(row.utilization)
		n.submitTransfers(3, row.count)
		require.Equal(t, row.isReported, n.planes[3].GetStatus().HasSmallForwards, "%+v", row)
	}
}
