package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

// Peer 0 runs release 3 and has no link to peer 1, whose build does not report that.
func TestRestartCountsAnUnreportedMissingLinkToRelease3(t *testing.T) {
	canRestart := func(reportedLinks ...uint32) bool {
		status := newEqualOperatorsStatus()
		status.Peers[0].Release, status.Peers[0].CanRelay = 3, false
		status.Peers[1].Release, status.Peers[1].MissingLinks = 4, reportedLinks
		verdict, err := EvaluateRestart(status, nil, nil)
		require.NoError(t, err)
		return verdict.CanRestart
	}

	require.False(t, canRestart(0))
	isApproved := canRestart()
	knownissue.ExpectFailure(t, "the restart leaves no reserve", func(t require.TestingT) {
		require.False(t, isApproved, "the restart leaves no reserve")
	})
}
