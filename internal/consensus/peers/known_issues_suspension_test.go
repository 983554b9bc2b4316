package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/testnet/knownissue"
)

func TestSuspensionThatStopsBothClocksVoidsTheProof(t *testing.T) {
	const wallTimeMs, suspensionMs = 1_800_000_000_000, 60_000
	resumeValidator := func(clockStepMs uint64) (remainingTime time.Duration) {
		n := newProbedNode(t, 0, 5, 1, 2, 3)
		n.RecordClocks(n.now, wallTimeMs)
		n.receiveReplies(n.sendProbe(), 10, 1, 2, 3)
		require.Positive(t, n.getRemainingTime(0))
		n.RecordClocks(n.now, wallTimeMs+clockStepMs)
		return n.getRemainingTime(0)
	}

	require.Zero(t, resumeValidator(suspensionMs))
	remainingTime := resumeValidator(0)
	knownissue.ExpectFailure(t, "the old state is current", func(t require.TestingT) {
		require.Zero(t, remainingTime, "the old state is current")
	})
}
