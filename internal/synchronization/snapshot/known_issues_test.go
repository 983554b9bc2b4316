package snapshot

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

func TestIdleLeasesLeaveAStateForANewRequester(t *testing.T) {
	from, now := newSource(t, shortHistory, 0), time.Now()
	retained := newRetention(from.Chain)
	defer retained.releaseExpired(now.Add(2 * maxViewLifetime))
	for height := uint64(1); height <= maxRetainedViews+1; height++ {
		require.NoError(t, from.generator.ExtendTo(t.Context(), height))
		now = now.Add(time.Hour)
		for peer := uint64(1); peer <= height; peer++ {
			retained.setLease(protocol.PublicKey{byte(peer)}, peer, now)
		}
		retained.releaseExpired(now)
		retained.retainHead(now)
	}
	knownissue.ExpectFailure(t, "every slot is taken", func(t require.TestingT) {
		require.NotNil(t, retained.findView(maxRetainedViews+1), "every slot is taken")
	})
}
