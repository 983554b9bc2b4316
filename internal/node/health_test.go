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
