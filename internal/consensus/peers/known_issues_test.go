package peers

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

func TestLaggingFollowerDoesNotHideTheSeedHeight(t *testing.T) {
	const seedIndex, selfIndex, followerIndex = 0, 4, 5
	n := newProbedNode(t, selfIndex, 5, seedIndex, followerIndex)
	n.table.HandleStatus(n.now, n.getPeer(seedIndex), wire.Status{Height: 373, Release: 5, Versions: []protocol.VersionDigest{{}}})
	knownissue.ExpectFailure(t, "the height of the only seed is ignored", func(t require.TestingT) {
		require.Equal(t, uint64(373), n.table.computeNetworkHeight(true), "the height of the only seed is ignored")
	})
}
