package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestPaymentsPauseAtAValidatorWithASingleLink(t *testing.T) {
	pauses := listPauses(t, [2]int{0, 2}, [2]int{0, 3})
	require.NotContains(t, pauses[2:], false, "validators 1 to 3")
	knownissue.ExpectFailure(t, "payments are admitted", func(t require.TestingT) {
		require.NotContains(t, pauses, false, "payments are admitted")
	})
}

// Validators 0 and 1 lose their links to validator 3 while it is low. Only validator 2 stays low.
func TestPauseEndsAlthoughHalfOfThePowerMissedARecovery(t *testing.T) {
	runCluster(t, func(c *cluster) {
		for _, validator := range c.validators[2:] {
			validator.foreignSize.Store(validator.fs.UsedSize() / 8)
		}
		time.Sleep(settlingTime)
		for _, validator := range c.validators[:2] {
			setLink(validator, c.validators[3], false)
		}
		c.validators[3].foreignSize.Store(0)
		time.Sleep(settlingTime)
		knownissue.ExpectFailure(c.t, "payments stay paused", func(t require.TestingT) {
			require.Empty(t, c.validators[0].GetStorage().PauseReason, "payments stay paused")
		})
	})
}
