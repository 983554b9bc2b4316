package sendqueue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

// The first three peers are validators, and the other two are followers.
func TestTwoCongestedFollowersDoNotStartPacing(t *testing.T) {
	m := newLinkModel(5, fastRate, 100*time.Millisecond, narrowRate)
	m.impairPath = func(index int) (time.Duration, float64) {
		if index < 3 {
			return 0, 0
		}
		return 200 * time.Millisecond, 0.3
	}
	wasPaced := m.runFor(10 * time.Second).wasPaced
	knownissue.ExpectFailure(t, "followers start pacing", func(t require.TestingT) {
		require.False(t, wasPaced, "followers start pacing")
	})
}
