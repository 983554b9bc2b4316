package snapshot

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestSnapshotLoadsIfEachOfferTakesFourSeconds(t *testing.T) {
	from := newCompleteSource(t, shortHistory, 0)
	synctest.Test(t, func(t *testing.T) {
		loadSnapshot := func(offerDelay time.Duration) error {
			return newReceiver(t, 0).synchronize(t, from, modifyReplies(func(*wire.SnapshotOffer) { time.Sleep(offerDelay) }))
		}
		require.NoError(t, loadSnapshot(2*time.Second))
		err := loadSnapshot(4 * time.Second)
		knownissue.ExpectFailure(t, "every query times out", func(t require.TestingT) {
			require.NoError(t, err, "every query times out")
		})
	})
}
