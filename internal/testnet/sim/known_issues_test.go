package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/testnet/knownissue"
	"nerova.example/ledger/protocol"
)

// Failing links lose two prevotes of a bare quorum and their copies, and later messages take the detour of a relay.
func TestRepeatedLinkFailureWithSlowDisksKeepsTheGapBound(t *testing.T) {
	const onlineCount, relayLatency = 7, 150 * time.Millisecond
	s := newScenario(t, 10, func(p *plan) { p.genesisVersion, p.targetVersion, p.isScripted = release.Number, release.Number, true })
	s.runTicksUntil(3 * time.Second)
	for _, target := range s.hosts[onlineCount:] {
		s.killHost(target, time.Minute)
	}
	for _, target := range s.hosts[:onlineCount] {
		s.delaySyncs(target, maxOnlineSyncDelay, time.Minute)
	}
	s.addedLatency = relayLatency
	s.runTicksUntil(15 * time.Second)
	height := s.ledger.header.Height + 2
	s.dropsMessage = func(source, _ *host, message wire.Message) bool {
		vote, _ := extractVote(message)
		_, isCopy := message.(wire.Votes)
		return isCopy || vote.Height == height && vote.Type == protocol.VotePrevote && vote.Round == 0 && source.index < 2
	}
	s.runTicksUntil(25 * time.Second)

	require.Equal(t, 1, s.result.Counters["branch/empty_leaderless_block"])
	knownissue.ExpectFailure(t, "block_gap", func(t require.TestingT) {
		require.Nil(t, s.result.Violation)
	})
}
