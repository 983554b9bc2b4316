package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

// Validators 2 and 3 are low. The links form the path 2-0-1-3, so no validator observes both.
func TestPaymentsPauseAlthoughNoValidatorObservesEnoughLowDisks(t *testing.T) {
	runCluster(t, func(c *cluster) {
		for _, link := range [][2]int{{0, 3}, {1, 2}, {2, 3}} {
			setLink(c.validators[link[0]], c.validators[link[1]], false)
		}
		for _, validator := range c.validators[2:] {
			validator.foreignSize.Store(validator.fs.UsedSize() / 8)
		}
		time.Sleep(settlingTime)
		reason := c.validators[0].GetStorage().PauseReason

		setLink(c.validators[2], c.validators[3], true)
		time.Sleep(settlingTime)
		require.NotEmpty(c.t, c.validators[0].GetStorage().PauseReason, "one more link must pause payments")
		knownissue.ExpectFailure(c.t, "payments are admitted", func(t require.TestingT) {
			require.NotEmpty(t, reason, "payments are admitted")
		})
	})
}
