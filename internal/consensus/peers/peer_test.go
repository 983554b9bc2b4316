package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

func TestFollowerRelaysOnlyToSeedsThatAreCurrent(t *testing.T) {
	n := newProbedNode(t, 4, 5, 1, 5)
	validator, follower, versions := n.getPeer(1), n.getPeer(5), []protocol.VersionDigest{{}}
	n.table.HandleStatus(n.now, validator, wire.Status{Height: 10, ProposeFrom: 1, ProposeUntil: NoProposeLimit, Versions: versions})
	n.table.HandleStatus(n.now, follower, wire.Status{Height: 11, Versions: versions})
	n.commitHeight(11)
	n.table.Advance(n.now, true, 0)
	requireUpstream := func(expected *Peer) {
		t.Helper()
		upstream := n.table.ListUpstreamPeers()
		require.Len(t, upstream, 1)
		require.Equal(t, expected.Key(), upstream[0].Key())
	}
	requireUpstream(validator)

	lease := wire.Lease{Nonce: n.sendProbe(), Height: 11, DurationMs: 5000}
	n.HandleLease(n.now, follower, lease)
	requireUpstream(follower)
	n.HandleLease(n.now, validator, lease)
	requireUpstream(validator)
}

func TestSilentValidatorStopsBeingLiveDuringAHalt(t *testing.T) {
	n := newProbedNode(t, 0, 5, 1, 2)
	silent, responsive := n.getPeer(1), n.getPeer(2)
	for _, peer := range []*Peer{silent, responsive} {
		n.table.RecordVote(n.table.RecordMessage(n.now, peer.Key()), protocol.Ballot{Height: 10, Type: protocol.VotePrecommit})
		n.table.HandleStatus(n.now, peer, wire.Status{Height: 10, ProposeFrom: 1, ProposeUntil: NoProposeLimit})
	}
	listLiveKeys := func(delay time.Duration) (keys []protocol.PublicKey) {
		n.table.RecordMessage(n.now+delay, responsive.Key())
		n.table.Advance(n.now+delay, true, 0)
		for _, peer := range n.table.DescribePeers() {
			if peer.IsLive {
				keys = append(keys, peer.PublicKey)
			}
		}
		return keys
	}
	require.Len(t, listLiveKeys(10*time.Second), 2)
	require.Equal(t, []protocol.PublicKey{responsive.Key()}, listLiveKeys(15*time.Second))
}
