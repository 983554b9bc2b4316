package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

// Validators 0 and 1 lose their links to validator 3 while it is low. Only validator 2 stays low.
func TestPauseEndsAlthoughHalfOfThePowerMissedARecovery(t *testing.T) {
	runCluster(t, func(c *cluster) {
		recovered := c.validators[3]
		for _, validator := range c.validators[2:] {
			validator.foreignSize.Store(validator.fs.UsedSize() / 8)
		}
		time.Sleep(settlingTime)
		for _, validator := range c.validators[:2] {
			setLink(validator, recovered, false)
		}
		recovered.foreignSize.Store(0)
		time.Sleep(settlingTime)
		reason := c.validators[0].GetStorage().PauseReason

		setLink(c.validators[1], recovered, true)
		time.Sleep(settlingTime)
		require.Empty(c.t, c.validators[0].GetStorage().PauseReason, "one more link must end the pause")
		knownissue.ExpectFailure(c.t, "payments stay paused", func(t require.TestingT) {
			require.Empty(t, reason, "payments stay paused")
		})
	})
}
