package laneplane

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/consensustest"
	"nerova.example/ledger/internal/consensus/dissemination"
	"nerova.example/ledger/internal/network/wire"
)

func TestBatchesStopOnlyDuringALongDownload(t *testing.T) {
	n := consensustest.NewNode(t)
	peer := n.GetPeer("v1")
	var s subscriptions
	// The network commits one height in each second.
	isLagging := func(headHeight, claimedHeight uint64) bool {
		n.Table.HandleStatus(n.Now, peer, wire.Status{Height: claimedHeight, Versions: n.Chain.Registry().Supported()})
		view := n.Table.NewView(headHeight+1, n.Current.Validators())
		s.beginHeight(time.Duration(headHeight)*time.Second, dissemination.Height{Current: view}, time.Second)
		return s.isLagging[peer.Key()]
	}
	require.False(t, isLagging(20, 5))
	require.False(t, isLagging(30, 5), "it has not begun to download")
	require.False(t, isLagging(33, 10), "a fast link would catch up now")
	require.True(t, isLagging(34, 12))
	require.True(t, isLagging(40, 37))
	require.False(t, isLagging(41, 39), "it has arrived")
	require.False(t, isLagging(46, 40), "a brief setback stops nothing")
}
