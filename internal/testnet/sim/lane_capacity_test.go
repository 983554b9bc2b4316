package sim

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/lanes"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

func TestRoundAfterAFailedOneKeepsItsExecutedPrefix(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newLoadedScenario(t, 4, release.Number, 4*time.Second)
		s.executionCount, s.countingRegistries = new(atomic.Int64), map[build]*rules.Registry{}
		var failed wire.Prefix
		var repeatedCount int
		s.observeSend = func(_ *host, message wire.Message) {
			switch message := message.(type) {
			case wire.Prefix:
				if failed.Height == 0 || failed.Height == message.Height {
					failed = message
				}
			case wire.Outline:
				if message.Height == failed.Height && message.Round > 0 && lanes.HasPrefix(message.Ranges, failed.Ranges) {
					repeatedCount++
				}
			}
		}
		s.dropsMessage = func(_, _ *host, message wire.Message) bool {
			vote, _ := extractVote(message)
			return failed.Height > 0 && s.ledger.header.Height < failed.Height &&
				(message.Kind().WithoutRanges() == wire.KindVotes || vote.Type == protocol.VotePrevote && vote.Round == 0)
		}
		load := offerLoad(s, 2000)
		load.runUntilSettled(t)
		require.Positive(t, repeatedCount, "no later round begins with the prefix")
		executionCount := float64(s.executionCount.Load()) / float64(len(s.hosts))
		require.Less(t, executionCount, float64(len(load.settled)+1000), "the prefix is executed again")
	})
}
