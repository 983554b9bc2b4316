package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/consensus/replica"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
)

func TestHealthIsDegradedAfterAStartBehindACertificateAndWhenCutOff(t *testing.T) {
	system := apitest.NewNetwork(t, 4).AddNode().GetSystem()
	monitor, now := newHealthMonitor(system.Validators.At(0).PublicKey, 5), time.Minute
	requireHealth := func(expectedReason string, isForwardingUncertain bool) {
		t.Helper()
		health := monitor.computeHealth(now, system)
		require.Regexp(t, expectedReason, health.DegradedReason)
		require.Equal(t, isForwardingUncertain, health.IsForwardingUncertain)
	}
	monitor.recordAvailability(now, replica.Availability{Mode: nodeinfo.ModeVoting, CertifiedHeight: 5})
	requireHealth("just started", true)
	now += warmUpDuration
	monitor.recordDecision(now, 6)
	requireHealth("^$", false)

	monitor.recordAvailability(now, replica.Availability{Mode: nodeinfo.ModeVoting, CertifiedHeight: 7})
	now += maxReceiptDelay
	requireHealth("^$", false)
	now += time.Millisecond
	requireHealth("already certified", false)
	monitor.recordDecision(now, 7)
	now += time.Second + maxBlockDelay
	requireHealth("^$", false)

	now += time.Millisecond
	monitor.recordMessage(now, system.Validators.At(1).PublicKey)
	requireHealth("most validators are silent", true)
	monitor.recordMessage(now, system.Validators.At(2).PublicKey)
	requireHealth("^$", false)
}

func TestValidatorOfALargeSetIsCutOffOnlyIfItHearsNobody(t *testing.T) {
	validators := apitest.NewNetwork(t, peers.MaxDirectCount+1).AddNode().GetSystem().Validators
	monitor := newHealthMonitor(validators.At(0).PublicKey, 5)
	monitor.recordMessage(time.Minute, validators.At(1).PublicKey)
	require.False(t, monitor.isCutOff(time.Minute, validators))
	require.True(t, monitor.isCutOff(time.Minute+peerSilenceTimeout, validators))
}
