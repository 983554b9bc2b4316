package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// The Byzantine validator is otherwise silent, and at every eighth height the prevotes of rounds 0 and 1 are lost.
// That height reaches the leaderless round, which keeps the bound unless a certificate is revealed late.
func TestLateCertificateDoesNotSplitTheLeaderlessRound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const duration, lossPeriod = time.Minute, 8
		silence := behavior{name: "stay_silent", replace: func(p *process, _ wire.Message, _ []protocol.PublicKey) bool {
			return p.simulation.now >= scenarioStart-maxBlockGap
		}}
		// The timing of the Byzantine validator works on about half of the seeds.
		var longestGaps [2][8]time.Duration
		for index, added := range []behavior{{name: "none"}, {name: "reveal_certificate_late", react: revealCertificateLate}} {
			scenario := newLoadedScenario(t, 4, release.Number, scenarioStart+duration, silence, added)
			for offset := range longestGaps[index] {
				s := t.newSimulation(t.seed*uint64(len(longestGaps[index]))+uint64(offset), scenario.plan)
				s.dropsMessage = func(_, _ *host, message wire.Message) bool {
					vote, _ := extractVote(message)
					isLost := vote.Type == protocol.VotePrevote && vote.Round < 2 || message.Kind().WithoutRanges() == wire.KindVotes
					return isLost && s.now >= scenarioStart && s.ledger.header.Height%lossPeriod == 0
				}
				s.runTicksUntil(scenarioStart)
				longestGaps[index][offset] = measureLongestGap(s, scenarioStart+duration)
			}
		}
		require.LessOrEqual(t, slices.Max(longestGaps[0][:]), maxBlockGap)
		requireAtMost(t, slices.Max(longestGaps[1][:]), maxBlockGap, "the gap exceeds the bound")
	})
}
