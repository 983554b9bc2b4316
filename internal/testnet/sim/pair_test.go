package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/release"
	"nerova.example/ledger/internal/network/transport"
	"nerova.example/ledger/internal/network/wire"
	"nerova.example/ledger/internal/nodeinfo"
	"nerova.example/ledger/internal/storage/signer"
	"nerova.example/ledger/protocol"
)

// pairWarmUp is the time by which every standby follows.
const pairWarmUp = 10 * time.Second

// newPairScenario returns four validators in five regions, of which the first pairCount have a standby.
func newPairScenario(t *seededTest, pairCount int, editPlan func(*plan)) *simulation {
	s := newScenario(t, 4, func(p *plan) {
		p.isScripted, p.genesisVersion, p.targetVersion, p.minRelease = true, release.Number, release.Number, release.Number
		p.faultsEndAt = time.Hour
		if editPlan != nil {
			editPlan(p)
		}
	})
	s.options.HasRemoteKeys = true
	for _, primary := range s.hosts[:pairCount] {
		primary.build.release, primary.build.newestVersion = release.Number, s.plan.genesisVersion
		s.addStandby(primary)
	}
	runPairs(t, s, pairWarmUp)
	return s
}

// runPairs applies every check of safety. Those of liveness count hosts, so each test of pairs has its own.
func runPairs(t *seededTest, s *simulation, duration time.Duration) {
	for endAt := s.now + duration; s.now < endAt && s.result.Violation == nil; {
		s.startStoppedHosts()
		s.maintainLinks()
		s.resubmitTransactions()
		s.checkFreshness()
		s.runUntil(s.now + tickInterval)
	}
	t.requireNoViolation(s.result)
}

func schedulePayments(s *simulation, duration time.Duration) {
	for delay := time.Duration(0); delay < duration; delay += 50 * time.Millisecond {
		s.scheduleAfter(delay, func() { s.submitTransaction(s.createPayment(1, longValidity)) })
	}
}

// countMissedHeights returns at how many committed heights after startHeight, except the last, the key of voter signed no precommit.
func countMissedHeights(s *simulation, voter *host, startHeight uint64) (missedCount int) {
	for height := startHeight + 1; height < s.ledger.header.Height; height++ {
		if !slices.ContainsFunc(s.votes.ballots[voterHeight{voter, height}], func(sent sentBallot) bool { return sent.Type == protocol.VotePrecommit }) {
			missedCount++
		}
	}
	return missedCount
}

// requireHealthyPair requires that one node votes, and that the other is a current standby.
func requireHealthyPair(t *seededTest, s *simulation, shared *pair) {
	active := shared.findActiveHost()
	for target, expected := range map[*host]nodeinfo.Mode{active: nodeinfo.ModeVoting, shared.getPartner(active): nodeinfo.ModeStandby} {
		require.Equal(t, expected, target.process.availability.Mode, "%s: %s", target, target.process.availability.Reason)
		require.True(t, target.process.isCurrent(), "%s", target)
	}
	require.Equal(t, nodeinfo.PartnerReady, active.process.supervisor.DescribePair().Partner.State)
	require.GreaterOrEqual(t, shared.signedHeight+1, s.ledger.header.Height)
}

func countRoleChanges(s *simulation) int { return s.result.Counters["branch/standby_role_changed"] }

func TestPromotionOfEveryValidatorMissesNoVoteAndRefusesNoClient(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newPairScenario(t, 4, nil)
		startHeight := s.ledger.header.Height
		s.observeBlock = func(round uint32) { require.Zero(t, round, "round of height %d", s.ledger.header.Height) }
		schedulePayments(s, 28*time.Second)
		for _, primary := range s.hosts[:4] {
			successor, isPromoted := primary.pair.getPartner(primary.pair.findActiveHost()), false
			promoteHost(s, successor, func(err error) { isPromoted = err == nil })
			for range 8 * time.Second / tickInterval {
				runPairs(t, s, tickInterval)
				for _, target := range s.hosts {
					require.True(t, target.process.isCurrent(), "%s at %s: %s", target, s.now, target.process.availability.Reason)
				}
			}
			require.True(t, isPromoted)
			require.Same(t, successor, primary.pair.findActiveHost())
		}
		runPairs(t, s, 2*time.Second)
		for _, primary := range s.hosts[:4] {
			requireHealthyPair(t, s, primary.pair)
			require.Zero(t, countMissedHeights(s, primary, startHeight), "%s", primary)
		}
		require.Empty(t, s.workload.pending)
	})
}

func TestStandbyTakesOverOnce(t *testing.T) {
	t.Parallel()
	const outage = 12 * time.Second
	for _, c := range []struct {
		name           string
		maxMissedCount int
		inject         func(s *simulation, active *host)
	}{
		{"shutdown", 1, func(_ *simulation, active *host) { active.process.drain() }},
		{"kill", 2, func(s *simulation, active *host) { s.killHost(active, outage) }},
		{"power_loss", 3, func(s *simulation, active *host) { s.cutPower(active, outage) }},
		{"pause", 3, func(s *simulation, active *host) { pauseProcess(s, active, outage) }},
		{"no_signer", 3, func(s *simulation, active *host) { cutOffSigner(s, active, 100, outage) }},
		{"no_network", 5, func(s *simulation, active *host) { s.isolateHosts(outage, active) }},
	} {
		runCaseOnSeeds(t, c.name, func(t *seededTest) {
			s := newPairScenario(t, 1, nil)
			shared := s.hosts[0].pair
			runPairs(t, s, s.getStream("fault_time").drawDuration(0, 4*time.Second))
			startHeight, active := s.ledger.header.Height, shared.findActiveHost()
			schedulePayments(s, outage)
			c.inject(s, active)
			runPairs(t, s, outage+8*time.Second)
			require.NotSame(t, active, shared.findActiveHost())
			require.Equal(t, uint64(2), shared.service.GetState().Epoch)
			require.LessOrEqual(t, countMissedHeights(s, s.hosts[0], startHeight), c.maxMissedCount)
			requireHealthyPair(t, s, shared)
			require.Empty(t, s.workload.pending)
		})
	}
}

func TestRolesStayWhileNoSwitchWouldHelp(t *testing.T) {
	t.Parallel()
	const outage = 30 * time.Second
	for name, inject := range map[string]func(s *simulation, shared *pair){
		"halt":         func(s *simulation, _ *pair) { s.cutPower(s.hosts[1], outage); s.cutPower(s.hosts[2], outage) },
		"both_cut_off": func(s *simulation, shared *pair) { s.isolateHosts(outage, shared.hosts[:]...) },
		"slow_network": func(s *simulation, _ *pair) { s.addLatency(200*time.Millisecond, outage) },
	} {
		runCaseOnSeeds(t, name, func(t *seededTest) {
			s := newPairScenario(t, 1, nil)
			changeCount := countRoleChanges(s)
			inject(s, s.hosts[0].pair)
			runPairs(t, s, outage)
			require.Equal(t, changeCount, countRoleChanges(s))
			runPairs(t, s, 15*time.Second)
			requireHealthyPair(t, s, s.hosts[0].pair)
		})
	}
}

// The replaced node reaches neither the signer nor its partner, so it still counts as active when a delayed Hello arrives.
func TestReplacedNodeAnswersNoHandshake(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newPairScenario(t, 1, nil)
		shared := s.hosts[0].pair
		replaced := shared.findActiveHost()
		cutOffSigner(s, replaced, 100, time.Minute)
		s.dropsMessage = func(source, destination *host, _ wire.Message) bool {
			return source.pair == shared && destination == replaced
		}
		runPairs(t, s, 6*time.Second)
		require.False(t, replaced.process.isStandby)
		require.Greater(t, shared.signedHeight, replaced.process.height+2)
		s.dropsMessage = nil
		p := replaced.process
		p.postEvent(func() { p.receiveMessage(s.hosts[1], wire.Hello{Nonce: 7}) })
		runPairs(t, s, time.Second)
	})
}

func TestPromotionDuringAHaltKeepsTheLockAndItsBody(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newPairScenario(t, 1, nil)
		shared := s.hosts[0].pair
		predecessor := shared.findActiveHost()
		schedulePayments(s, 3*time.Second)
		runPairs(t, s, 2*time.Second)
		// Every precommit is lost, so the validators lock and nothing commits.
		s.voteLossUntil, s.voteLossPercents = never, [...]uint64{protocol.VotePrecommit: 100, protocol.VoteTimeout: 100}
		runPairs(t, s, 3*time.Second)
		lock := shared.service.GetState().Lock
		require.Equal(t, s.ledger.header.Height+1, lock.Height)

		isPromoted, successor := false, shared.getPartner(predecessor)
		s.dropsMessage = func(source, destination *host, message wire.Message) bool {
			return destination == successor && source != predecessor && message.Kind().Lane() != transport.LaneConsensus
		}
		promoteHost(s, successor, func(err error) { isPromoted = err == nil })
		runPairs(t, s, 12*time.Second)
		require.True(t, isPromoted)
		blocks, err := successor.process.bodies.LoadBlocks(lock.Height)
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(blocks, func(block *protocol.Block) bool { return block.Header.ComputeHash() == lock.BlockHash }))

		s.killHost(predecessor, never/2)
		s.killHost(s.hosts[1], never/2)
		s.voteLossUntil, s.dropsMessage = 0, nil
		runPairs(t, s, 10*time.Second)
		require.Greater(t, s.ledger.header.Height, lock.Height)
		require.Equal(t, lock.BlockHash, s.ledger.hashes[lock.Height])
	})
}

func TestRestoredSignerIsFencedAndVotesAgain(t *testing.T) {
	t.Parallel()
	for _, method := range []restoreMethod{fileCopy, dataImage, wholeImage} {
		runCaseOnSeeds(t, string(method), func(t *seededTest) {
			s := newPairScenario(t, 1, nil)
			shared := s.hosts[0].pair
			backup := shared.disk.CloneImage()
			// No peer can return the forgotten votes, so only the nodes know of them.
			s.dropsMessage = func(source, _ *host, message wire.Message) bool {
				_, isVote := extractVote(message)
				return isVote && source.pair == shared
			}
			runPairs(t, s, 5*time.Second)
			signedHeight := shared.signedHeight
			s.restoreSigner(shared, backup, method)
			runPairs(t, s, 3*time.Second)
			s.dropsMessage = nil
			runPairs(t, s, 8*time.Second)
			require.GreaterOrEqual(t, shared.service.GetState().FenceHeight, signedHeight)
			requireHealthyPair(t, s, shared)
		})
	}
}

func TestPairSignalsOnlyWhatBothNodesSupport(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newPairScenario(t, 1, func(p *plan) { p.genesisVersion = release.Number - 1 })
		shared, upgraded := s.hosts[0].pair, s.plan.getTargetBuild()
		predecessor := shared.findActiveHost()
		isSignaled := func() bool {
			signal, _ := s.ledger.system.FindSignal(predecessor.key.PublicKey())
			return len(signal.Versions) > 0 && int(signal.Versions[len(signal.Versions)-1].Version) == release.Number
		}
		s.installBuild(shared.getPartner(predecessor), upgraded)
		runPairs(t, s, 8*time.Second)
		promoteHost(s, shared.getPartner(predecessor), nil)
		runPairs(t, s, 15*time.Second)
		require.NotSame(t, predecessor, shared.findActiveHost())
		require.False(t, isSignaled())

		s.installBuild(predecessor, upgraded)
		runPairs(t, s, 10*time.Second)
		require.True(t, isSignaled())
	})
}

func TestPairsSurviveRandomFaults(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"first", "second", "third", "fourth"} {
		runCaseOnSeeds(t, name, func(t *seededTest) {
			const faultDuration = 40 * time.Second
			r := newRandom(hashValues(t.seed, uint64(name[0]), uint64(name[1])))
			pairCount := 1 + r.IntN(4)
			s := newPairScenario(t, pairCount, func(p *plan) {
				p.blockInterval = drawElement(r, 250*time.Millisecond, time.Second)
				// The validators without a standby then run a release that parks no session.
				if r.drawBool(33) {
					p.genesisVersion, p.minRelease = release.Number-1, 0
				}
			})
			schedulePayments(s, faultDuration/4)
			for endAt := s.now + faultDuration; s.now < endAt; runPairs(t, s, r.drawDuration(0, 2*time.Second)) {
				injectPairFault(s, r, s.hosts[r.IntN(pairCount)].pair)
			}
			runPairs(t, s, 45*time.Second)
			for _, primary := range s.hosts[:pairCount] {
				requireHealthyPair(t, s, primary.pair)
			}
			require.Less(t, s.now-s.ledger.committedAt, maxBlockGap)
			require.Empty(t, s.workload.pending)
		})
	}
}

func injectPairFault(s *simulation, r random, shared *pair) {
	target := drawElement(r, shared.findActiveHost(), shared.hosts[0], shared.hosts[1])
	duration := r.drawDuration(0, drawElement(r, 300*time.Millisecond, 2*time.Second, 6*time.Second))
	faults := []func(){
		func() { promoteHost(s, shared.getPartner(shared.findActiveHost()), nil) },
		func() { killProcess(s, target, duration) },
		func() { losePower(s, target, duration) },
		func() { pauseProcess(s, target, duration) },
		func() { slowSigner(s, target, duration) },
		func() { cutOffSigner(s, target, drawElement(r, 0, 50, 100), duration) },
		func() { s.isolateHosts(duration, target) },
		func() { s.stopSigner(shared, r.drawBool(50), duration) },
		func() { dropVotes(s, nil, duration) },
		func() { resetConnections(s, target, 0) },
		func() {
			backup := target.disk.CloneImage()
			s.scheduleAfter(duration, func() { s.killHost(target, 0); s.replaceDisk(target, backup) })
		},
		func() {
			// A fenced validator counts as faulty, so only one signer is ever restored.
			restored := s.hosts[0].pair
			backup := restored.disk.CloneImage()
			s.scheduleAfter(duration, func() { s.restoreSigner(restored, backup, fileCopy) })
		},
	}
	index := r.IntN(len(faults))
	s.writeTrace("FAULT %d of a pair on %s for %s", index, target, duration)
	faults[index]()
}

// An image of a running machine holds the signer's nonce and epoch too. The restore follows a prevote, so that the
// precommit often reaches the signer before the next poll. A ballot of a later height would make the record intact again.
func TestSignerThatReturnsToAnImageOfItsMemoryIsFenced(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newPairScenario(t, 1, nil)
		shared := s.hosts[0].pair
		backup, saved := shared.disk.CloneImage(), shared.service.GetState()
		runPairs(t, s, 5*time.Second)
		hasOnlyPrevoted := func() bool {
			last := shared.service.GetState().GetLastBallot()
			return last.Type == protocol.VotePrevote && shared.findActiveHost().process.votedHeight == last.Height
		}
		for deadline := s.now + 10*time.Second; !hasOnlyPrevoted(); s.runUntil(s.now + time.Millisecond/4) {
			require.Less(t, s.now, deadline)
		}
		signedHeight := shared.signedHeight
		s.restoreSigner(shared, backup, wholeImage)
		shared.openService(s, (saved.Nonce-1)<<1)
		granted, err := shared.service.Execute(signer.Request{Sender: saved.Holder, Nonce: saved.Nonce, Grant: &signer.Grant{}})
		require.NoError(t, err)
		require.Equal(t, saved.Epoch, granted.State.Epoch)
		runPairs(t, s, 15*time.Second)
		require.GreaterOrEqual(t, shared.service.GetState().FenceHeight, signedHeight)
		requireHealthyPair(t, s, shared)
	})
}

// The active node is cut off within the lifetime of its last proof, and would lease its old head to the restarted standby.
func TestRestartedStandbyAnswersOnlyFromAProofAfterItsStart(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newPairScenario(t, 1, func(p *plan) { p.blockInterval = 250 * time.Millisecond })
		shared := s.hosts[0].pair
		active := shared.findActiveHost()
		restarted := shared.getPartner(active)
		schedulePayments(s, 6*time.Second)
		s.killHost(restarted, 3*time.Second)
		runPairs(t, s, time.Second)
		s.isolateHosts(5*time.Second, shared.hosts[:]...)
		for range 5 * time.Second / tickInterval {
			runPairs(t, s, tickInterval)
			if p := restarted.process; p != nil && p.isCurrent() {
				require.GreaterOrEqual(t, p.height+1, p.startHeight)
			}
		}
		runPairs(t, s, 10*time.Second)
		requireHealthyPair(t, s, shared)
	})
}

// Neither node outlives the signer's disk, so only the peers' handshake replies show the restore.
func TestSignerIsFencedAfterARestoreOfItsWholeDiskWhileBothNodesRestart(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		s := newPairScenario(t, 1, nil)
		shared, r := s.hosts[0].pair, s.getStream("fault_time")
		backup := shared.disk.CloneImage()
		schedulePayments(s, 10*time.Second)
		runPairs(t, s, r.drawDuration(2*time.Second, 5*time.Second))
		signedHeight := shared.signedHeight
		for _, target := range shared.hosts {
			s.killHost(target, r.drawDuration(0, time.Second))
		}
		s.restoreSigner(shared, backup, wholeImage)
		runPairs(t, s, 15*time.Second)
		require.GreaterOrEqual(t, shared.service.GetState().FenceHeight, signedHeight)
		requireHealthyPair(t, s, shared)
	})
}

// The standby has no sign of its partner, so it may not displace the sessions that the partner still holds.
func TestNodeThatLosesItsSignerAndItsPartnerReleasesItsSessions(t *testing.T) {
	runOnSeeds(t, func(t *seededTest) {
		const outage = 40 * time.Second
		s := newPairScenario(t, 1, nil)
		shared := s.hosts[0].pair
		stranded := shared.findActiveHost()
		isStranded, isPartner := make([]bool, len(s.hosts)), make([]bool, len(s.hosts))
		isStranded[stranded.index], isPartner[shared.getPartner(stranded).index] = true, true
		s.blockTraffic(isStranded, isPartner, outage)
		s.blockTraffic(isPartner, isStranded, outage)
		cutOffSigner(s, stranded, 100, outage)
		s.stopSigner(shared, false, 12*time.Second)
		runPairs(t, s, 25*time.Second)
		require.GreaterOrEqual(t, shared.signedHeight+1, s.ledger.header.Height)
		runPairs(t, s, 25*time.Second)
		requireHealthyPair(t, s, shared)
	})
}
