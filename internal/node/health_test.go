package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/replica"
	"nerova.example/ledger/internal/nodeinfo"
)

func TestHealthIsDegradedAfterAStartBehindACertificateAndWhenCutOff(t *testing.T) {
	monitor, now := &healthMonitor{decidedHeight: 5}, time.Minute
	requireHealth := func(expectedReason string, isForwardingUncertain bool) {
		t.Helper()
		health := monitor.computeHealth(now)
		require.Regexp(t, expectedReason, health.DegradedReason)
		require.Equal(t, isForwardingUncertain, health.IsForwardingUncertain)
	}
	monitor.recordAvailability(now, replica.Availability{Mode: nodeinfo.ModeVoting, CertifiedHeight: 5})
	requireHealth("just started", true)
	now += warmUpDuration
	monitor.recordDecision(6)
	requireHealth("^$", false)

	monitor.recordAvailability(now, replica.Availability{Mode: nodeinfo.ModeVoting, CertifiedHeight: 7})
	now += maxReceiptDelay
	requireHealth("^$", false)
	now += time.Millisecond
	requireHealth("already certified", false)
	monitor.recordDecision(7)
	requireHealth("^$", false)

	monitor.recordAvailability(now, replica.Availability{Mode: nodeinfo.ModeVoting, CertifiedHeight: 7, IsCutOff: true})
	requireHealth("most validators are silent", true)
	monitor.recordAvailability(now, replica.Availability{Mode: nodeinfo.ModeVoting, CertifiedHeight: 7})
	requireHealth("^$", false)
}

func TestHealthIsDegradedBehindShortBlocks(t *testing.T) {
	const blockInterval = 90 * time.Millisecond
	for lag, isDegraded := range map[uint64]bool{1: false, 2: false, 3: true, 50: true} {
		monitor, now := &healthMonitor{isStarted: true}, time.Minute
		for height := uint64(1); height <= 100; height++ {
			monitor.recordAvailability(now, replica.Availability{Mode: nodeinfo.ModeVoting, CertifiedHeight: height})
			monitor.recordDecision(height - min(height, lag))
			now += blockInterval
		}
		require.Equal(t, isDegraded, monitor.computeHealth(now).DegradedReason != "", "lag %d", lag)
		require.LessOrEqual(t, len(monitor.undecided), 4)
	}
}
