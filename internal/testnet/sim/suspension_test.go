package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/network/wire"
)

// countSuspended returns how many validators were ever suspended, and requires that all are Byzantine.
func countSuspended(t *testing.T, s *simulation) int {
	t.Helper()
	isSuspended := map[*host]bool{}
	if record := s.ledger.system.Proposers; record != nil {
		for _, suspension := range record.Suspensions {
			suspended := s.hostsByKey[suspension.Proposer][0]
			require.True(t, suspended.isByzantine, "%s is correct, but suspended from height %d", suspended, suspension.StartHeight)
			isSuspended[suspended] = true
		}
	}
	return len(isSuspended)
}

func TestFaultyProposersAreSuspended(t *testing.T) {
	for _, faulty := range []behavior{abandonedOutline, lateProposal, totalCensorship, proposalForgery, hiddenOffer} {
		t.Run(faulty.name, func(t *testing.T) {
			s := newLoadedScenario(t, 7, 4, 50*time.Second, faulty, withheldShards)
			load := offerLoad(s, 100)
			load.runUntilSettled(t)
			t.Logf("p99 %s", load.computeP99(25*time.Second))
			require.Equal(t, 2, countSuspended(t, s))
			require.Less(t, load.computeP99(25*time.Second), 2*time.Second)
		})
	}
}

func TestFaultyValidatorsSuspendNoCorrectOne(t *testing.T) {
	for _, faulty := range []behavior{partialCensorship, selectiveOffer, outlineForNext, outlineForOthers, {name: "send_to_subset", replace: sendToSubset}} {
		t.Run(faulty.name, func(t *testing.T) {
			s := newLoadedScenario(t, 7, 4, 50*time.Second, faulty, falseReports, withheldShards, wrongCopies)
			hasWithdrawn := map[*host]bool{}
			s.dropsMessage = func(source, _ *host, message wire.Message) bool {
				if status, _ := message.(wire.Status); !source.isByzantine && s.isFaultPhase() && status.ProposeFrom > status.Height+10 {
					hasWithdrawn[source] = true
				}
				return false
			}
			offerLoad(s, 100).runUntilSettled(t)
			require.Positive(t, s.result.Counters["byzantine/"+falseReports.name])
			require.Empty(t, hasWithdrawn, "correct validators withdrew their offers to propose")
			t.Logf("%d faulty validators were suspended", countSuspended(t, s))
		})
	}
}
