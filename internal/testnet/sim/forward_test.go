package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

func TestBurstAtOneIdleNodeEntersOneBlock(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		// Without a credit, a node of 16 may forward an eighth of a block.
		const burstCount, burstAt = 8000, 40 * time.Second
		s := newScenario(t, 16, nil)
		var isSubmitted bool
		var maxBlockCount uint32
		s.dropsMessage = func(_, _ *host, message wire.Message) bool {
			if outline, isOutline := message.(wire.Outline); isOutline && s.now > burstAt {
				maxBlockCount = max(maxBlockCount, outline.TransactionCount)
				for index := 0; index < burstCount && !isSubmitted; index++ {
					requireNoError(s.hosts[0].process.pool.Add(s.createPayment(1, longValidity), nil))
				}
				isSubmitted = true
			}
			return false
		}
		runScenario(t, s)
		require.GreaterOrEqual(t, int(maxBlockCount), burstCount)
	})
}

func TestLaggingNodeForwardsBeforeTheCutoff(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const startAt, endAt = 35 * time.Second, 95 * time.Second
		s := newScenario(t, 16, func(p *plan) { p.faultsEndAt = endAt })
		lagging := s.hosts[0]
		var ids []protocol.TransactionID
		for submitAt := startAt; submitAt < endAt; submitAt += 50 * time.Millisecond {
			s.scheduleAt(submitAt, func() {
				if lagging.process == nil {
					return // It is being upgraded.
				}
				payment := s.createPayment(1, longValidity)
				ids = append(ids, payment.ID())
				requireNoError(lagging.process.pool.Add(payment, nil))
			})
		}
		forwardCounts := map[protocol.TransactionID]int{}
		s.dropsMessage = func(source, _ *host, message wire.Message) bool {
			// Every fourth commit takes 1.2 s, and so ends after the next cutoff.
			if vote, _ := extractVote(message); source == lagging && vote.Type == protocol.VotePrecommit && vote.Height%4 == 0 && s.now > lagging.workStalledUntil+time.Second {
				lagging.workStalledUntil = s.now + 1200*time.Millisecond
			}
			forward, _ := message.(wire.Forward)
			for _, transaction := range forward.Transactions {
				forwardCounts[transaction.ID()]++
			}
			return false
		}
		runScenario(t, s)
		submittedCount := len(ids)
		repeated := slices.DeleteFunc(ids, func(id protocol.TransactionID) bool { return forwardCounts[id] <= 1 })
		t.Logf("%d of %d transactions were forwarded again", len(repeated), submittedCount)
		requireLess(t, len(repeated), submittedCount/50, "too many transactions are forwarded again")
	})
}
