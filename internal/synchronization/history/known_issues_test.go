package history

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/platform/vfs"
	"nerova.example/ledger/internal/platform/vfs/memfs"
	"nerova.example/ledger/internal/storage/blocklog"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

// The capacity of the file system is the quota, and ListVolumes is what df shows.
func TestPaymentsPauseBeforeAHiddenQuotaIsExhausted(t *testing.T) {
	runCluster(t, func(c *cluster) {
		const remainingQuotaSize = 4096
		fs := memfs.New()
		log, err := blocklog.Open(fs, "/blocks", blocklog.Options{})
		require.NoError(t, err)
		defer log.Close()
		fs.SetCapacity(fs.UsedSize() + remainingQuotaSize)
		retainer, err := NewRetainer(Config{
			Log: log, GetValidators: func() *protocol.ValidatorSet { return c.set }, Logger: slog.New(slog.DiscardHandler),
			ListVolumes: func() ([]vfs.Volume, error) { return []vfs.Volume{{TotalSize: 1 << 40, AvailableSize: 1 << 40}}, nil },
		})
		require.NoError(t, err)

		reason := retainer.ReservePayment(2 * remainingQuotaSize)
		knownissue.ExpectFailure(t, "admitted a payment that exceeds the quota", func(t require.TestingT) {
			require.NotEmpty(t, reason, "admitted a payment that exceeds the quota")
		})
	})
}
