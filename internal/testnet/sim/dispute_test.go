package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/protocol"
)

// With one correct validator of four down, no exclusion outlasts its height, so only subsets commit.
func TestSubsetOmitsOverdraftThatADisputedTransferCaused(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const outage = maxSettlementDelay + 2*maxBlockGap
		s := newScenario(t, 4, func(p *plan) { p.defect, p.faultsEndAt = defectOnFortyPercent, 80*time.Second })
		correct := s.hosts[slices.IndexFunc(s.hosts, func(candidate *host) bool { return !candidate.build.isDefective })]
		s.scheduleAt(s.plan.faultsEndAt-outage, func() {
			s.killHost(correct, outage)
			// The first transfers are disputed and empty the account, so both sides agree that the rest fail.
			for range 20 {
				transfer := protocol.Transfer{To: getAddress(1), Amount: protocol.NewAmount(defectTriggerAmount)}
				s.submitTransaction(s.signOperation(transfer, longValidity, getAccountKeys()[0])).isDisputed = true
			}
		})
		require.Greater(t, runScenario(t, s).Counters["branch/commit_in_round_1"], int(outage/maxBlockGap))
	})
}

func TestDefectiveValidatorIsOfflineWhileAnIsolatedHostHoldsTheCommit(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 4, nil)
		defective, isolated := s.hosts[0], s.hosts[1]
		s.scheduleAt(scenarioStart-maxBlockGap, func() { s.installBuild(defective, s.plan.getTargetBuild().addDefect()) })
		for submitAt := scenarioStart; submitAt < scenarioStart+maxBlockGap; submitAt += time.Second {
			s.scheduleAt(submitAt, func() { s.submitTransaction(s.createDefectTrigger()) })
		}
		isRejected := func(hash protocol.Hash) bool {
			return defective.process != nil && slices.Contains(defective.process.rejectedBlocks, hash)
		}
		dropVotesUntil(s, s.plan.faultsEndAt, func(source, _ *host, vote protocol.Vote) bool {
			return source == isolated && vote.Type == protocol.VotePrecommit && isRejected(vote.BlockHash)
		})
		var onlineCount int
		scheduleWhen(s, func() bool { return isRejected(s.ledger.hashes[s.ledger.header.Height]) }, func() {
			s.cutPower(isolated, 2*maxBlockGap)
			s.scheduleAfter(maxBlockGap, func() {
				onlineCount = len(slices.DeleteFunc(slices.Clone(s.hosts), func(member *host) bool { return member.onlineSince == 0 }))
			})
		})
		runScenario(t, s)
		require.Equal(t, 2, onlineCount)
	})
}
