package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/consensus/peers"
	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// newFaultyCollectorNetwork returns 16 running validators in four regions. Five are
// Byzantine, and at every other height they are both collectors of the first region, unless
// mode is peers.VoteModeAll, which samples the collectors.
func newFaultyCollectorNetwork(t *seededTest, mode peers.VoteMode, faulty behavior) *simulation {
	t.Helper()
	s := newScenario(t, 16, func(p *plan) {
		p.genesisVersion, p.targetVersion, p.isScripted = release.Number, release.Number, true
		p.regions = regionPlan{byKey: []int{0, 1, 2, 4}, isRecorded: true}
	})
	s.options.ForcesCollectors, s.options.RelaysFirstRound = mode == peers.VoteModeAll, mode == peers.VoteModeFirstRound
	s.runTicksUntil(relayWarmUp)
	s.plan.behaviors = []behavior{faulty}
	for _, index := range []int{0, 4, 8, 1, 3} {
		s.hosts[index].isByzantine = true
	}
	return s
}

// From protocol version 6, no proposal intent shows a proposer whose votes its collectors withhold.
func TestFaultyCollectorsOfALargeSetFailNoRound(t *testing.T) {
	t.Parallel()
	for _, selected := range []behavior{unsharedVotes, undeliveredVotes, censoredBundles} {
		runCaseOnSeeds(t, selected.name, func(t *seededTest) {
			s := newFaultyCollectorNetwork(t, peers.VoteModeAll, selected)
			requireBlockEverySecond(t, s, 30)
			require.Positive(t, s.result.Counters["byzantine/"+selected.name])
		})
	}
}

// Each vote that such a collector passes on counts as progress, which postpones the direct votes.
func TestCollectorsThatPassOnSingleVotesFailNoRound(t *testing.T) {
	t.Parallel()
	const voteInterval = 140 * time.Millisecond
	singleVotes := behavior{name: "relay_single_votes", replace: func(p *process, message wire.Message, recipients []protocol.PublicKey) bool {
		bundle, isRelayed := findRelayedBundle(p, message)
		for index, vote := range slices.Collect(bundle.AllVotes) {
			single := wire.Bundle{Height: bundle.Height, Stage: bundle.Stage, Votes: []wire.Signed[protocol.Ballot]{{
				Statement: vote.Ballot, Signatures: []protocol.CertificateSignature{{ValidatorIndex: vote.ValidatorIndex, Signature: vote.Signature}},
			}}}
			if isRelayed {
				p.scheduleEvent(time.Duration(index)*voteInterval, func() { p.simulation.sendMessage(p, single, recipients) })
			}
		}
		return isRelayed
	}}
	for _, mode := range []peers.VoteMode{peers.VoteModeFirstRound, peers.VoteModeAll} {
		runCaseOnSeeds(t, fmt.Sprint("mode_", mode), func(t *seededTest) {
			s := newFaultyCollectorNetwork(t, mode, singleVotes)
			requireBlockEverySecond(t, s, 15)
			require.Positive(t, s.result.Counters["byzantine/"+singleVotes.name])
		})
	}
}

// Byzantine validators show their offers to only some, so the others choose other collectors.
func TestDisagreementOnCollectorsKeepsTheGapBound(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 16, func(p *plan) {
			p.genesisVersion, p.targetVersion, p.isScripted, p.behaviors = release.Number, release.Number, true, []behavior{selectiveOffer, unsharedVotes}
			p.regions = regionPlan{byKey: []int{0, 1, 2, 4}, isRecorded: true}
		})
		s.options.RelaysFirstRound = true
		for _, index := range []int{0, 4, 1, 5, 3} {
			s.makeByzantine(s.hosts[index])
		}
		s.runTicksUntil(relayWarmUp)
		require.LessOrEqual(t, measureLongestGap(s, s.now+20*time.Second), maxBlockGap)
		t.requireNoViolation(s.result)
		countSuspended(t, s)
	})
}

func TestIntervalChangesSwitchCollectorsUnderLoad(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 32, func(p *plan) {
			p.genesisVersion, p.targetVersion, p.isScripted = release.Number, release.Number, true
			p.regions, p.faultsEndAt = newFleetRegionPlan(true, true), loadStartAt+12*time.Second+drainDuration
		})
		load := offerLoad(s, 50)
		for _, intervalMs := range []uint64{100, 1000, 150} {
			s.runTicksUntil(max(s.now, loadStartAt))
			s.enactActions(protocol.UpdateParameters{Parameters: protocol.Parameters{BlockIntervalMs: intervalMs}})
			for s.ledger.system.Parameters.BlockIntervalMs != intervalMs && s.isFaultPhase() {
				s.runTick()
			}
			s.runTicksUntil(s.now + time.Second)
			counts := countMessages(s)
			s.runTicksUntil(s.now + time.Second)
			require.Equal(t, intervalMs < 1000, counts["Bundle"] > 0, "%v at %d ms", counts, intervalMs)
		}
		s.runTicksUntil(s.plan.faultsEndAt - drainDuration + 2*time.Second)
		t.requireNoViolation(s.result)
		require.Zero(t, len(load.pending)+load.refusedCount+s.result.Counters["log/entered a later round"])
		require.Zero(t, load.findLastExcess(2*time.Second), "a payment is late")
	})
}

// A restarted validator chooses the collectors of its first height before it has any session, so the others may
// submit to validators that do not collect. Complaints, unlike votes, cannot be fetched from a third validator.
func TestLargeSetCommitsAlthoughNoCollectorPassesOnComplaints(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newScenario(t, 7, func(p *plan) {
			p.genesisVersion, p.targetVersion, p.isScripted = release.Number, release.Number, true
			p.regions = regionPlan{byKey: []int{0, 2}, isRecorded: true}
		})
		s.options.ForcesCollectors = true
		s.runTicksUntil(relayWarmUp)
		for height := s.ledger.header.Height; s.ledger.header.Height == height; {
			s.runTick()
		}
		s.runTicksUntil(s.now + 400*time.Millisecond)
		pauseProcess(s, s.listNextProposers()[0], time.Hour)
		s.dropsMessage = func(_, _ *host, message wire.Message) bool { return message.Kind() == wire.KindBundle }
		require.LessOrEqual(t, measureLongestGap(s, s.now+2*maxBlockGap), maxBlockGap)
	})
}
