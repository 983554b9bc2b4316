package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/network/wire"
)

func TestRestartedValidatorDefersToRunningOnesBeforeItHasSeenVotes(t *testing.T) {
	const number = 50
	r, _ := newStubReplica(t)
	h := r.newHeight(number, r.current.Validators())
	restarted := wire.Status{ProposeFrom: number + 2, ProposeUntil: peers.NoProposeLimit}
	r.table.HandleStatus(0, h.At(0), restarted)

	isLive := r.getLivenessTest(h, 0)
	require.False(t, isLive(0))
	require.True(t, isLive(1))

	// After a restart of the whole network, no validator has an earlier offer.
	for _, other := range h.peers {
		r.table.HandleStatus(0, other.Peer, restarted)
	}
	require.True(t, r.getLivenessTest(h, 0)(0))
}
