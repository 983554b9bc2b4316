package restart

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestAbandonedVoteIsNoDuplicateAfterARestartNearItsHeight(t *testing.T) {
	restartAfterVote := func(height int) string {
		return runWithLostRecord(t, "start overridden head=10", "reply from=(1,2) height=10", fmt.Sprintf("sign vote=%d", height),
			fmt.Sprintf("start head=%d", height-1), fmt.Sprintf("reply from=(1,2) height=%d", height-1), "reply from=3 height=10 vote=40")
	}
	require.NotContains(t, restartAfterVote(37), "duplicate_key")
	output := restartAfterVote(38)
	knownissue.ExpectFailure(t, "the validator stops", func(t require.TestingT) {
		require.NotContains(t, output, "duplicate_key", "the validator stops")
	})
}

// An earlier build stored no cleared fence for a lost record. After its first vote, that record equals one without an override.
func TestAbandonedVoteIsNoDuplicateAfterAnEarlierBuildsOverride(t *testing.T) {
	output := runWithLostRecord(t, "start head=10", "reply from=(1,2,3) height=10", "sign vote=13",
		"start head=13", "reply from=(1,2) height=13", "reply from=3 height=10 vote=40")
	knownissue.ExpectFailure(t, "the validator stops", func(t require.TestingT) {
		require.NotContains(t, output, "duplicate_key", "the validator stops")
	})
}
