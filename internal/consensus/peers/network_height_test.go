package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

func TestOnlyPeersThatConfirmTheHeadHideTheHeightOfASeed(t *testing.T) {
	const validatorIndex, followerIndex, seedIndex, seedHeight = 1, 5, 6, 373
	for name, test := range map[string]struct {
		selfIndex, otherIndex int
		otherStatus           wire.Status
		hasLease              bool
		expectedHeight        uint64
	}{
		"lagging follower":             {selfIndex: 4, otherIndex: followerIndex, expectedHeight: seedHeight},
		"stopped validator":            {selfIndex: 4, otherIndex: validatorIndex, expectedHeight: seedHeight},
		"voting validator":             {selfIndex: 4, otherIndex: validatorIndex, otherStatus: wire.Status{ProposeFrom: 1, ProposeUntil: NoProposeLimit}, expectedHeight: 10},
		"current follower":             {selfIndex: 4, otherIndex: followerIndex, hasLease: true, expectedHeight: 10},
		"follower of a validator":      {selfIndex: 0, otherIndex: followerIndex, expectedHeight: seedHeight},
		"validators that are starting": {selfIndex: 0, otherIndex: validatorIndex, expectedHeight: 10},
	} {
		n := newProbedNode(t, test.selfIndex, 5, seedIndex, test.otherIndex)
		versions := []protocol.VersionDigest{{}}
		test.otherStatus.Versions = versions
		n.table.HandleStatus(n.now, n.getPeer(test.otherIndex), test.otherStatus)
		n.table.HandleStatus(n.now, n.getPeer(seedIndex), wire.Status{Height: seedHeight, Versions: versions})
		if test.hasLease {
			n.HandleLease(n.now, n.getPeer(test.otherIndex), wire.Lease{Nonce: n.sendProbe(), Height: 10, DurationMs: 5000})
		}
		n.table.Advance(n.now, false, 0)
		require.Equal(t, test.expectedHeight, n.table.NetworkHeight(), name)
	}
}

func TestPeerWithoutAStatusHidesTheHeightOfASeedOnlyBriefly(t *testing.T) {
	const silentIndex, seedIndex, seedHeight = 5, 6, 373
	n := newProbedNode(t, 4, 5, seedIndex, silentIndex)
	n.table.HandleSession(n.getPeer(silentIndex).Key(), true)
	n.table.HandleStatus(n.now, n.getPeer(seedIndex), wire.Status{Height: seedHeight, Versions: []protocol.VersionDigest{{}}})
	n.table.Advance(n.now, false, 0)
	require.EqualValues(t, 10, n.table.NetworkHeight())
	n.table.Advance(n.now+firstStatusTimeout, false, 0)
	require.EqualValues(t, seedHeight, n.table.NetworkHeight())
}

func TestStalledSeedHidesTheHeightOfAnotherOnlyBriefly(t *testing.T) {
	const seedIndex, seedHeight = 6, 373
	versions := []protocol.VersionDigest{{}}
	for name, stalledIndex := range map[string]int{"validator": 1, "follower": 5} {
		n := newProbedNode(t, 4, 5, seedIndex, stalledIndex)
		n.table.HandleStatus(n.now, n.getPeer(stalledIndex), wire.Status{Height: 11, ProposeFrom: 1, ProposeUntil: NoProposeLimit, Versions: versions})
		n.commitHeight(11)
		n.table.HandleStatus(n.now, n.getPeer(seedIndex), wire.Status{Height: seedHeight, Versions: versions})
		n.table.Advance(n.now+10*time.Second, true, 0)
		require.EqualValues(t, 11, n.table.NetworkHeight(), name)
		n.table.Advance(n.now+15*time.Second, true, 0)
		require.EqualValues(t, seedHeight, n.table.NetworkHeight(), name)
	}
}

func TestValidatorWithoutAConnectedQuorumFollowsMostOfItsPeers(t *testing.T) {
	const aheadIndex, aheadHeight = 1, 373
	for _, test := range []struct {
		peerIndexes    []int
		expectedHeight uint64
	}{{[]int{aheadIndex}, aheadHeight}, {[]int{aheadIndex, 2}, 10}, {[]int{aheadIndex, 2, 3}, 10}} {
		n := newProbedNode(t, 0, 5, test.peerIndexes...)
		n.table.HandleStatus(n.now, n.getPeer(aheadIndex), wire.Status{Height: aheadHeight, Versions: []protocol.VersionDigest{{}}})
		n.table.Advance(n.now+10*time.Second, true, 0)
		require.EqualValues(t, 10, n.table.NetworkHeight())
		n.table.Advance(n.now+15*time.Second, true, 0)
		require.Equal(t, test.expectedHeight, n.table.NetworkHeight(), "peers %v", test.peerIndexes)
	}
}
