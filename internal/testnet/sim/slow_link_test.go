package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
)

// The first block of the burst takes 8 s on the link of a needed validator, and so does each reply to a pull.
func TestBurstSettlesOverTheSlowLinkOfANeededValidator(t *testing.T) {
	const burstCount, endAt, timePerByte = 6000, 130 * time.Second, 8 * time.Microsecond
	s := newLoadedScenario(t, 4, release.Number, endAt)
	s.runTicksUntil(6 * time.Second)
	s.killHost(s.hosts[3], endAt)
	s.hosts[2].ingressTimePerByte = timePerByte
	s.hosts[2].markImpaired(endAt)
	s.runTicksUntil(10 * time.Second)
	for index := range burstCount {
		require.NoError(t, s.hosts[index%2].process.pool.Add(s.createPayment(1, longValidity), nil))
	}
	s.runTicksUntil(endAt)

	require.Nil(t, s.result.Violation)
	require.Greater(t, len(s.ledger.isExecuted), burstCount)
}
