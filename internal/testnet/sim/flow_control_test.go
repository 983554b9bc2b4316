package sim

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/sigverify"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/protocol"
)

// Version 3 suspends no proposer, so only the limits protect these networks.
func TestFaultyProposersDoNotShrinkTheBlocksOfOthers(t *testing.T) {
	t.Parallel()
	// Only a round that fails after its proposal reaches the capacity estimator.
	withheldBlock := behavior{name: "withhold_block", replace: withholdData}
	for _, faulty := range []behavior{abandonedOutline, withheldBlock} {
		runCaseOnSeeds(t, faulty.name, func(t *seededTest) {
			load := offerLoad(newLoadedScenario(t, 7, 3, 30*time.Second, faulty), 2000)
			load.requireSettlement(t, 2*maxBlockGap)
		})
	}
}

// newFlood forwards floodCount of the same payments to each next proposer, ahead of the correct senders.
func newFlood(name string, validity time.Duration) behavior {
	const floodCount = 40_000
	var flood sigverify.HintedList
	return behavior{name: name, react: func(p *process, _ *host, message wire.Message) bool {
		s := p.simulation
		outline, isOutline := message.(wire.Outline)
		if !isOutline || s.now < loadStartAt || s.now > s.plan.faultsEndAt-drainDuration {
			return false
		}
		for len(flood) < floodCount {
			flood = append(flood, sigverify.Hinted{Transaction: s.createPayment(1, validity)})
		}
		validators := s.ledger.getValidators(outline.Height + 1)
		index, _ := s.getElection().NewRanking(validators, outline.Height+1, 0).FindFirst(func(int) bool { return true })
		for part := range slices.Chunk(flood, floodCount/4) {
			s.sendMessage(p, wire.Forward{Height: outline.Height + 1, Transactions: part}, []protocol.PublicKey{validators.At(index).PublicKey})
		}
		return true
	}}
}

func TestFloodOfOneForwarderDelaysNoOther(t *testing.T) {
	t.Parallel()
	for name, validity := range map[string]time.Duration{"expired": -time.Minute, "not_yet_valid": time.Hour} {
		runCaseOnSeeds(t, name, func(t *seededTest) {
			load := offerLoad(newLoadedScenario(t, 7, 3, 7*time.Second, newFlood(name, validity)), 3000)
			load.entryHosts = load.entryHosts[:1]
			load.requireSettlement(t, 1700*time.Millisecond)
		})
	}
}

func TestFloodOfMoreThanABlockDisplacesNoPayment(t *testing.T) {
	t.Parallel()
	for _, ratePerSecond := range []int{2000, 3000} {
		runCaseOnSeeds(t, strconv.Itoa(ratePerSecond), func(t *seededTest) {
			s := newLoadedScenario(t, 7, 3, 7*time.Second, newFlood("not_yet_valid", time.Hour))
			// Slow execution keeps the capacity below the flood.
			s.plan.workTimePerTransaction = 25 * time.Microsecond
			load := offerLoad(s, ratePerSecond)
			load.entryHosts = load.entryHosts[:1]
			load.requireSettlement(t, 1700*time.Millisecond)
		})
	}
}

func (l *offeredLoad) requireSettlement(t *seededTest, maxP99 time.Duration) {
	t.Helper()
	l.runUntilSettled(t)
	t.Logf("p99 %s, %d refused", l.computeP99(0), l.refusedCount)
	require.Zero(t, l.refusedCount)
	requireLess(t, l.computeP99(0), maxP99, "p99 exceeds the limit")
}

// Each of the transactions has 76 kB, is validly signed and passes the admission policy.
func TestLargeTransactionsDelayNoPayment(t *testing.T) {
	t.Parallel()
	action := protocol.SetParameters{Parameters: protocol.Parameters{NetworkName: strings.Repeat("a", 255)}}
	proposal := protocol.Propose{Actions: slices.Repeat([]protocol.Action{action}, 256)}
	for name, isFollowerBatch := range map[string]bool{"as_follower": true, "to_proposers": false} {
		runCaseOnSeeds(t, name, func(t *seededTest) {
			flood := behavior{name: name, react: func(p *process, _ *host, message wire.Message) bool {
				if outline, _ := message.(wire.Outline); outline.Height == 8 {
					for range 8 {
						var batch wire.Forward
						if !isFollowerBatch {
							batch.Height = outline.Height + 1
						}
						for range 25 {
							batch.Transactions = append(batch.Transactions, sigverify.Hinted{Transaction: p.simulation.signOperation(proposal, longValidity, p.host.key)})
						}
						p.simulation.sendMessage(p, batch, p.simulation.listKeys())
					}
				}
				return false
			}}
			s := newLoadedScenario(t, 7, 4, 15*time.Second, flood)
			load := offerLoad(s, 100)
			load.requireSettlement(t, 3*time.Second)
		})
	}
}

func TestSlowQuorumKeepsItsThroughput(t *testing.T) {
	runOnSeeds(t, keepVersion(func(t *seededTest) {
		const duration = 30 * time.Second
		s := newLoadedScenario(t, 4, 4, duration)
		s.scheduleAt(loadStartAt, func() {
			s.killHost(s.hosts[3], s.plan.faultsEndAt-s.now)
			s.addLatency(400*time.Millisecond, duration)
		})
		load := offerLoad(s, 3000)
		load.requireSettlement(t, 6*time.Second)
	}))
}

func TestWronglySignedCopiesDelayNoOriginal(t *testing.T) {
	runOnSeeds(t, keepVersion(func(t *seededTest) {
		s := newLoadedScenario(t, 4, 3, 30*time.Second, totalCensorship, wrongCopies)
		load := offerLoad(s, 100)
		// A node also sends early copies to the next proposer, so a second forward is no proof of an omission.
		forwardedIDs := map[hostHeight][]protocol.TransactionID{}
		s.dropsMessage = func(source, destination *host, message wire.Message) bool {
			if batch, _ := message.(wire.Forward); !source.isByzantine && !destination.isByzantine && !batch.IsLast && s.now > loadStartAt && s.now < s.plan.faultsEndAt-maxBlockGap {
				for _, transaction := range batch.Transactions {
					key := hostHeight{destination, batch.Height}
					forwardedIDs[key] = append(forwardedIDs[key], transaction.ID())
				}
			}
			return false
		}
		checkedCount := 0
		s.observeBlock = func(round uint32) {
			validators := s.ledger.getValidators(s.ledger.header.Height)
			for _, destination := range s.hosts {
				// If round 0 fails, every correct recipient is checked, because the wrongly signed copies may be the cause.
				if index, _ := validators.FindIndex(destination.key.PublicKey()); round == 0 && index != int(s.ledger.header.ProposerIndex) {
					continue
				}
				for _, id := range forwardedIDs[hostHeight{destination, s.ledger.header.Height}] {
					checkedCount++
					isExpired := id.ExpiryMs() <= s.ledger.header.TimeMs
					require.True(t, s.ledger.isExecuted[id] || isExpired, "a correct proposer left out a transaction of height %d", s.ledger.header.Height)
				}
			}
		}
		load.runUntilSettled(t)
		require.Greater(t, checkedCount, len(load.settled)/2)
		require.Positive(t, s.result.Counters["byzantine/"+wrongCopies.name])
	}))
}

func TestBacklogOfAnOutageSettlesWithoutRefusals(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const outageHeight, outage = 9, 20 * time.Second
		s := newLoadedScenario(t, 13, 4, 36*time.Second)
		// Four validators stay down, and a fifth one's pause removes the quorum in the middle of a round.
		s.scheduleAt(loadStartAt-time.Second, func() {
			for _, target := range s.hosts[9:] {
				s.killHost(target, s.plan.faultsEndAt-s.now)
			}
		})
		var outageEndAt time.Duration
		s.dropsMessage = func(_, _ *host, message wire.Message) bool {
			if outline, _ := message.(wire.Outline); outline.Height == outageHeight && outageEndAt == 0 {
				outageEndAt = s.now + outage
				require.True(t, pauseProcess(s, s.hosts[8], outage))
			}
			return false
		}
		load := offerLoad(s, 3000)
		load.entryHosts = slices.DeleteFunc(load.entryHosts, func(entry *host) bool { return entry.index > 8 })
		load.runUntilSettled(t)
		recoveryDuration := load.findLastExcess(2*time.Second) - outageEndAt
		t.Logf("latency is below 2 s after %s, %d refused", recoveryDuration, load.refusedCount)
		require.Zero(t, load.refusedCount)
		require.Less(t, recoveryDuration, 8*time.Second)
	})
}
