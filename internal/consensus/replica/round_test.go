package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
)

func TestRestartedValidatorDefersToRunningOnesBeforeItHasSeenVotes(t *testing.T) {
	const number = 50
	newPeer := func(proposeFrom uint64) *peer {
		return &peer{isConnected: true, status: wire.Status{ProposeFrom: proposeFrom, ProposeUntil: noProposeLimit}}
	}
	restarted, running := newPeer(number+proposeLeadHeights), newPeer(3)
	h := &height{number: number, peers: []*peer{restarted, running}}
	r := &Replica{current: h, self: restarted}

	isLive := r.getLivenessTest(h, 0)
	require.False(t, isLive(0))
	require.True(t, isLive(1))

	// After a restart of the whole network, no validator has an earlier offer.
	running.status = restarted.status
	require.True(t, r.getLivenessTest(h, 0)(0))
}
